package io.sluice.search.laggard;

import java.util.concurrent.CompletableFuture;

/** What a {@link LagWatch} needs of its machine, real or simulated. */
public interface Vitals {
    long nanos();

    /** The task is as late as any thread that needs a processor then. */
    void after(long delayNanos, Runnable task);

    /** A running total of this process's processor time, divided by its processors. */
    long busyNanos();

    /** Uses that much processor time on some other thread. */
    CompletableFuture<?> exercise(long cpuNanos);
}
