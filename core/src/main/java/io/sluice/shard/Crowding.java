package io.sluice.shard;

/** How far open segments fill a node's heap, from least to most. */
public enum Crowding {
    NONE,
    CROWDED,
    FULL
}
