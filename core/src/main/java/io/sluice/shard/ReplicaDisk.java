package io.sluice.shard;

/**
 * What a primary knows of the disk of a node that has one of its replicas.
 *
 * @param spareBytes as {@link ShardStorage#spareDiskBytes}
 * @param floorBytes as {@link ShardStorage#diskFloorBytes}
 */
public record ReplicaDisk(String node, long spareBytes, long floorBytes) {}
