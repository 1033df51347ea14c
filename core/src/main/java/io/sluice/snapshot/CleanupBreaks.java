package io.sluice.snapshot;

/**
 * Cleanup waits while any snapshot or restore runs, so scheduled ones must not overlap for ever. A break is due once jobs have run for
 * longer than any one can, so one that is stuck never causes it alone.
 */
final class CleanupBreaks {
    static final long LONGEST_SPELL_MILLIS = SnapshotJobs.LONGEST_MILLIS * 3 / 2;

    private final long breakMillis;
    private long busySince = Long.MAX_VALUE;
    private long resumesAt = Long.MIN_VALUE;

    CleanupBreaks(long breakMillis) {
        this.breakMillis = breakMillis;
    }

    /** Whether no snapshot should begin. It must be asked every few seconds. */
    boolean isOn(long nowMillis, boolean jobsRun) {
        busySince = jobsRun ? Math.min(busySince, nowMillis) : Long.MAX_VALUE;
        if (jobsRun && nowMillis - busySince > LONGEST_SPELL_MILLIS) resumesAt = nowMillis + breakMillis;
        return nowMillis < resumesAt;
    }
}
