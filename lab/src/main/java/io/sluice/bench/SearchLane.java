package io.sluice.bench;

import io.sluice.bench.measure.Count;
import io.sluice.bench.measure.Meter;
import io.sluice.bench.measure.Timing;
import io.sluice.bench.traffic.Marketplace;
import io.sluice.bench.traffic.Search;
import io.sluice.bench.verify.AnswerCheck;
import io.sluice.bench.verify.CheckedAnswer;
import io.sluice.bench.verify.WrongAnswer;
import io.sluice.client.Client;
import io.sluice.client.Endpoint;
import io.sluice.client.Reply;
import io.sluice.client.Request;
import io.sluice.client.Topology;
import io.vertx.core.Future;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Sends searches and checks their answers. It runs on one event loop.
 *
 * @param toReplica whether a routed search goes straight to a node that holds a replica of its shard
 */
record SearchLane(
        Client client,
        Topology topology,
        String index,
        Marketplace market,
        AnswerCheck check,
        boolean toReplica,
        @Nullable String catalogPreference) {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final long SLOW_NANOS = Duration.ofMillis(50).toNanos();

    Future<?> send(Search search, long dueNanos, Meter meter) {
        meter.count(Count.SEARCHES_SENT, dueNanos, 1);
        if (search.scope() == Search.Scope.CATALOG) meter.count(Count.SEARCHES_CATALOG_SENT, dueNanos, 1);
        Endpoint replica = toReplica && search.scope() == Search.Scope.ROUTED
                ? topology.anyReplicaOf(market.shardOfSeller(search.sellers().getFirst()))
                : null;
        String unrouted = catalogPreference == null
                ? ""
                : "?preference=" + URLEncoder.encode(catalogPreference, StandardCharsets.UTF_8);
        String routing = search.scope() == Search.Scope.CATALOG ? unrouted : "?routing=" + search.routing();
        String path = "/" + index + "/_search" + routing + (replica == null ? "" : "&preference=_local");
        return client.send(replica, new Request("POST", path, search.body(), TIMEOUT, true))
                .andThen(reply -> {
                    // Tells one slow node from a slow generator, which delays the searches of all alike.
                    if (replica != null && System.nanoTime() - dueNanos > SLOW_NANOS)
                        meter.count("slow." + replica, dueNanos, 1);
                    answered(search, reply.result(), dueNanos, meter);
                });
    }

    void answered(Search search, Reply reply, long dueNanos, Meter meter) {
        long nanos = System.nanoTime() - dueNanos;
        noteConnectionWait(reply, dueNanos, meter);
        if (!reply.ok()) {
            unanswered(search, failure(reply.status()), dueNanos, meter);
            if (reply.status() == 429) meter.time(Timing.REFUSED, dueNanos, nanos);
            meter.error("search", reply.status(), reply::summary);
            return;
        }
        try {
            CheckedAnswer answer = reply.read(CheckedAnswer.class);
            if (!answer.complete()) {
                unanswered(search, Count.SEARCHES_PARTIAL, dueNanos, meter);
                meter.error("partial search", reply.status(), reply::summary);
                return;
            }
            meter.count(Count.SEARCHES_ANSWERED, dueNanos, 1);
            if (search.scope() == Search.Scope.CATALOG) meter.count(Count.SEARCHES_CATALOG_ANSWERED, dueNanos, 1);
            meter.time(timing(search.scope()), dueNanos, nanos);
            if (search.scope() == Search.Scope.ROUTED) meter.time(timing(search.kind()), dueNanos, nanos);
            meter.count(Count.HITS_CHECKED, dueNanos, answer.hits().hits().size());
            if (check.check(search, answer)) meter.count(Count.EXACT_ANSWERS, dueNanos, 1);
        } catch (IOException | WrongAnswer e) {
            meter.wrong(e.getMessage() + ", for " + search.body());
        }
    }

    static void noteConnectionWait(Reply reply, long dueNanos, Meter meter) {
        meter.time(Timing.CONNECTION_WAIT, dueNanos, reply.connectionWaitNanos());
        if (reply.status() == Reply.NO_FREE_CONNECTION) meter.count(Count.SEARCHES_UNSENT, dueNanos, 1);
    }

    private static void unanswered(Search search, Count how, long dueNanos, Meter meter) {
        meter.count(how, dueNanos, 1);
        if (search.scope() == Search.Scope.CATALOG) meter.count(Count.SEARCHES_CATALOG_UNANSWERED, dueNanos, 1);
    }

    static Count failure(int status) {
        return switch (status) {
            case 429 -> Count.SEARCHES_REFUSED;
            case 503 -> Count.SEARCHES_UNAVAILABLE;
            default -> Count.SEARCHES_FAILED;
        };
    }

    private static Timing timing(Search.Scope scope) {
        return switch (scope) {
            case ROUTED -> Timing.ROUTED;
            case FEW -> Timing.FEW;
            case CATALOG -> Timing.CATALOG;
        };
    }

    private static Timing timing(Search.Kind kind) {
        return switch (kind) {
            case TEXT -> Timing.TEXT;
            case FILTER_SORT -> Timing.FILTER_SORT;
            case FACET -> Timing.FACET;
            case LOOKUP -> Timing.LOOKUP;
        };
    }
}
