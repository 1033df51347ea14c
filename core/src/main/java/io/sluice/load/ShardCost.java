package io.sluice.load;

import io.sluice.schema.Tag;

/**
 * What one copy of a shard has asked of its node in the last few seconds.
 *
 * @param searchMillicores processor time for its searches, in thousandths of a core
 * @param writesPerMinute the operations of the whole shard, which are the same on each copy
 * @param fedBytesPerSecond the documents that a primary has indexed whole, if they were more than everyday updates bring
 * @param fillsNode whether it was so fed while its node's processors were nearly full
 */
public record ShardCost(
        long searchMillicores,
        long writesPerMinute,
        @Tag(1) long fedBytesPerSecond,
        @Tag(2) boolean fillsNode) {
    public static final ShardCost NONE = new ShardCost(0, 0);

    public ShardCost(long searchMillicores, long writesPerMinute) {
        this(searchMillicores, writesPerMinute, 0, false);
    }
}
