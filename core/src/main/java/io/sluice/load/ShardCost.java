package io.sluice.load;

/**
 * What one copy of a shard has asked of its node in the last few seconds.
 *
 * @param searchMillicores processor time for its searches, in thousandths of a core
 * @param writesPerMinute the operations of the whole shard, which are the same on each copy
 */
public record ShardCost(long searchMillicores, long writesPerMinute) {
    public static final ShardCost NONE = new ShardCost(0, 0);
}
