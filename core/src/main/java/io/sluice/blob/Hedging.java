package io.sluice.blob;

/** Decides when a slow request of one kind is sent a second time, so that no more than a set share of them are. */
public final class Hedging {
    private static final double STEP = 0.1;
    private static final double MAX_CREDIT = 10;
    private static final double MIN_DELAY_MILLIS = 20;

    /** What one request moves at, near enough on S3. A large request is not slow for being large. */
    private static final long BYTES_PER_MILLI = 80_000;

    private final double share;
    private double delayMillis = 80;
    private double credit = 1;

    public Hedging(double share) {
        this.share = share;
    }

    long delayMillis(long bytes) {
        return Math.round(delayMillis) + bytes / BYTES_PER_MILLI;
    }

    /** Moves the delay toward the latency that slightly less than the share of requests exceed. */
    void observe(boolean slowerThanDelay) {
        double aim = share * 0.9;
        delayMillis = Math.max(MIN_DELAY_MILLIS, delayMillis * (1 + STEP * (slowerThanDelay ? 1 - aim : -aim)));
        credit = Math.min(MAX_CREDIT, credit + share);
    }

    boolean spendCredit() {
        if (credit < 1) return false;
        credit--;
        return true;
    }
}
