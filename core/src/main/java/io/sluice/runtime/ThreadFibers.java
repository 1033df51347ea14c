package io.sluice.runtime;

import java.security.SecureRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fibers on virtual threads that hold one lock whenever they run. */
public final class ThreadFibers implements Fibers {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadFibers.class);

    private final ReentrantLock turn = new ReentrantLock();
    private final RandomGenerator random = new SecureRandom();
    private final long originNanos = System.nanoTime();

    // Unbounded in name only: each shard has at most a few tasks out. Threads of their own keep searches, which have
    // a fixed pool, from queueing ahead of replication.
    private final Executor workers = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("replication-", 0).daemon().factory());

    @Override
    public void start(Runnable body) {
        Thread.startVirtualThread(() -> {
            turn.lock();
            try {
                body.run();
            } catch (RuntimeException | Error e) {
                LOG.error("stopping on an unexpected error", e);
                Runtime.getRuntime().halt(70);
            } finally {
                turn.unlock();
            }
        });
    }

    @Override
    public boolean waitFor(CompletableFuture<?> future, long millis) {
        if (future.isDone()) return true;
        giveWayDuring(() -> {
            try {
                // Any limit wakes the JDK's timer thread twice, to set it and to cancel it.
                if (millis == FOREVER) future.get();
                else future.get(millis, TimeUnit.MILLISECONDS);
            } catch (ExecutionException | CancellationException | TimeoutException _) {
                // The caller reads the outcome from the future.
            }
        });
        return future.isDone();
    }

    /** A wait that times out would make an exception, with the fiber's whole stack. */
    @Override
    public void sleep(long millis) {
        giveWayDuring(() -> Thread.sleep(Math.max(0, millis)));
    }

    private interface Wait {
        void run() throws InterruptedException;
    }

    private void giveWayDuring(Wait wait) {
        turn.unlock();
        try {
            wait.run();
        } catch (InterruptedException e) {
            throw new IllegalStateException("fibers are never interrupted", e);
        } finally {
            turn.lock();
        }
    }

    @Override
    public void offload(Runnable work) {
        workers.execute(work);
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public long millis() {
        return (System.nanoTime() - originNanos) / 1_000_000;
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public WallReadings wallReadings() {
        return WallReadings.SYSTEM;
    }
}
