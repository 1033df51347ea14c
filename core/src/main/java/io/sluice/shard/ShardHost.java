package io.sluice.shard;

import io.sluice.id.ShardId;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A node's disk and indexing side, as replication sees it. Methods may block, and run on worker threads. */
public interface ShardHost extends HistoryContext {
    /** Opens the shard's folder, keeping whatever it holds. A shard is open at most once at a time. */
    ShardStorage open(ShardId shard) throws IOException;

    /** Returns once this node knows the index's mapping at that version or a later one. */
    void requireMapping(ShardId shard, long mappingVersion) throws IOException;

    /**
     * Opens a primary on the shard's open storage, which holds every file of {@code base}.
     *
     * @param base null for a new shard
     */
    Primary promote(ShardId shard, long term, @Nullable CommitPoint base, PrimaryLink link) throws IOException;

    /** Gives the shard a borrowed file without a download, if another shard on this disk has it, and says whether it has. */
    default boolean share(ShardId shard, IndexFile borrowed) throws IOException {
        return false;
    }

    /** Whether the shard's index is known to be deleted, which is final. It does not block. */
    boolean isDeleted(ShardId shard);

    /** Those of the bucket's keys that no stored pin keeps, by the newest catalog that this node knows. It does not block. */
    default List<String> unpinnedInKnownCatalog(List<String> garbage) {
        return garbage;
    }

    /** The first term of the index's {@linkplain io.sluice.id.Eras era}. A primary of an earlier one gives way. It does not block. */
    default long firstTerm(ShardId shard) {
        return 1;
    }

    /** Whether another region has gone on from such a checkpoint, however fresh it is in this one. It does not block. */
    default boolean isSuperseded(ShardId shard, long term) {
        return false;
    }

    /** Whether such a checkpoint is from the middle of another region's rebuild, which has switched since. It does not block. */
    default boolean lacksCopies(ShardId shard, long maxSeqNo) {
        return false;
    }

    /** Whether the shard's index is kept as it was when another region took the lead. It does not block. */
    default boolean isFenced(ShardId shard) {
        return false;
    }

    /** Whether the shard's index is fenced or paused, and so falls behind another region until an operator acts. It does not block. */
    default boolean standsStill(ShardId shard) {
        return false;
    }

    /** Completes once this node knows of any fence so far. Null if no other region can have taken a write behind one yet. It does not block. */
    default @Nullable CompletableFuture<?> lookForFence(ShardId shard) {
        return null;
    }

    /** Whether another region follows the shard. It does not block. */
    default boolean isFollowed(ShardId shard) {
        return false;
    }

    /** Whether the shard's index is older than this process. It does not block. */
    default boolean existedAtStart(ShardId shard) {
        return false;
    }

    /** Keeps a few bytes for the next run of this node, as well as it can without waiting for the disk. */
    default void saveLogLengths(byte[] notes) throws IOException {}

    /** Empty if there are none. They may be damaged. */
    default byte[] loadLogLengths() throws IOException {
        return new byte[0];
    }

    /** The highest sequence number in a log record, or -1 if it wrote nothing. It does not block. */
    long maxSeqNoOf(byte[] record);

    /** Asks the shard's primary to publish that write now. Nobody is told the outcome, and it does not block. */
    default void hasten(ShardId shard, long seqNo) {}

    /** The index's refresh interval in milliseconds, or -1 for the longest allowed. It does not block. */
    long refreshIntervalMillis(ShardId shard);
}
