package io.sluice.load;

/** Tells whether searches have been queueing for most of the last few seconds. A pause or a burst does not count. For one thread. */
final class Overload {
    private static final double HALF_LIFE_MILLIS = 2_000;

    /** One look after a long pause says little about the time between. */
    private static final long LONGEST_LOOK_MILLIS = 500;

    private double shareOfTime;
    private long lastMillis;

    /** The delay is that of {@link LoadMeter#strainNanos}. */
    boolean given(long delayNanos, long nowMillis) {
        double kept = Math.pow(0.5, Math.clamp(nowMillis - lastMillis, 0, LONGEST_LOOK_MILLIS) / HALF_LIFE_MILLIS);
        shareOfTime = kept * shareOfTime + (delayNanos > Quote.NOTICEABLE_NANOS ? 1 - kept : 0);
        lastMillis = nowMillis;
        return shareOfTime > 0.5;
    }
}
