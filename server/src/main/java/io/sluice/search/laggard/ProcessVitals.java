package io.sluice.search.laggard;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Those of this process. */
public final class ProcessVitals implements Vitals {
    private final OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    /** As at the start, so that a node whose cores are taken away does not count as busy. */
    private final int processors = Runtime.getRuntime().availableProcessors();

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("lag-watch").factory());

    @Override
    public long nanos() {
        return System.nanoTime();
    }

    @Override
    public void after(long delayNanos, Runnable task) {
        timer.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public long busyNanos() {
        return system.getProcessCpuTime() / processors;
    }

    @Override
    public CompletableFuture<?> exercise(long cpuNanos) {
        Runnable spin = () -> {
            long start = threads.getCurrentThreadCpuTime();
            while (start >= 0 && threads.getCurrentThreadCpuTime() - start < cpuNanos) Thread.onSpinWait();
        };
        return CompletableFuture.runAsync(spin, Thread.ofPlatform().daemon().name("exercise")::start);
    }
}
