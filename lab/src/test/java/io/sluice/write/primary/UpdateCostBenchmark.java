package io.sluice.write.primary;

import com.sun.management.OperatingSystemMXBean;
import io.sluice.bench.traffic.Listing;
import io.sluice.bench.traffic.Marketplace;
import io.sluice.bench.traffic.Part;
import io.sluice.bench.traffic.UpdateStream;
import io.sluice.bench.traffic.Write;
import io.sluice.id.CheckpointId;
import io.sluice.index.IndexResources;
import io.sluice.index.LuceneStorage;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import io.sluice.shard.Snapshot;
import io.sluice.write.Condition;
import io.sluice.write.Operation;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/**
 * What an update costs a primary and three replicas, with no network: 62 updates a refresh, back to back, so that large
 * merges count too. Arguments: a scratch folder, the number of listings, the number of refreshes, and {@code standard}, or
 * {@code resent} for a feed that sends each listing whole for a new price.
 */
public final class UpdateCostBenchmark {
    private static final int UPDATES_PER_REFRESH = 62;
    private static final int REPLICAS = 3;
    /** What a manifest says of a file beside its name. */
    private static final int BYTES_PER_FILE = 12;

    private static final OperatingSystemMXBean PROCESS =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private final Marketplace market;
    private final ShardRig rig;
    private final LuceneStorage replica;
    private final Map<String, Double> totals = new TreeMap<>();
    private final byte[] buffer = new byte[1 << 20];
    private long checkpoint;
    private long generatorNanos;
    private long replicaNanos;
    private long segments;

    private UpdateCostBenchmark(Marketplace market, ShardRig rig, LuceneStorage replica) {
        this.market = market;
        this.rig = rig;
        this.replica = replica;
    }

    public static void main(String[] arguments) throws IOException {
        Path primary = Path.of(arguments[0], "primary");
        Path copy = Path.of(arguments[0], "replica");
        Marketplace market = new Marketplace(1, Integer.parseInt(arguments[1]), 1);
        try (var resources = new IndexResources();
                var rig = new ShardRig(primary, "{\"properties\":" + Listing.MAPPED_FIELDS + "}", 8L << 30)) {
            LuceneStorage replica = LuceneStorage.open(copy, resources, _ -> {});
            new UpdateCostBenchmark(market, rig, replica)
                    .run(Integer.parseInt(arguments[2]), arguments[3].equals("resent"));
            replica.close();
        }
        IOUtils.rm(primary, copy);
    }

    private void run(int refreshes, boolean resent) throws IOException {
        UpdateStream updates = new UpdateStream(market, new Part(0, 1), 1, 1);
        for (Iterator<List<Write>> load = updates.load(5_000); load.hasNext(); ) {
            write(load.next(), false);
            refresh();
        }
        Iterator<Write> writes = Stream.generate(updates::nextBulk)
                .flatMap(List::stream)
                .filter(write -> !resent || write.kind() == Write.Kind.PRICE)
                .iterator();
        long start = 0;
        for (int refresh = -refreshes / 5; refresh < refreshes; refresh++) {
            if (refresh == 0) {
                totals.clear();
                generatorNanos = 0;
                replicaNanos = 0;
                start = processNanos();
                segments = 0;
            }
            // A shard's share of the standard bulks is a few operations each.
            for (int sent = 0; sent < UPDATES_PER_REFRESH; sent += 2)
                write(List.of(writes.next(), writes.next()), resent);
            refresh();
        }
        double count = (double) refreshes * UPDATES_PER_REFRESH;
        long nanos = processNanos() - start - generatorNanos;
        totals.forEach((what, total) -> System.out.printf("%s %.0f, ", what, total / count));
        System.out.printf(
                "%nfor each update: %.0f bytes uploaded, %.0f us of CPU, of which each replica took %.0f; %.1f segments%n",
                totals.values().stream().mapToDouble(total -> total).sum() / count,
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

    private void write(List<Write> writes, boolean resent) {
        long start = threadNanos();
        List<Operation> operations = new ArrayList<>();
        for (Write write : writes) operations.add(operation(write, resent));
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
        return new Operation(Integer.toString(write.item()), routing, Condition.NONE, action);
    }

    private String bodyOf(Write write) {
        String bulk = Write.bulkBody(market, List.of(write));
        return bulk.substring(bulk.indexOf('\n') + 1).strip();
    }

    /** Small merges end first, as they would in the second between two refreshes. */
    private void refresh() throws IOException {
        for (int waits = 0; waits < 1_000 && rig.primary.stats(0).mergesRunning() > 0; waits++)
            LockSupport.parkNanos(200_000);
        rig.pass(1_000);
        Snapshot snapshot = rig.publish();
        for (byte[] record : rig.link.records) add("log", record.length);
        rig.link.records.clear();
        add("reader state", snapshot.readerState().length);
        add("writer state", snapshot.writerState().length);
        long start = threadNanos();
        for (IndexFile file : snapshot.files()) {
            add("file lists", file.name().length() + BYTES_PER_FILE);
            if (file.name().endsWith(".cfs")) segments++;
            if (!replica.has(file)) copy(file);
        }
        replica.serve(new CheckpointId(1, ++checkpoint), snapshot);
        replica.keepOnly(snapshot.files().stream().map(IndexFile::name).collect(Collectors.toSet()));
        replicaNanos += threadNanos() - start;
    }

    private void copy(IndexFile file) throws IOException {
        try (InputStream in = rig.storage.read(file, 0, file.length());
                ShardStorage.Download download = replica.download(file, 1)) {
            ShardStorage.Stripe stripe = download.stripes().getFirst();
            for (int count = in.read(buffer); count > 0; count = in.read(buffer)) stripe.append(buffer, 0, count);
            download.finish();
        }
        String kind = file.name().substring(file.name().lastIndexOf('.'));
        String size = !kind.equals(".cfs")
                ? ""
                : " under 1e" + Long.toString(file.length()).length();
        add(kind + size, file.length());
    }

    private void add(String what, long bytes) {
        totals.merge(what, (double) bytes, Double::sum);
    }
}
