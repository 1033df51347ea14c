package io.sluice.check.judge;

import java.time.Duration;

/**
 * Times are in microseconds.
 *
 * @param clocks how far apart the clocks of the recorders and the store may be
 * @param grace the nodes' {@code --cleanup-grace}
 */
public record Limits(long clocks, long grace) {
    static final long MILLI = 1000;
    static final long SECOND = 1000 * MILLI;
    static final long STALENESS = 10 * SECOND;
    static final long CATALOG_AGE = 30 * SECOND;
    static final long MARKER_LIFE = 60 * SECOND;
    /** The store notes a write's time before it has synced it, and so before readers can see it. */
    static final long COMMIT = 500 * MILLI;

    /** The request that reads the figure is in it. */
    static final long IDLE_REQUEST_BYTES = 64 << 10;

    public static Limits of(Duration clockTolerance, Duration cleanupGrace) {
        return new Limits(clockTolerance.toMillis() * MILLI, cleanupGrace.toMillis() * MILLI);
    }

    /** Whether the first time is certainly before the second. */
    boolean before(long first, long second) {
        return first + clocks < second;
    }
}
