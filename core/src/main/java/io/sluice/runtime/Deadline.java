package io.sluice.runtime;

import io.sluice.error.SluiceException;
import java.time.Duration;

/**
 * The time after which nothing that a request causes may begin, since its client may have given up and written something newer. A request
 * gets one when it arrives. Each step passes it on, and asks it just before an effect. Any thread may ask.
 */
@FunctionalInterface
public interface Deadline {
    /** For what changes nothing, and for the cluster's own work. It is far enough off, and sums with it do not overflow. */
    Deadline NONE = () -> Integer.MAX_VALUE;

    String TIMED_OUT = "process_cluster_event_timeout_exception";

    /** Zero or less once it has passed. */
    long leftMillis();

    default boolean hasPassed() {
        return leftMillis() <= 0;
    }

    /** Throws a 503 once it has passed. It is for a request that has changed nothing yet. */
    default void requireTimeLeft() {
        if (hasPassed())
            throw new SluiceException(503, TIMED_OUT, "the request's time ran out, so its change was not saved");
    }

    static Deadline after(Moment start, Duration limit) {
        long limitMillis = limit.toMillis();
        return () -> limitMillis - start.ageMillis();
    }
}
