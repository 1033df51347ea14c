package io.sluice.script.runtime;

import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * How long a script has run. A long gap between two readings may be a pause of the whole process, which is not the script's fault, or one
 * slow call, which is. The thread's time on a core tells them apart.
 */
final class Stopwatch {
    private static final long LONG_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Asking for a thread's time is a system call, which most scripts are too short to be worth. */
    private static final long SHORT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final LongSupplier clock;

    /** Negative where it is not known. */
    private final LongSupplier threadClock;

    private long readAtNanos;
    private long elapsedNanos;
    private long threadStartNanos = -1;

    Stopwatch() {
        this(System::nanoTime, () -> ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
    }

    Stopwatch(LongSupplier clock, LongSupplier threadClock) {
        this.clock = clock;
        this.threadClock = threadClock;
    }

    void restart() {
        readAtNanos = clock.getAsLong();
        elapsedNanos = 0;
        threadStartNanos = -1;
    }

    long elapsedNanos() {
        long gap = clock.getAsLong() - readAtNanos;
        readAtNanos += gap;
        elapsedNanos += Math.min(gap, LONG_GAP_NANOS);
        if (threadStartNanos < 0 && elapsedNanos > SHORT_NANOS) threadStartNanos = threadClock.getAsLong();
        else if (gap > LONG_GAP_NANOS)
            elapsedNanos = Math.max(elapsedNanos, threadClock.getAsLong() - threadStartNanos);
        return elapsedNanos;
    }
}
