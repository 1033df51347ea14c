package io.sluice.write.primary;

import io.sluice.write.message.ShardReply;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What came of a turn at a batch of writes. */
sealed interface Turn {
    static Turn answered(ShardReply reply) {
        return new Answered(CompletableFuture.completedFuture(reply));
    }

    record Answered(CompletableFuture<ShardReply> reply) implements Turn {}

    /**
     * Nothing was applied. It needs these additions to the mapping first, or with none just a newer catalog.
     *
     * @param logGrowth what the batch will then need of the log beyond its request's size
     */
    record NeedsMapping(Map<Integer, Mappings.Need> additions, long logGrowth) implements Turn {
        NeedsMapping(Map<Integer, Mappings.Need> additions) {
            this(additions, 0);
        }
    }

    /** Nothing was applied. The log or a disk is full for now, or a switch holds writes, and this completes when it is worth trying again. */
    record NeedsRoom(CompletableFuture<Void> room) implements Turn {}
}
