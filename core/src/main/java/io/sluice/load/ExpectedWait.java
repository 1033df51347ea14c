package io.sluice.load;

/**
 * How long a node expects a search to wait before it starts.
 *
 * @param nowNanos for one that comes at this instant
 * @param usualNanos the mean of the last second or so, which says more about a later one
 */
public record ExpectedWait(long nowNanos, long usualNanos) {
    /** A shorter wait is not worth going elsewhere for, and does not make a node count as busy. */
    public static final long NOTICEABLE_NANOS = 10_000_000;
}
