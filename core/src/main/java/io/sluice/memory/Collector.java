package io.sluice.memory;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** Has the garbage collector go through the whole heap. With a node's flags it does so beside the program. Thread-safe. */
final class Collector {
    /** It rests for so many times as long as it ran, so a node that is always short of room loses only some of its time. */
    private static final int REST = 4;

    private static final Executor THREAD = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("off-heap-collector").factory());
    private static final AtomicBoolean WANTED = new AtomicBoolean();

    private Collector() {}

    static void runSoon() {
        if (WANTED.get() || !WANTED.compareAndSet(false, true)) return;
        THREAD.execute(() -> {
            WANTED.set(false);
            long start = System.nanoTime();
            System.gc();
            LockSupport.parkNanos(REST * (System.nanoTime() - start));
        });
    }
}
