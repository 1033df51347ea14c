package io.sluice.shard;

/**
 * What a primary knows of the disk of a node that has one of its replicas.
 *
 * @param spareBytes as {@link ShardStorage#spareDiskBytes}
 */
public record ReplicaDisk(String node, long spareBytes) {}
