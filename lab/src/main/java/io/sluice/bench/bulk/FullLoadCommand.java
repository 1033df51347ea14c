package io.sluice.bench.bulk;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.traffic.Marketplace;
import io.sluice.http.Vertxes;
import io.sluice.json.Json;
import io.sluice.launch.LocalCluster;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "load",
        description =
                "Loads new listings into a local cluster at full speed, waits for the merges, reads every listing back,"
                        + " and prints the rate, the CPU and the bytes uploaded.",
        sortOptions = false)
public final class FullLoadCommand implements Callable<Integer> {
    private static final String INDEX = "sluice-load";

    /** Longer than a primary takes to notice that a load is over. */
    private static final Duration QUIET = Duration.ofSeconds(15);

    @Option(names = "--cluster", required = true, paramLabel = "DIR", description = "The directory of 'sluice up'.")
    private Path directory;

    @Option(names = "--items", description = "Listings.")
    private int items = 4_000_000;

    @Option(names = "--shards", description = "Shards of the index.")
    private int shards = 1;

    @Option(names = "--replicas", description = "Replicas of each.")
    private int replicas;

    @Option(names = "--clients", description = "Bulks under way at once.")
    private int clients = 16;

    @Option(names = "--seed", description = "Of the listings.")
    private long seed = new SecureRandom().nextLong();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        Vertx vertx = Vertxes.start();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            System.out.println(run(new Nodes(vertx, new LocalCluster(directory)), threads));
            return 0;
        } finally {
            vertx.close().await();
        }
    }

    private ObjectNode run(Nodes nodes, ExecutorService threads)
            throws IOException, InterruptedException, ExecutionException {
        nodes.createIndex(INDEX, shards, replicas);
        BulkFeed.Tally tally = new BulkFeed.Tally();
        List<BulkFeed> feeds =
                BulkFeed.dealt(clients, items, nodes, INDEX, new Marketplace(seed, items, shards), tally);
        Duration cpuBefore = nodes.cpuTime();
        long startNanos = System.nanoTime();
        List<Callable<Boolean>> laps = feeds.stream()
                .<Callable<Boolean>>map(feed -> () -> {
                    feed.writeLap(1, () -> true);
                    return true;
                })
                .toList();
        for (Future<Boolean> lap : threads.invokeAll(laps)) lap.get();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        ObjectNode report = Json.object()
                .put("items", items)
                .put("listings_per_second", Math.round(items / seconds))
                .put("cores", Math.round(nodes.cpuTime().minus(cpuBefore).toMillis() / seconds / 100) / 10.0)
                .put("refused", tally.refused().sum())
                .put("segments_at_the_end", stats(nodes).at("/segments/count").asInt());

        awaitMerges(nodes);
        report.put("cpu_micros_each", nodes.cpuTime().minus(cpuBefore).toNanos() / 1_000 / items);
        report.put("segments", stats(nodes).at("/segments/count").asInt());
        addUploads(nodes, report);
        BulkFeed.verifyAll(feeds, 0, threads);
        return report.put("seed", seed);
    }

    private static JsonNode stats(Nodes nodes) throws IOException, InterruptedException {
        return nodes.require("GET", "/" + INDEX + "/_stats", "").at("/_all/primaries");
    }

    private static void awaitMerges(Nodes nodes) throws IOException, InterruptedException {
        for (Instant busy = Instant.now(); Instant.now().isBefore(busy.plus(QUIET)); Thread.sleep(200)) {
            if (stats(nodes).at("/merges/current").asInt() > 0) busy = Instant.now();
        }
    }

    private void addUploads(Nodes nodes, ObjectNode report) throws IOException, InterruptedException {
        long indexBytes = stats(nodes).at("/store/size_in_bytes").asLong();
        JsonNode store = nodes.store("GET", "/_admin/stats", "");
        ObjectNode each = report.putObject("bytes_each").put("index", indexBytes / items);
        for (String kind : List.of("log", "packs", "segments"))
            each.put(
                    kind,
                    store.path("kinds").path("PUT " + kind).path("bytesIn").asLong() / items);
        report.put(
                "uploaded_over_index", Math.round(100.0 * store.path("bytesIn").asLong() / indexBytes) / 100.0);
    }
}
