package io.sluice.load;

/**
 * How fast a queue has moved over the last many seconds, to tell which of its jobs would time out in it. A {@link Flow}'s own
 * estimate remembers half a second, in which a queue of slow jobs may not move at all.
 */
final class QueuePace {
    /** A search's default timeout. */
    private static final long LONGEST_WAIT_NANOS = 30_000_000_000L;

    private long clockNanos;
    private double nanos;
    private double starts;

    /** For a queue that has just formed. */
    void forget() {
        nanos = 0;
        starts = 0;
    }

    void onStart() {
        starts++;
    }

    void onWaited(long moreNanos) {
        clockNanos += moreNanos;
        nanos += (double) moreNanos;
        if (nanos < (double) LONGEST_WAIT_NANOS) return;
        nanos /= 2;
        starts /= 2;
    }

    /** The sum of what {@link #onWaited} was told. */
    long clockNanos() {
        return clockNanos;
    }

    /** @param imminentStarts as many as may come at any moment, so that a queue is not judged before it could move */
    boolean isTooSlowFor(long waitedNanos, int place, int imminentStarts) {
        return waitedNanos + (long) (place * nanos / (starts + imminentStarts)) > LONGEST_WAIT_NANOS;
    }
}
