package io.sluice.load;

import java.util.concurrent.atomic.LongAdder;

/** Tells whether something happens more often than it did before an overload. Thread-safe. */
final class UsualRate {
    private static final long PERIOD_NANOS = 100_000_000;
    private static final double RECENT_NANOS = 0.3e9;
    private static final double USUAL_NANOS = 20e9;

    /** The recent rate rests on few events. */
    private static final double SLACK = 1.25;

    private final LongAdder events = new LongAdder();
    private volatile long countedAt;
    private volatile boolean exceeded;
    private double recent;
    private double usualEvents;
    private double usualNanos;

    UsualRate(long now) {
        countedAt = now;
    }

    /** Only a calm time says what is usual. */
    void onEvent(boolean calm, long now) {
        events.increment();
        if (now - countedAt >= PERIOD_NANOS) endPeriod(calm, now);
    }

    private synchronized void endPeriod(boolean calm, long now) {
        double elapsed = (double) (now - countedAt);
        if (elapsed < PERIOD_NANOS) return;
        countedAt = now;
        double count = (double) events.sumThenReset();
        recent += (1 - Math.exp(-elapsed / RECENT_NANOS)) * (count / elapsed - recent);
        if (calm) {
            double kept = Math.exp(-elapsed / USUAL_NANOS);
            usualEvents = usualEvents * kept + count;
            usualNanos = usualNanos * kept + elapsed;
        }
        exceeded = recent * usualNanos >= SLACK * usualEvents;
    }

    boolean isExceeded() {
        return exceeded;
    }
}
