package io.sluice.index;

import io.sluice.id.CheckpointId;
import org.apache.lucene.index.DirectoryReader;

/** One published checkpoint of one shard, open for reading. Whoever acquires it closes it, once. */
public interface ShardView extends AutoCloseable {
    CheckpointId checkpoint();

    long maxSeqNo();

    /** The same instance for every view of this checkpoint. Segments keep their core cache key across checkpoints. */
    DirectoryReader reader();

    /** Says that reading failed in a way that a damaged file could explain, so that the files are checked again. */
    default void reportReadFailure(Throwable failure) {}

    @Override
    void close();
}
