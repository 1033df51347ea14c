package io.sluice.runtime;

import java.security.SecureRandom;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** The machine's own clocks and threads. */
final class SystemScheduler implements Scheduler {
    static final Scheduler INSTANCE = new SystemScheduler();

    /** Two, so that sending a large request again does not hold up every other timer. */
    private final ScheduledThreadPoolExecutor timers = new ScheduledThreadPoolExecutor(2, threads("timer"));

    private SystemScheduler() {
        timers.setRemoveOnCancelPolicy(true);
    }

    @Override
    public Timer after(long millis, Runnable task) {
        Future<?> scheduled = timers.schedule(task, millis, TimeUnit.MILLISECONDS);
        return () -> scheduled.cancel(false);
    }

    @Override
    public ThreadFactory threads(String name) {
        return Thread.ofPlatform().name(name + "-", 0).daemon().factory();
    }

    @Override
    public long uniqueNumber() {
        return new SecureRandom().nextLong();
    }

    @Override
    public long millis() {
        return Clock.SYSTEM.millis();
    }

    @Override
    public long wallMillis() {
        return Clock.SYSTEM.wallMillis();
    }

    @Override
    public WallReadings wallReadings() {
        return Clock.SYSTEM.wallReadings();
    }
}
