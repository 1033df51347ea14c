package io.sluice.bench.bulk;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.traffic.Marketplace;
import io.sluice.http.Vertxes;
import io.sluice.json.Json;
import io.sluice.launch.ClusterProcess;
import io.sluice.launch.LocalCluster;
import io.sluice.write.Routing;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "stalled-load",
        description =
                "Loads a local cluster at full speed while publishing stalls, and kills the writer with the longest log"
                        + " again and again. It fails if another process ends, a write is lost or writes resume late.",
        sortOptions = false)
public final class StalledLoadCommand implements Callable<Integer> {
    private static final String INDEX = "sluice-stalled-load";
    private static final String LIMIT_BYTES = "sluice_log_limit_bytes";
    private static final String LOG_BYTES = "sluice_log_unpublished_bytes";

    @Option(names = "--cluster", required = true, paramLabel = "DIR", description = "The directory of 'sluice up'.")
    private Path directory;

    @Option(names = "--duration", description = "No round starts after this.")
    private Duration duration = Duration.ofMinutes(10);

    @Option(names = "--stall", description = "How long publishing is held up before each kill.")
    private Duration stall = Duration.ofSeconds(20);

    @Option(names = "--resume-within", description = "From a kill until every shard has acknowledged a write.")
    private Duration resumeWithin = Duration.ofSeconds(10);

    @Option(names = "--shards", description = "Shards of the index, each with one replica.")
    private int shards = 6;

    @Option(names = "--items", description = "Listings, which are written again and again.")
    private int items = 200_000;

    @Option(names = "--clients", description = "Bulks under way at once.")
    private int clients = 24;

    @Option(names = "--seed", description = "Of the listings.")
    private long seed = new SecureRandom().nextLong();

    private volatile boolean loading = true;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        Vertx vertx = Vertxes.start();
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            ObjectNode report = run(new Nodes(vertx, new LocalCluster(directory)), threads);
            System.out.println(report);
            return report.path("slowest_resume_ms").asLong() <= resumeWithin.toMillis() ? 0 : 1;
        } finally {
            vertx.close().await();
        }
    }

    private ObjectNode run(Nodes nodes, ExecutorService threads)
            throws IOException, InterruptedException, ExecutionException {
        nodes.createIndex(INDEX, shards, 1);
        BulkFeed.Tally tally = new BulkFeed.Tally();
        List<BulkFeed> feeds =
                BulkFeed.dealt(clients, items, nodes, INDEX, new Marketplace(seed, items, shards), tally);
        List<Future<Boolean>> running = feeds.stream()
                .map(feed -> threads.submit(() -> keepWriting(feed)))
                .toList();
        List<ObjectNode> rounds = new ArrayList<>();
        try {
            Instant end = Instant.now().plus(duration);
            do {
                rounds.add(round(nodes, Stall.values()[rounds.size() % Stall.values().length], threads));
                System.err.println(rounds.getLast());
            } while (Instant.now().isBefore(end) && running.stream().noneMatch(Future::isDone));
        } finally {
            loading = false;
            nodes.store("PUT", "/_admin/faults", "{}");
        }
        for (Future<Boolean> feed : running) feed.get();
        BulkFeed.verifyAll(feeds, shards, threads);
        requireAllRunning(nodes);
        return Json.object()
                .put("seed", seed)
                .put("kills", rounds.size())
                .put("acknowledged", tally.acknowledged().sum())
                .put("refused", tally.refused().sum())
                .put("in_doubt", tally.inDoubt().sum())
                .put("longest_log_bytes", most(rounds, "log_bytes"))
                .put(
                        "green_while_full",
                        rounds.stream()
                                .filter(round -> round.path("health").asText().equals("green")
                                        && round.path("was_full").asBoolean())
                                .count())
                .put("log_limit_bytes", (long)
                        nodes.metric(nodes.cluster.nodes().getFirst(), LIMIT_BYTES))
                .put("slowest_resume_ms", most(rounds, "resume_ms"));
    }

    private static long most(List<ObjectNode> rounds, String key) {
        return rounds.stream()
                .mapToLong(round -> round.path(key).asLong())
                .max()
                .orElse(0);
    }

    private boolean keepWriting(BulkFeed feed) throws IOException, InterruptedException {
        for (int lap = 1; loading; lap++) feed.writeLap(lap, () -> loading);
        return true;
    }

    private ObjectNode round(Nodes nodes, Stall kind, ExecutorService threads)
            throws IOException, InterruptedException, ExecutionException {
        nodes.require("PUT", "/" + INDEX + "/_settings", "{\"refresh_interval\": \"" + kind.refreshInterval + "\"}");
        nodes.store("PUT", "/_admin/faults", kind.faults);
        Thread.sleep(stall.dividedBy(2));
        boolean wasFull = false;
        for (ClusterProcess node : nodes.cluster.nodes())
            wasFull |= nodes.metric(node, LOG_BYTES) >= nodes.metric(node, LIMIT_BYTES);
        Thread.sleep(stall.dividedBy(2));
        requireAllRunning(nodes);
        ClusterProcess victim = nodes.cluster.nodes().getFirst();
        for (ClusterProcess node : nodes.cluster.nodes()) {
            if (nodes.metric(node, LOG_BYTES) > nodes.metric(victim, LOG_BYTES)) victim = node;
        }
        ObjectNode round = Json.object()
                .put("stall", kind.name())
                .put(
                        "health",
                        nodes.require("GET", "/_cluster/health", "")
                                .path("status")
                                .asText())
                .put("was_full", wasFull)
                .put("killed", victim.name())
                .put("log_bytes", (long) nodes.metric(victim, LOG_BYTES));

        long killedNanos = System.nanoTime();
        nodes.cluster.kill(victim.name());
        nodes.store("PUT", "/_admin/faults", "{}");
        List<Callable<JsonNode>> probes = IntStream.range(0, shards)
                .<Callable<JsonNode>>mapToObj(shard -> () ->
                        nodes.require("PUT", "/" + INDEX + "/_doc/probe-" + shard + "?routing=" + keyOf(shard), "{}"))
                .toList();
        for (Future<JsonNode> probe : threads.invokeAll(probes)) probe.get();
        round.put("resume_ms", (System.nanoTime() - killedNanos) / 1_000_000);

        nodes.cluster.start(victim.name());
        nodes.cluster.awaitReady(member -> member.role() == ClusterProcess.Role.NODE);
        nodes.awaitGreen();
        return round;
    }

    private int keyOf(int shard) {
        return IntStream.iterate(0, key -> key + 1)
                .filter(key -> Routing.shardOf(shards, Integer.toString(key)) == shard)
                .findFirst()
                .orElseThrow();
    }

    private static void requireAllRunning(Nodes nodes) throws IOException {
        for (ClusterProcess member : nodes.cluster.members()) {
            if (member.process().isEmpty()) throw new IOException(member.name() + " has ended:\n" + member.logTail(10));
        }
    }
}
