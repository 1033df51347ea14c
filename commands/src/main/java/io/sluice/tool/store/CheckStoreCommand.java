package io.sluice.tool.store;

import static io.sluice.option.Arguments.require;

import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.format.Keys;
import io.sluice.probe.StartCheck;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.ThreadFibers;
import io.sluice.tool.ClusterBucket;
import io.sluice.tool.Text;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code sluice check-store}. */
@Command(
        name = "check-store",
        description = "Tests a bucket for all that Sluice assumes, times it, and says what to expect."
                + " It writes only under a prefix of its own, and exits with 3 if the store is unfit.")
public final class CheckStoreCommand implements Callable<Integer> {
    private static final int UNFIT = 3;
    /** With the pauses between them, this many tries of one request take some seconds. */
    private static final int FAILURES = 8;

    @Mixin
    private ClusterBucket target;

    @Option(names = "--samples", description = "How many small writes and reads to time.")
    private int samples = 500;

    @Option(names = "--put-price", paramLabel = "PRICE", description = "Of a million PUTs or LISTs.")
    private double putPrice = 5;

    @Option(names = "--get-price", paramLabel = "PRICE", description = "Of a million GETs.")
    private double getPrice = 0.4;

    @Spec
    private CommandSpec spec;

    private final Fibers fibers = new ThreadFibers();
    private boolean unfit;

    @Override
    public Integer call() {
        require(samples >= 1 && samples <= 100_000, "--samples must be from 1 to 100,000");
        require(putPrice >= 0 && getPrice >= 0, "a price cannot be negative");
        // A cluster on this bucket ignores such keys, and sweeps them away if this process is killed.
        String prefix = Keys.newProbe(fibers.random()) + "/";
        try (S3BlobStore store = new S3BlobStore(target.toSettings("check-store"))) {
            fibers.run(() -> check(new ScratchFolder(store, prefix), prefix)).join();
        }
        return unfit ? UNFIT : 0;
    }

    private void check(ScratchFolder folder, String prefix) {
        Bucket bucket = new Bucket(fibers, _ -> folder, Requirements.PART_BYTES);
        Requests requests = bucket.requests(Priority.URGENT, () -> true)
                .givingUp((kind, failures) -> kind == BlobException.Kind.REFUSED || failures >= FAILURES);
        // A wrong address, bucket or key is no verdict on the store, and a node's own test would wait for it.
        requests.putWhole("reached", BlobStore.Body.of(new byte[1]));
        print("Testing under %s", prefix);
        try {
            Requirements requirements = new Requirements(fibers, requests);
            test("Conditions, races, checksums and versioning", () -> StartCheck.runAlone(fibers, requests));
            test("Reads after writes, and rewriting one key", requirements::readsShowTheLastWrite);
            test("Uploads in parts, and ranges", requirements::partsAreJoined);
            test("Long listings, and deleting many keys", requirements::manyKeysAreListedAndDeleted);
            if (!unfit) report(StoreSpeed.measure(fibers, requests, samples));
        } finally {
            folder.empty(requests);
        }
        print("%n%s", unfit ? "This store is not fit for Sluice." : "This store passed. Its test objects are deleted.");
    }

    private void test(String name, Runnable requirement) {
        try {
            requirement.run();
            print("ok      %s", name);
        } catch (IllegalStateException | BlobException e) {
            unfit = true;
            print("FAILED  %s: %s", name, Text.printable(String.valueOf(e.getMessage())));
        }
    }

    private void report(StoreSpeed speed) {
        print("%nMeasured from this machine");
        printTimes("PUT of " + Text.size(StoreSpeed.SMALL_BYTES), speed.puts());
        printTimes("GET", speed.gets());
        print(
                "  One request carries %s/s up and %s/s down. %d together carry %s/s down.",
                Text.size((long) speed.upload()),
                Text.size((long) speed.download()),
                StoreSpeed.STRIPES,
                Text.size((long) speed.stripedDownload()));
        Forecast forecast = Forecast.of(speed);
        print("%nTo expect, with a refresh each second and cores to spare");
        printTimes("A lone client's write", speed.puts());
        printTimes("A write among many", forecast.acknowledgments());
        printTimes("From then until every replica shows it", forecast.freshness());
        print(
                "  Each busy group of four nodes costs about %,.0f a month in requests, at %s and %s a million.",
                Forecast.monthlyBillOfAGroup(putPrice, getPrice), putPrice, getPrice);
    }

    private void printTimes(String what, double[] sorted) {
        print(
                "  %-40s p50 %,5.0f ms   p99 %,5.0f ms",
                what, StoreSpeed.percentile(sorted, 50), StoreSpeed.percentile(sorted, 99));
    }

    @SuppressWarnings("AnnotateFormatMethod") // That annotation is not on this module's class path.
    private void print(String format, Object... values) {
        PrintWriter out = spec.commandLine().getOut();
        out.println(String.format(Locale.ROOT, format, values));
        out.flush();
    }
}
