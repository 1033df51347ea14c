package io.sluice.load;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** Tells how much more often something happens than it did before an overload. Thread-safe. */
final class UsualRate {
    private static final long PERIOD_NANOS = 25_000_000;
    private static final double USUAL_NANOS = 20e9;

    private final LongAdder events = new LongAdder();
    private final double recentNanos;
    private volatile long countedAt;
    private volatile double times;
    private volatile long total;
    private double recent;
    private double usualEvents;
    private double usualNanos;

    UsualRate(Duration recently, long now) {
        recentNanos = (double) recently.toNanos();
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
        long count = events.sumThenReset();
        total += count;
        recent += (1 - Math.exp(-elapsed / recentNanos)) * ((double) count / elapsed - recent);
        if (calm) {
            double kept = Math.exp(-elapsed / USUAL_NANOS);
            usualEvents = usualEvents * kept + (double) count;
            usualNanos = usualNanos * kept + elapsed;
        }
        times = recent * (usualNanos + 1) / (usualEvents + 1);
    }

    /** Until the end of the last period. */
    long total() {
        return total;
    }

    boolean isOver(double timesTheUsual) {
        return times > timesTheUsual;
    }
}
