package io.sluice.warmup;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Makes a thread that warms a small machine rest while the processors are busy without it. The optimizing compiler has the lowest
 * priority there, and would get a twentieth of a core beside the work that is meant to feed it. For one thread.
 */
final class CompilersTurn {
    /** It still works a part of the time, however busy the node is. */
    private static final int MOST_REST_FOR_WORK = 3;

    /** Several ticks of the process's clock. */
    private static final long NAP_NANOS = 50_000_000;

    private final LongSupplier nanos;
    private final LongSupplier cpuNanos;
    private final LongConsumer sleep;
    private long workingSince;

    CompilersTurn() {
        this(
                System::nanoTime,
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuTime,
                LockSupport::parkNanos);
    }

    CompilersTurn(LongSupplier nanos, LongSupplier cpuNanos, LongConsumer sleep) {
        this.nanos = nanos;
        this.cpuNanos = cpuNanos;
        this.sleep = sleep;
        this.workingSince = nanos.getAsLong();
    }

    /** Call it after each piece of work. */
    void restWhile(BooleanSupplier wanted) {
        long worked = nanos.getAsLong() - workingSince;
        if (worked < 2 * NAP_NANOS) return;
        for (long left = MOST_REST_FOR_WORK * worked; left > 0 && wanted.getAsBoolean(); left -= NAP_NANOS) {
            long before = cpuNanos.getAsLong();
            sleep.accept(NAP_NANOS);
            if (cpuNanos.getAsLong() - before < NAP_NANOS / 2) break;
        }
        workingSince = nanos.getAsLong();
    }
}
