package io.sluice.load;

/**
 * Spaces the passes that go over all of a node's shards, so that they take the same part of a core however many those are. A pass costs a
 * few microseconds a shard. journal/thousands-of-shards.md has the measurements.
 *
 * @param weight how many shards each counts as. More than one is for tests, whose few shards then take the paths of thousands
 */
public record Passes(int weight) {
    public static final Passes USUAL = new Passes(Integer.getInteger("sluice.test.shard.weight", 1));

    private static final int FEW_SHARDS = 200;

    /** With few, nothing is spaced, and nothing takes turns. */
    public boolean areMany(int shards) {
        return weigh(shards) > FEW_SHARDS;
    }

    /** How many shards count as that many. */
    public int shardsWorth(int count) {
        return Math.max(1, count / weight);
    }

    /** The least time between two passes that something is waiting for. */
    public long urgentGapMillis(int shards) {
        return areMany(shards) ? weigh(shards) / 25 : 0;
    }

    /** The time between two passes that are only routine. */
    public long routineGapMillis(int shards, long usualMillis) {
        return areMany(shards) ? Math.max(usualMillis, weigh(shards) / 2) : usualMillis;
    }

    /** The same for those that seldom find anything to do. */
    public long idleGapMillis(int shards, long usualMillis) {
        return areMany(shards) ? Math.max(usualMillis, 3 * weigh(shards)) : usualMillis;
    }

    private long weigh(int shards) {
        return (long) shards * weight;
    }
}
