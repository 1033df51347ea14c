package io.sluice.search.gather;

import io.sluice.capacity.Cancellable;
import io.sluice.load.Congestion;
import io.sluice.load.ExpectedWait;
import io.sluice.load.LoadMeter;
import io.sluice.search.message.NodeFetch;
import io.sluice.search.message.NodeQuery;
import io.sluice.search.message.ShardRef;
import io.sluice.search.message.ShardSearcher;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;

/** Takes the calls for this node's copies, from any gatherer, and tells each how long searches wait here. */
public final class CallReceiver implements SearchHost {
    /** What a call costs outside the search threads, also if its answer is cached: reading it, and sending the answer. */
    private static final long CALL_NANOS = 300_000;

    private final ShardSearcher copies;
    private final LoadMeter load;
    private volatile ObjLongConsumer<NodeQuery> listener = (_, _) -> {};

    public CallReceiver(ShardSearcher copies, LoadMeter load) {
        this.copies = copies;
        this.load = load;
    }

    /** The one listener hears of each query that was answered, and the nanoseconds that it took. It must not block. */
    public void onAnswered(ObjLongConsumer<NodeQuery> listener) {
        this.listener = listener;
    }

    @Override
    public CompletableFuture<Reply> query(NodeQuery query, long longestWaitNanos) {
        ExpectedWait expectedWait =
                load.expectedWait(query.task().wide(), query.task().caller());
        if (expectedWait.nowNanos() > longestWaitNanos)
            return CompletableFuture.completedFuture(new Reply(expectedWait, null, Congestion.NONE));
        for (ShardRef shard : query.shards())
            load.onSearched(shard.id(), CALL_NANOS / query.shards().size());
        long startNanos = System.nanoTime();
        return Cancellable.map(copies.query(query), answer -> {
            if (!query.namesDocuments()) listener.accept(query, System.nanoTime() - startNanos);
            return new Reply(
                    expectedWait,
                    answer,
                    load.congestion(
                            query.task().wide(),
                            query.task().caller(),
                            query.shards().size()));
        });
    }

    @Override
    public CompletableFuture<List<byte[]>> fetch(NodeFetch fetch) {
        return copies.fetch(fetch);
    }

    @Override
    public void release(String leaseId) {
        copies.release(leaseId);
    }
}
