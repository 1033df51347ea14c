package io.sluice.write.primary;

import com.sun.management.OperatingSystemMXBean;
import io.sluice.bench.traffic.Assortment;
import io.sluice.bench.traffic.Listing;
import io.sluice.bench.traffic.Marketplace;
import io.sluice.bench.traffic.Part;
import io.sluice.bench.traffic.UpdateStream;
import io.sluice.bench.traffic.Write;
import io.sluice.id.CheckpointId;
import io.sluice.index.IndexResources;
import io.sluice.index.LuceneStorage;
import io.sluice.index.ShardView;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import io.sluice.write.Operation;
import io.sluice.write.WriteCondition;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/**
 * What an update costs a primary and three replicas, with no network: 62 updates a refresh, back to back, so that large
 * merges count too. bench/update-cost runs it, and compiles it for older checkouts, so it uses only what they have too.
 */
public final class UpdateCostBenchmark {
    private static final int UPDATES_PER_REFRESH = 62;
    private static final int REPLICAS = 3;
    /** Unlike that of the run that aged the shard. */
    private static final long RUN = 2;

    /** As the generator's. */
    private static final String MAPPINGS = "{'dynamic': 'strict', 'properties': "
            + Listing.MAPPED_FIELDS.replaceFirst("}$", ", 'marker': {'type': 'long'}}}");

    private static final OperatingSystemMXBean PROCESS =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private final Marketplace market;
    private final ShardRig rig;
    private final LuceneStorage replica;
    private final Uploads uploads;
    private final WrittenItems written;
    private final byte[] buffer = new byte[1 << 20];
    private long checkpoint;
    private long generatorNanos;
    private long replicaNanos;
    private long segments;

    private UpdateCostBenchmark(Marketplace market, ShardRig rig, LuceneStorage replica, Uploads uploads) {
        this.market = market;
        this.rig = rig;
        this.replica = replica;
        this.uploads = uploads;
        this.written = new WrittenItems(market);
    }

    /** Takes a scratch folder, the kept cluster, its assortment and items, the refreshes, the traffic, and two for {@link Uploads}. */
    public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
        Path primary = Path.of(arguments[0], "primary");
        Path copy = Path.of(arguments[0], "replica");
        KeptCheckpoint kept = KeptCheckpoint.in(Path.of(arguments[1]));
        Marketplace market = new Marketplace(Assortment.valueOf(arguments[2]), 1, Integer.parseInt(arguments[3]), 1);
        kept.cloneInto(primary);
        kept.cloneInto(copy);
        try (var resources = new IndexResources();
                var rig = new ShardRig(primary, MAPPINGS, 8L << 30)) {
            kept.promoteIn(rig);
            LuceneStorage replica = LuceneStorage.open(copy, resources, _ -> {});
            kept.check(replica);
            var uploads = new Uploads(kept.manifest(), Long.parseLong(arguments[6]), Long.parseLong(arguments[7]));
            new UpdateCostBenchmark(market, rig, replica, uploads)
                    .run(Integer.parseInt(arguments[4]), arguments[5].equals("resent"));
            replica.close();
        }
        IOUtils.rm(primary, copy);
    }

    private void run(int refreshes, boolean resent) throws IOException {
        UpdateStream updates = new UpdateStream(market, new Part(0, 1), RUN, 2);
        Iterator<Write> writes = Stream.generate(updates::nextBulk)
                .flatMap(List::stream)
                .filter(write -> !resent || write.kind() == Write.Kind.PRICE)
                .iterator();
        replay(writes, refreshes / 5, resent);
        uploads.totals().clear();
        generatorNanos = 0;
        replicaNanos = 0;
        segments = 0;
        long start = processNanos();
        replay(writes, refreshes, resent);
        report(refreshes, processNanos() - start - generatorNanos);
    }

    /** The merges that it starts are part of it. */
    private void replay(Iterator<Write> writes, int refreshes, boolean resent) throws IOException {
        for (int refresh = 0; refresh < refreshes; refresh++) {
            // A shard's share of the standard bulks is a few operations each.
            for (int sent = 0; sent < UPDATES_PER_REFRESH; sent += 2) write(writes, 2, resent);
            awaitMerges(refresh == refreshes - 1 ? Integer.MAX_VALUE : 200);
            refresh();
        }
    }

    private void report(int refreshes, long nanos) throws IOException {
        double count = (double) refreshes * UPDATES_PER_REFRESH;
        int checked;
        try (ShardView view = Objects.requireNonNull(replica.acquire())) {
            checked = written.check(view.reader());
        }
        uploads.totals().forEach((what, total) -> System.out.printf("%s %.0f, ", what, total / count));
        System.out.printf(
                "%d items checked%n%.0f bytes and %.0f us of CPU for an update, of which each replica took %.0f; %.1f segments%n",
                checked,
                uploads.totals().values().stream().mapToLong(total -> total).sum() / count,
                (nanos + (REPLICAS - 1) * replicaNanos) / 1e3 / count,
                replicaNanos / 1e3 / count,
                (double) segments / refreshes);
    }

    /** Without the compiler, whose work ends once a node has run for some minutes. */
    private static long processNanos() {
        return PROCESS.getProcessCpuTime()
                - TimeUnit.MILLISECONDS.toNanos(
                        ManagementFactory.getCompilationMXBean().getTotalCompilationTime());
    }

    private static long threadNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private void write(Iterator<Write> writes, int count, boolean resent) {
        long start = threadNanos();
        List<Operation> operations = new ArrayList<>();
        while (operations.size() < count) {
            Write write = writes.next();
            written.add(write);
            operations.add(operation(write, resent));
        }
        generatorNanos += threadNanos() - start;
        for (String outcome : rig.write(operations.toArray(Operation[]::new))) {
            if (!Character.isUpperCase(outcome.charAt(0))) throw new IllegalStateException(outcome);
        }
    }

    private Operation operation(Write write, boolean resent) {
        String body = bodyOf(write);
        if (resent) {
            String price = body.substring("{\"doc\":{".length(), body.length() - 2);
            body = bodyOf(new Write(write.item(), Write.LOADED)).replaceFirst("\"price\":[^,]+,[^,]+", price);
        }
        Operation.Action action = switch (resent ? Write.Kind.WHOLE : write.kind()) {
            case WHOLE -> new Operation.Index(body.getBytes(StandardCharsets.UTF_8));
            case DELETE -> new Operation.Delete();
            case PRICE, STOCK -> {
                String changes = body.substring("{\"doc\":".length(), body.length() - 1);
                yield new Operation.Update(changes.getBytes(StandardCharsets.UTF_8), null, true, false);
            }
        };
        String routing = Marketplace.sellerKey(market.sellerOf(write.item()));
        return new Operation(Integer.toString(write.item()), routing, WriteCondition.NONE, action);
    }

    private String bodyOf(Write write) {
        String bulk = Write.bulkBody(market, List.of(write));
        return bulk.substring(bulk.indexOf('\n') + 1).strip();
    }

    /** Small merges end first, as they would in the second between two refreshes. */
    private void awaitMerges(int millis) {
        for (int waits = 0; waits < millis && rig.primary.requests().stats(0).mergesRunning() > 0; waits++)
            LockSupport.parkNanos(1_000_000);
    }

    private void refresh() throws IOException {
        rig.pass(1_000);
        CommitPoint commitPoint = rig.publish();
        Set<String> names = commitPoint.files().stream().map(IndexFile::name).collect(Collectors.toSet());
        rig.storage.keepOnly(names);
        CheckpointId id = new CheckpointId(1, ++checkpoint);
        uploads.onLogged(rig.link.records);
        rig.link.records.clear();
        uploads.onPublished(id, commitPoint);
        long start = threadNanos();
        for (IndexFile file : commitPoint.files()) {
            if (file.name().endsWith(".cfs")) segments++;
            if (!replica.has(file)) copy(file);
        }
        replica.serve(id, commitPoint);
        replica.keepOnly(names);
        replicaNanos += threadNanos() - start;
    }

    private void copy(IndexFile file) throws IOException {
        try (InputStream in = rig.storage.read(file, 0, file.length());
                ShardStorage.Download download = replica.download(file, 1)) {
            ShardStorage.Stripe stripe = download.stripes().getFirst();
            for (int count = in.read(buffer); count > 0; count = in.read(buffer)) stripe.append(buffer, 0, count);
            download.finish();
        }
    }
}
