package io.sluice.write.primary;

import io.sluice.runtime.Scheduler;
import java.util.concurrent.ThreadFactory;
import java.util.function.LongSupplier;

/** Real timers and threads, with a time that the test sets. */
record StoppedClock(LongSupplier now) implements Scheduler {
    @Override
    public Timer after(long millis, Runnable task) {
        return Scheduler.system().after(millis, task);
    }

    @Override
    public ThreadFactory threads(String name) {
        return Scheduler.system().threads(name);
    }

    @Override
    public long uniqueNumber() {
        return Scheduler.system().uniqueNumber();
    }

    @Override
    public long millis() {
        return now.getAsLong();
    }

    @Override
    public long wallMillis() {
        return now.getAsLong();
    }
}
