package io.sluice.control;

import io.sluice.transport.FailureTimers;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Time as the controller has witnessed it. It is read many times a second, so a long gap is a pause of this process, in which
 * it could not have heard anyone. Such a gap counts as a short one.
 */
final class ControllerClock {
    private static final long LONGEST_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(FailureTimers.STANDARD.stall());

    private final LongSupplier nanoTime;
    private long readAtNanos;
    private long witnessedNanos;

    ControllerClock(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        this.readAtNanos = nanoTime.getAsLong();
    }

    long nowMillis() {
        long now = nanoTime.getAsLong();
        witnessedNanos += Math.min(now - readAtNanos, LONGEST_STEP_NANOS);
        readAtNanos = now;
        return TimeUnit.NANOSECONDS.toMillis(witnessedNanos);
    }
}
