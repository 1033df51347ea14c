package io.sluice.mapping.analysis;

import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** For how long a piece of work has had a core, so that neither a pause nor a busy machine counts. For one thread at a time. */
final class CoreTime {
    /** Reading a thread's time takes a system call, which short work is spared. */
    private static final long NANOS_BETWEEN_READINGS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final ScopedValue<LongSupplier> GIVEN = ScopedValue.newInstance();

    private boolean started;
    private long readAtNanos;
    private long threadId = -1;
    private long threadNanos;
    private long nanos;

    /** Does work in which the given clock stands for both the wall's and the thread's. */
    static <T extends @Nullable Object, E extends Exception> T by(LongSupplier clock, ScopedValue.CallableOp<T, E> work)
            throws E {
        return ScopedValue.where(GIVEN, clock).call(work);
    }

    /** Returns whether it took a new reading. */
    boolean advance() {
        long now = GIVEN.orElse(System::nanoTime).getAsLong();
        if (!started) readAtNanos = now;
        started = true;
        if (now - readAtNanos < NANOS_BETWEEN_READINGS) return false;
        readAtNanos = now;
        long used = GIVEN.orElse(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime)
                .getAsLong();
        if (threadId == Thread.currentThread().threadId()) nanos += used - threadNanos;
        threadId = Thread.currentThread().threadId();
        threadNanos = used;
        return true;
    }

    long nanos() {
        return nanos;
    }
}
