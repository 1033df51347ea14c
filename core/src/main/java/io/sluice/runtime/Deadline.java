package io.sluice.runtime;

import java.time.Duration;

/**
 * The time after which nothing that a request causes may begin, since its client may have given up and written something newer. A request
 * gets one when it arrives. Each step passes it on, and asks it just before an effect. Any thread may ask.
 */
@FunctionalInterface
public interface Deadline {
    /** For what changes nothing, and for the cluster's own work. It is far enough off, and sums with it do not overflow. */
    Deadline NONE = () -> Integer.MAX_VALUE;

    /** Zero or less once it has passed. */
    long leftMillis();

    default boolean hasPassed() {
        return leftMillis() <= 0;
    }

    static Deadline after(Moment start, Duration limit) {
        long limitMillis = limit.toMillis();
        return () -> limitMillis - start.ageMillis();
    }
}
