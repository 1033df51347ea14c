package io.sluice.shard;

import io.sluice.id.ShardId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** An operator's way out for a shard that damaged log slots have stopped. Any thread may call it, and no call blocks. */
public interface LogLoss {
    /** Finds what the shard would have to give up. Nothing is given up yet. */
    CompletableFuture<Assessment> assess(ShardId shard);

    /**
     * What is at stake.
     *
     * @param slots the keys of the damaged slots that may hold writes of the shard; none if it waits for no such slot
     * @param accept has the next primary go on without just those
     */
    record Assessment(List<String> slots, Supplier<CompletableFuture<Void>> accept) {}
}
