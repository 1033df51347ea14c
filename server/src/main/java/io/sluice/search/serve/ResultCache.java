package io.sluice.search.serve;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.sluice.capacity.Cancellable;
import io.sluice.id.CheckpointId;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.lucene.LuceneSearch;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.NodeQuery.Share;
import io.sluice.search.message.NodeResult;
import io.sluice.search.message.SearchBody;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Supplier;

/**
 * Does the same search of the same checkpoints only once, whether it has finished or is under way. Callers have already taken
 * those checkpoints' views and judged their freshness, so a shared answer is as good as their own. Any thread may call it.
 */
final class ResultCache {
    private static final int BYTES_PER_SHARD = 320;

    /** A kept result is encoded on a network thread for each caller, before anything counts that. */
    private static final int LARGEST_KEPT_BYTES = 1 << 20;

    /** It leaves out the checkpoints, so that a popular search keeps its one place in the cache through refreshes. */
    record Question(SearchBody body, Share share, int countLimit, List<Shard> shards) {}

    record Shard(IndexRef index, int number, int rank) {}

    private record Finished(List<CheckpointId> checkpoints, NodeResult nodeResult) {}

    private record FlightKey(Question question, List<CheckpointId> checkpoints) {}

    private static final class Flight {
        final CompletableFuture<LuceneSearch.Result> result = new CompletableFuture<>();

        /** Changed only inside the map's own lock for its key. */
        int waiters;
    }

    private final HeapCache<Question, Finished> finished;
    private final ConcurrentMap<FlightKey, Flight> flights = new ConcurrentHashMap<>();
    private final Counter cached;
    private final Counter joined;
    private final Counter searched;

    ResultCache(MemoryLedger memory, MeterRegistry meters) {
        this.finished = memory.cache("results", memory.heapBytes() / 64, ResultCache::weight);
        this.cached = meters.counter("sluice.search.results", "source", "cached");
        this.joined = meters.counter("sluice.search.results", "source", "joined");
        this.searched = meters.counter("sluice.search.results", "source", "searched");
    }

    private static long weight(Question question, Finished result) {
        long bytes = result.nodeResult().memoryBytes();
        for (Shard shard : question.shards())
            bytes += BYTES_PER_SHARD + shard.index().memoryBytes();
        return bytes + question.body().memoryBytes();
    }

    /**
     * Starts the search if it is needed, which may show only when another has ended, and on that one's thread. A shared search is
     * cancelled once every caller has cancelled.
     */
    CompletableFuture<NodeResult> get(
            Question question,
            List<CheckpointId> checkpoints,
            Supplier<CompletableFuture<LuceneSearch.Result>> search) {
        Finished known = finished.getIfPresent(question);
        if (known != null && known.checkpoints().equals(checkpoints)) {
            cached.increment();
            return CompletableFuture.completedFuture(known.nodeResult());
        }
        FlightKey key = new FlightKey(question, checkpoints);
        Flight fresh = new Flight();
        Flight flight = flights.compute(key, (_, current) -> {
            Flight chosen = current == null ? fresh : current;
            chosen.waiters++;
            return chosen;
        });
        CompletableFuture<LuceneSearch.Result> own = flight.result.copy();
        own.whenComplete((_, _) -> leave(key, flight));
        if (!flight.equals(fresh)) {
            joined.increment();
            // One that read the clock gives the answer of an earlier time.
            return Cancellable.then(
                    own,
                    result -> result.timeless()
                            ? CompletableFuture.completedFuture(result.nodeResult())
                            : Cancellable.map(search.get(), LuceneSearch.Result::nodeResult));
        }
        searched.increment();
        CompletableFuture<LuceneSearch.Result> work = Cancellable.map(search.get(), result -> {
            if (result.timeless()
                    && result.nodeResult().memoryBytes() <= LARGEST_KEPT_BYTES
                    && isWorthKeeping(question)) finished.put(question, new Finished(checkpoints, result.nodeResult()));
            return result;
        });
        Cancellable.forward(work, flight.result);
        Cancellable.cancelWhenDone(flight.result, work);
        return Cancellable.map(own, LuceneSearch.Result::nodeResult);
    }

    /** Most searches of a busy node never come again, and the collector would copy their results in its next two pauses. */
    private boolean isWorthKeeping(Question question) {
        return question.body().repeats() || !finished.isHalfFull();
    }

    private void leave(FlightKey key, Flight flight) {
        if (flights.computeIfPresent(key, (_, current) -> --current.waiters == 0 ? null : current) == null)
            flight.result.cancel(false);
    }
}
