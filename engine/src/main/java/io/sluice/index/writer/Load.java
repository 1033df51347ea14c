package io.sluice.index.writer;

/** Whether a shard is being loaded. */
public enum Load {
    NONE,
    /** It has a slight part of a feed that is large only over all of its node's shards. */
    THIN,
    FULL
}
