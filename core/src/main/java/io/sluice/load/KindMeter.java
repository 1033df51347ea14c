package io.sluice.load;

/** What one kind of job costs on this node, and how many wait. */
final class KindMeter {
    private static final double WEIGHT_OF_LATEST_JOB = 1.0 / 32;
    private static final double MEDIAN_STEP = 1.02;
    /** A job is slow once it has cost so many median ones. */
    private static final int SLOW_MEDIANS = 8;
    /** Changing turns is not worth its cost for less. */
    private static final long LEAST_SLOW_NANOS = 4_000_000;

    int waiting;
    long refused;

    private final SearchJobKind kind;
    private double meanNanos;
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
        meanNanos += WEIGHT_OF_LATEST_JOB * ((double) ranNanos - meanNanos);
        double median = (double) slowNanos() / SLOW_MEDIANS;
        medianNanos = (double) ranNanos > median ? median * MEDIAN_STEP : median / MEDIAN_STEP;
    }
}
