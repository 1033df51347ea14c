package io.sluice.load;

import java.util.concurrent.atomic.LongAdder;

/** What one kind of job costs on this node, and how many wait. */
final class KindMeter {
    private static final double WEIGHT_OF_LATEST_JOB = 1.0 / 32;
    private static final double MEDIAN_STEP = 1.02;
    /** A job is slow once it has cost so many median ones. */
    private static final int SLOW_MEDIANS = 8;
    /** Changing turns is not worth its cost for less. */
    private static final long LEAST_SLOW_NANOS = 4_000_000;

    int waiting;
    final LongAdder refused = new LongAdder();

    private final SearchJobKind kind;
    private volatile double meanNanos;
    private double medianNanos;

    KindMeter(SearchJobKind kind) {
        this.kind = kind;
    }

    double meanNanos() {
        return meanNanos;
    }

    long slowNanos() {
        return Math.clamp((long) (SLOW_MEDIANS * medianNanos), LEAST_SLOW_NANOS, kind.surelySlowNanos);
    }

    void onEnded(long ranNanos) {
        double mean = meanNanos;
        meanNanos = mean + WEIGHT_OF_LATEST_JOB * ((double) ranNanos - mean);
        double median = (double) slowNanos() / SLOW_MEDIANS;
        medianNanos = (double) ranNanos > median ? median * MEDIAN_STEP : median / MEDIAN_STEP;
    }
}
