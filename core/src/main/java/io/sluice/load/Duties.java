package io.sluice.load;

/** Decides a node's {@link Duty}. Tell it what the node is doing, and then ask, a few times a second. For one thread. */
public final class Duties {
    /** The writes that waited for a successor come all at once, and a new controller's first layout goes to every node. */
    private static final long SETTLING_IN_MILLIS = 2_000;

    /** Searches have a low priority for the processors, but none for the disk or the page cache. */
    private static final long LATE_WRITE_MILLIS = 100;

    /** Where it stands in for lost replicas, the searches that it turns away are refused. */
    private static final long VERY_LATE_WRITE_MILLIS = 500;

    private boolean writes;
    private boolean spread;
    private long settledAtMillis = Long.MIN_VALUE;
    private long lateUntilMillis = Long.MIN_VALUE;
    private long veryLateUntilMillis = Long.MIN_VALUE;

    public void onCampaigning(long nowMillis) {
        settledAtMillis = nowMillis + SETTLING_IN_MILLIS;
    }

    /** The delay is the longest that a write has now waited for its turn. */
    public void onPrimaries(boolean any, boolean takingOver, long delayMillis, long nowMillis) {
        if (!takingOver) writes = any;
        // A writer is already spared searches, and may be given a new index's shards at any time.
        if (takingOver && !writes) settledAtMillis = nowMillis + SETTLING_IN_MILLIS;
        if (delayMillis > LATE_WRITE_MILLIS) lateUntilMillis = nowMillis + SETTLING_IN_MILLIS;
        if (delayMillis > VERY_LATE_WRITE_MILLIS) veryLateUntilMillis = nowMillis + SETTLING_IN_MILLIS;
    }

    /** Whether its group's primaries are spread for a feed. */
    public void onSpread(boolean isSpread) {
        spread = isSpread;
    }

    /** It is shorthanded if one of its primaries has lost half its replicas. */
    public Duty duty(boolean shorthanded, long nowMillis) {
        if (nowMillis < settledAtMillis) return Duty.TAKING_OFFICE;
        if (writes && spread && !shorthanded) return Duty.FEEDING;
        return nowMillis < (shorthanded ? veryLateUntilMillis : lateUntilMillis) ? Duty.BEHIND_WITH_WRITES : Duty.NONE;
    }
}
