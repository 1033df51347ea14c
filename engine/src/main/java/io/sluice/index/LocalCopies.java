package io.sluice.index;

import io.sluice.id.ShardId;
import io.sluice.shard.Freshness;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The copies that this node can search. Any thread may call it, and no call blocks. */
public interface LocalCopies {
    /** The copy's current checkpoint, or null if there is no copy here or it has not caught up since it was opened. */
    @Nullable
    ProvenView acquire(ShardId shard);

    /** The proof for the copy's current checkpoint, or null when {@link #acquire} would give null. */
    @Nullable
    Freshness freshness(ShardId shard);

    /** Whether the copy can match and count, but still lacks sources or positions. */
    default boolean isPartial(ShardId shard) {
        return false;
    }

    /** Completes once the copy serves that operation. It never fails, so callers set their own deadline. */
    CompletableFuture<Void> awaitSeqNo(ShardId shard, long seqNo);

    /** The caller checks the proof's age before it searches and again before its answer leaves, and closes the view. */
    record ProvenView(ShardView view, Freshness freshness) {}
}
