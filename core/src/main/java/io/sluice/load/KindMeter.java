package io.sluice.load;

/** What one kind of job costs on this node, and how often it comes. */
final class KindMeter {
    private static final double WEIGHT_OF_LATEST_JOB = 1.0 / 32;
    private static final double MEDIAN_STEP = 1.02;
    /** A job is slow once it has cost so many median ones. */
    private static final int SLOW_MEDIANS = 8;
    /** Changing turns is not worth its cost for less. */
    private static final long LEAST_SLOW_NANOS = 4_000_000;

    private static final double RECENT_NANOS = 0.5e9;
    private static final double USUAL_NANOS = 10e9;
    private static final double SURGE = 1.5;
    private static final int FEWEST_TO_JUDGE = 100;
    private static final double LEAST_SHARE = 0.05;
    private static final double BURST_NANOS = 250e6;

    int waiting;
    long refused;

    private final SearchJobKind kind;
    private double meanNanos;
    private double medianNanos;
    private int arrivals;
    private int endings;
    /** Rates are for each nanosecond. */
    private double arrivalRate;

    private double endingRate;
    private double calmArrivals;
    private double calmNanos;
    private double allowance;
    private long allowedUntil;

    KindMeter(SearchJobKind kind, long now) {
        this.kind = kind;
        this.allowedUntil = now;
    }

    double meanNanos() {
        return meanNanos;
    }

    long slowNanos() {
        return Math.clamp((long) (SLOW_MEDIANS * medianNanos), LEAST_SLOW_NANOS, kind.surelySlowNanos);
    }

    /** Whether they come twice as fast as they end. */
    boolean isSwamped() {
        return arrivalRate > 2 * endingRate;
    }

    void onArrived() {
        arrivals++;
    }

    void onTaken() {
        allowance = Math.max(0, allowance - 1);
    }

    void onEnded(long ranNanos) {
        endings++;
        meanNanos += WEIGHT_OF_LATEST_JOB * ((double) ranNanos - meanNanos);
        double median = (double) slowNanos() / SLOW_MEDIANS;
        medianNanos = (double) ranNanos > median ? median * MEDIAN_STEP : median / MEDIAN_STEP;
    }

    /** Only a calm period, in which no queue was long, says what is usual. */
    void endPeriod(double nanos, boolean calm) {
        double weight = 1 - Math.exp(-nanos / RECENT_NANOS);
        arrivalRate += weight * (arrivals / nanos - arrivalRate);
        endingRate += weight * (endings / nanos - endingRate);
        if (calm) {
            // A long period was an idle one, which must not wipe out the mix.
            double counted = Math.min(nanos, RECENT_NANOS);
            double kept = Math.exp(-counted / USUAL_NANOS);
            calmArrivals = calmArrivals * kept + arrivals;
            calmNanos = calmNanos * kept + counted;
        }
        arrivals = 0;
        endings = 0;
    }

    /**
     * Whether one more would take the place of the other kind, which is being refused. A kind that comes about as often as usual
     * never does. One that has surged too keeps its usual proportion to the other, so that an overload leaves each with what it had at
     * the peak.
     */
    boolean displaces(KindMeter other, int threads, long now) {
        if (calmArrivals < FEWEST_TO_JUDGE || other.calmArrivals < FEWEST_TO_JUDGE) return false;
        double usualRate = calmArrivals / calmNanos;
        if (arrivalRate < SURGE * usualRate) return false;
        double inProportion = other.endingRate * calmArrivals / other.calmArrivals;
        double rate = Math.max(inProportion, Math.max(usualRate, LEAST_SHARE * threads / (meanNanos + 1)));
        allowance = Math.min(1 + rate * BURST_NANOS, allowance + rate * (double) (now - allowedUntil));
        allowedUntil = now;
        return allowance < 1;
    }
}
