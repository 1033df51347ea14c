package io.sluice.shard;

import io.sluice.id.ShardId;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A node's disk and indexing side, as replication sees it. Methods may block, and run on worker threads. */
public interface ShardHost {
    /** Opens the shard's folder, keeping whatever it holds. A shard is open at most once at a time. */
    ShardStorage open(ShardId shard) throws IOException;

    /** Returns once this node knows the index's mapping at that version or a later one. */
    void requireMapping(ShardId shard, long mappingVersion) throws IOException;

    /**
     * Opens a primary on the shard's open storage, which holds every file of {@code base}.
     *
     * @param base null for a new shard
     */
    Primary promote(ShardId shard, long term, @Nullable Snapshot base, PrimaryLink link) throws IOException;

    /** Whether the shard's index is known to be deleted, which is final. It does not block. */
    boolean isDeleted(ShardId shard);

    /** The index's refresh interval in milliseconds, or -1 for the longest allowed. It does not block. */
    long refreshIntervalMillis(ShardId shard);
}
