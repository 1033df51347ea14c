package io.sluice.write.primary;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** For how long at least one piece of a batch's work has been running. Thread-safe. */
final class BusyTime {
    /** A longer gap between two readings may be a pause of the whole process. */
    private static final long LONGEST_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Work reports every few microseconds, and should not queue for the lock. */
    private static final long SHORTEST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final LongSupplier clock;
    private int running;
    private volatile long readAtNanos;
    private volatile long nanos;

    BusyTime(LongSupplier clock) {
        this.clock = clock;
    }

    synchronized void onStart() {
        read();
        running++;
    }

    void onProgress() {
        if (clock.getAsLong() - readAtNanos > SHORTEST_GAP_NANOS) read();
    }

    synchronized void onEnd() {
        read();
        running--;
    }

    long nanos() {
        return nanos;
    }

    private synchronized void read() {
        long now = clock.getAsLong();
        if (running > 0) nanos += Math.min(now - readAtNanos, LONGEST_GAP_NANOS);
        readAtNanos = now;
    }
}
