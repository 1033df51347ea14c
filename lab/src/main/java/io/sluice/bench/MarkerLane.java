package io.sluice.bench;

import io.sluice.bench.measure.Count;
import io.sluice.bench.measure.Meter;
import io.sluice.bench.measure.Timing;
import io.sluice.bench.traffic.Part;
import io.sluice.bench.verify.CheckedAnswer;
import io.sluice.bench.verify.MarkerBoard;
import io.sluice.bench.verify.WrongAnswer;
import io.sluice.client.Client;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.client.Topology;
import io.sluice.write.Routing;
import io.vertx.core.Future;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures freshness for one period: writes markers and polls for them as their boards say. It runs on one event loop. */
final class MarkerLane {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(10);

    /** @param healthy follows the same markers without the held node, while that node serves this shard */
    private record Shard(int number, String markerId, String routing, MarkerBoard board, MarkerBoard healthy) {}

    private final Client client;
    private final Client writer;
    private final Topology topology;
    private final BenchIndex index;
    private final LongSupplier risingNumbers;
    private final Meter meter;
    private final Shard[] shards;
    private final @Nullable String heldNode;
    /** When the markers were acknowledged that are on both of their shard's boards. */
    private final Set<Long> followedTwice = new HashSet<>();

    private int turn;

    MarkerLane(Bench bench, Meter meter) {
        Part part = bench.options.part();
        this.heldNode = bench.options.heldNode;
        this.client = bench.markerLoop.client();
        this.writer = bench.markerWriter;
        this.topology = bench.topology;
        this.index = bench.index;
        this.risingNumbers = bench::nextMarker;
        this.meter = meter;
        this.shards = new Shard[index.shape().shards()];
        this.turn = part.index() * shards.length / part.count();
        Duration refresh = Duration.ofMillis(index.shape().refreshMillis());
        for (int key = 0, found = 0; found < shards.length; key++) {
            int number = Routing.shardOf(shards.length, "marker-" + key);
            if (shards[number] != null) continue;
            shards[number] = new Shard(
                    number,
                    "marker-" + part.index() + "-" + number,
                    "marker-" + key,
                    new MarkerBoard(refresh, this::arrived),
                    new MarkerBoard(refresh, this::arrivedOnHealthy));
            found++;
        }
    }

    /** Raises the next shard's marker. Its external version keeps a late write from lowering it. */
    Future<?> write(long dueNanos) {
        Shard shard = shards[turn++ % shards.length];
        long number = risingNumbers.getAsLong();
        String path = "/%s/_doc/%s?routing=%s&version_type=external&version=%s"
                .formatted(index.name(), shard.markerId, shard.routing, number);
        return writer.send(null, Request.of("PUT", path, "{\"marker\":" + number + "}"))
                .andThen(outcome -> {
                    Reply reply = outcome.result();
                    if (reply.ok()) {
                        follow(shard, number);
                    } else if (reply.status() != 409) {
                        meter.count(Count.MARKERS_FAILED, dueNanos, 1);
                        meter.error("marker", reply.status(), reply::summary);
                    }
                });
    }

    void pollDue() {
        for (Shard shard : shards) {
            pollDue(shard, shard.board);
            pollDue(shard, shard.healthy);
        }
    }

    boolean idle() {
        return Stream.of(shards).allMatch(shard -> shard.board.idle() && shard.healthy.idle());
    }

    void giveUp() {
        for (Shard shard : shards) {
            meter.countAlways(Count.MARKERS_NEVER_SEEN, shard.board.giveUp(System.nanoTime()));
            shard.healthy.giveUp(System.nanoTime());
        }
    }

    /** For each shard in turn, its replicas' lags by node. */
    List<Map<String, Duration>> lags() {
        long now = System.nanoTime();
        return Stream.of(shards)
                .map(shard -> topology.copies(shard.number).serving().stream()
                        .distinct()
                        .collect(Collectors.toMap(node -> node, node -> shard.board.lagOf(node, now))))
                .toList();
    }

    private void follow(Shard shard, long number) {
        long now = System.nanoTime();
        List<String> serving = awaited(shard, shard.board);
        shard.board.acknowledged(number, serving, now);
        if (heldNode != null && serving.contains(heldNode) && followedTwice.add(now))
            shard.healthy.acknowledged(number, awaited(shard, shard.healthy), now);
    }

    /** If no other copy serves, the held one is all that a search can see. */
    private List<String> awaited(Shard shard, MarkerBoard board) {
        List<String> serving = topology.copies(shard.number).serving();
        if (board == shard.board || serving.size() == 1) return serving;
        return serving.stream().filter(node -> !node.equals(heldNode)).toList();
    }

    private void pollDue(Shard shard, MarkerBoard board) {
        if (board.idle()) return;
        long now = System.nanoTime();
        for (String node : board.due(awaited(shard, board), now)) {
            meter.count(Count.MARKER_POLLS, now, 1);
            String body = "{\"query\":{\"ids\":{\"values\":[\"" + shard.markerId + "\"]}}}";
            client.send(
                            topology.endpointOf(node),
                            topology.searchOf(shard.number, node, body)
                                    .within(POLL_TIMEOUT)
                                    .atMostOnce())
                    .onSuccess(reply -> polled(shard, board, node, reply));
        }
    }

    private void polled(Shard shard, MarkerBoard board, String node, Reply reply) {
        long now = System.nanoTime();
        try {
            CheckedAnswer answer = CheckedAnswer.complete(reply);
            board.polled(
                    node,
                    answer.hits().hits().stream()
                            .mapToLong(hit -> hit.source().marker())
                            .max()
                            .orElse(0),
                    now);
        } catch (IOException e) {
            board.pollFailed(node, now);
            meter.error("marker poll", reply.status(), reply::summary);
        } catch (WrongAnswer e) {
            meter.wrong("shard " + shard.number + " on " + e.getMessage());
        }
        pollDue(shard, board);
    }

    private void arrived(MarkerBoard.Arrival arrival) {
        meter.time(Timing.FRESHNESS, arrival.acknowledgedNanos(), arrival.freshnessNanos());
        meter.count(Count.ABANDONED_COPIES, arrival.acknowledgedNanos(), arrival.abandonedCopies());
        if (heldNode != null && !followedTwice.remove(arrival.acknowledgedNanos())) arrivedOnHealthy(arrival);
    }

    private void arrivedOnHealthy(MarkerBoard.Arrival arrival) {
        meter.time(Timing.HEALTHY_FRESHNESS, arrival.acknowledgedNanos(), arrival.freshnessNanos());
    }
}
