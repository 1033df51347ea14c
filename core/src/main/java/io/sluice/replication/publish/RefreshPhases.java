package io.sluice.replication.publish;

/**
 * When a writer's shards refresh. Shards that refresh at the same instant share a pack and a head, which saves
 * requests, but they also wait for each other's flushes. So a writer that fills several packs a second anyway spreads
 * its shards over as many instants, or <i>phases</i>.
 */
final class RefreshPhases {
    /** Each phase costs a head, and heads are written one after another. */
    private static final int MAX_PER_SECOND = 8;

    private static final long MEASURED_MILLIS = 5_000;

    /** A refresh that is left out uses up part of the 10 s for which copies may lack a write that is due. */
    private static final long LONGEST_DELAY_MILLIS = 2_000;

    private final long origin;

    private long measuredSince;
    private double packs;
    private int count = 1;

    /** @param origin an instant at which to refresh, and the others are whole beats of the log from it if they can be */
    RefreshPhases(long now, long origin) {
        this.origin = origin;
        this.measuredSince = now;
    }

    /** @param filled how many packs the bytes would fill */
    void onPacked(double filled, long now) {
        packs += filled;
        if (now - measuredSince < MEASURED_MILLIS) return;
        count = Math.clamp((long) (packs * 1_000 / (now - measuredSince)), 1, MAX_PER_SECOND);
        measuredSince = now;
        packs = 0;
    }

    /**
     * A refresh takes five requests, of a writer and its followers. So once the log has given way to a low cap, whole
     * refreshes are left out too: every other one of a second when slots are 430 ms apart.
     */
    static long stretched(long intervalMillis, long logIntervalMillis) {
        long delay = Math.min(LONGEST_DELAY_MILLIS, 3 * (logIntervalMillis - WriterLog.INTERVAL_MILLIS));
        return intervalMillis * (1 + delay / intervalMillis);
    }

    /** How many phases a second has. */
    int count() {
        return count;
    }

    /** How much later than its phase a busy shard refreshes, so that its flush, pack and head are in no quiet shard's way. */
    long betweenPhases(long intervalMillis) {
        long shift = intervalMillis / phasesIn(intervalMillis) / 3;
        return shift - shift % WriterLog.INTERVAL_MILLIS;
    }

    private long phasesIn(long intervalMillis) {
        return Math.clamp(count * intervalMillis / 1_000, 1, count);
    }

    /** The first instant after {@code last} for the shard at this position, which is never over an interval away. */
    long nextAfter(long last, long intervalMillis, int position, int shards) {
        long phases = phasesIn(intervalMillis);
        long offset = position * phases / shards * intervalMillis / phases;
        offset -= offset % WriterLog.INTERVAL_MILLIS;
        return last + intervalMillis - Math.floorMod(last - origin - offset, intervalMillis);
    }
}
