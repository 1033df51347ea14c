package io.sluice.search.gather;

import io.sluice.capacity.Cancellable;
import io.sluice.search.message.NodeFetch;
import io.sluice.search.message.SearchContext;
import io.sluice.search.message.ShardRef;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/**
 * Keeps the views that found a search's first hits open while it waits for slower nodes. A node holds a view for only a few seconds
 * after its last use, and a search that lost one would have to run again. Any thread may call it.
 */
final class FetchHolds {
    /** A hold lasts 3 s. Searches wait when nodes are overloaded, so each renewal adds to what delays them. */
    private static final long RENEW_EVERY_NANOS = 2_000_000_000;

    private final ResolvedSearch search;
    private final CompletableFuture<?> queryPhase;
    private final Queue<PartialResult.Answered> answered = new ConcurrentLinkedQueue<>();
    private volatile long renewedNanos;

    FetchHolds(ResolvedSearch search, CompletableFuture<?> queryPhase) {
        this.search = search;
        this.queryPhase = queryPhase;
    }

    synchronized void keep(PartialResult.Answered part, long nowNanos) {
        if (answered.isEmpty()) renewedNanos = nowNanos;
        answered.add(part);
    }

    /** Call it often while the search waits, from one thread at a time. */
    void renewIfDue(long nowNanos) {
        if (answered.isEmpty() || nowNanos - renewedNanos < RENEW_EVERY_NANOS || queryPhase.isDone()) return;
        renewedNanos = nowNanos;
        Map<Integer, ShardRef> byRank =
                search.shards().stream().collect(Collectors.toMap(ShardRef::rank, shard -> shard));
        answered.forEach(part -> renew(part, byRank));
    }

    /** A fetch of no hits is such a use. */
    private void renew(PartialResult.Answered part, Map<Integer, ShardRef> byRank) {
        List<ShardRef> shards = part.answer().served().stream()
                .map(served -> new Gathered.Source(
                                Objects.requireNonNull(byRank.get(served.rank())),
                                part.peer().name,
                                served,
                                part.sent())
                        .pinned())
                .toList();
        SearchContext nothing =
                new SearchContext(Renewal.NOTHING, search.task().nowMillis(), SearchContext.ANY_AGE, false, null, null);
        Cancellable.cancelWhenDone(queryPhase, part.peer().host.fetch(new NodeFetch(nothing, shards, List.of())));
    }
}
