package io.sluice.search.gather;

/**
 * Tells which of the calls that a search made together are late. One search costs a hundred times another, so the best measure
 * of a call is how long the others took. Thread-safe.
 */
final class CallPace {
    private final long usualNanos;
    private int awaited;
    private long medianNanos;

    /** @param usualNanos what this gatherer's calls of that kind have been taking, which is all that a lone call has to go by */
    CallPace(int calls, long usualNanos) {
        this.usualNanos = usualNanos;
        this.awaited = calls / 2;
    }

    synchronized void answered(long tookNanos) {
        if (--awaited == 0) medianNanos = tookNanos;
    }

    synchronized boolean isLate(long waitedNanos) {
        return awaited <= 0 && waitedNanos > Selector.muchLongerThan(Math.max(usualNanos, medianNanos));
    }
}
