package io.sluice.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeoutException;

/**
 * Time, timers and threads for code that runs beside the fibers, such as the write path. That code may block in any way
 * that has no time limit, and still run in the simulator. Thread-safe.
 */
public interface Scheduler extends Clock {
    static Scheduler system() {
        return SystemScheduler.INSTANCE;
    }

    /** A task that has yet to run. */
    interface Timer {
        void cancel();
    }

    /** Runs a task later, on a thread that it must not block. */
    Timer after(long millis, Runnable task);

    /** Makes threads that do not keep the process alive. */
    ThreadFactory threads(String name);

    /** How many of those threads can run at once. */
    default int processors() {
        return Runtime.getRuntime().availableProcessors();
    }

    /** A number that no other process draws. */
    long uniqueNumber();

    /** Blocks this thread for so long. */
    default void pause(long millis) {
        completeOnTimeout(new CompletableFuture<>(), true, millis).join();
    }

    /** As {@link CompletableFuture#orTimeout}. */
    default <T> CompletableFuture<T> orTimeout(CompletableFuture<T> future, long millis) {
        return unlessDone(future, millis, () -> future.completeExceptionally(new TimeoutException()));
    }

    /** As {@link CompletableFuture#completeOnTimeout}. */
    default <T> CompletableFuture<T> completeOnTimeout(CompletableFuture<T> future, T value, long millis) {
        return unlessDone(future, millis, () -> future.complete(value));
    }

    private <T> CompletableFuture<T> unlessDone(CompletableFuture<T> future, long millis, Runnable task) {
        Timer timer = after(millis, task);
        var _ = future.whenComplete((_, _) -> timer.cancel());
        return future;
    }
}
