package io.sluice.search.gather;

/**
 * Tells which of a search's many calls are late, by how long the others took. A node's own history cannot: one search costs a
 * hundred times another, and a gatherer calls each node only every few seconds. Thread-safe.
 */
final class Pace {
    /** Fewer calls have no median worth the name. */
    static final int MIN_CALLS = 8;

    private static final int STRAGGLERS_ONE_IN = 8;
    private static final long STRAGGLER_SLACK_NANOS = 10_000_000;
    private static final long CROWD_SLACK_NANOS = 50_000_000;

    private final int calls;
    private int answered;
    private long medianNanos;

    Pace(int calls) {
        this.calls = calls;
    }

    synchronized void answered(long tookNanos) {
        if (++answered == calls / 2) medianNanos = tookNanos;
    }

    /** The last few calls are late soon. Many at once must be much later, since repeating them all would add to an overload. */
    synchronized boolean isLate(long waitedNanos) {
        if (answered < calls / 2) return false;
        boolean few = calls - answered <= calls / STRAGGLERS_ONE_IN;
        return waitedNanos > (few ? 2 * medianNanos + STRAGGLER_SLACK_NANOS : 4 * medianNanos + CROWD_SLACK_NANOS);
    }
}
