package io.sluice.search.serve;

import io.sluice.common.SluiceException;
import io.sluice.search.lucene.Pulse;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** A bounded queue and the threads that work through it. Any thread may call it. */
public final class Lane implements AutoCloseable {
    private static final int CAPACITY = 4_096;
    private static final long LONG_JOB_NANOS = 25_000_000;

    /** Lucene walks nested queries and automata by recursion. */
    private static final long STACK_BYTES = 4 << 20;

    @FunctionalInterface
    public interface Work<T> {
        T run(Pulse pulse) throws IOException;
    }

    private final String name;
    private final ThreadPoolExecutor executor;
    private final Admission admission;
    private final LongAdder rejected = new LongAdder();

    /** A job needs one to start, and gives it up when it ends or has run long. */
    private final Semaphore turns;

    /**
     * @param maxStandIns how many long jobs at once may each have another thread take their place, so that a search that turns
     *     out to be costly does not hold up the queue
     */
    Lane(String name, int threads, int maxStandIns, Duration targetDelay) {
        this.name = name;
        this.turns = new Semaphore(threads, true);
        this.admission = new Admission(targetDelay, System.nanoTime());
        this.executor = new ThreadPoolExecutor(
                threads + maxStandIns,
                threads + maxStandIns,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(CAPACITY),
                Thread.ofPlatform()
                        .daemon()
                        .stackSize(STACK_BYTES)
                        .name("search-" + name + "-", 1)
                        .factory());
    }

    /** Fails with a 429 if the lane is overloaded. Cancelling the future stops the work. The cleanup runs once in every case. */
    public <T> CompletableFuture<T> submit(Work<T> work, Runnable cleanup) {
        Job<T> job = new Job<>(work, cleanup);
        try {
            if (!admits()) throw new RejectedExecutionException();
            executor.execute(job);
        } catch (RejectedExecutionException e) {
            rejected.increment();
            cleanup.run();
            job.result.completeExceptionally(SluiceException.rejected("too busy: " + queued() + " " + name
                    + " searches are waiting, the oldest for " + delayNanos() / 1_000_000 + " ms"));
        }
        return job.result;
    }

    public long rejected() {
        return rejected.sum();
    }

    public int queued() {
        return executor.getQueue().size();
    }

    /** How long the oldest waiting job has waited. */
    public long delayNanos() {
        return executor.getQueue().peek() instanceof Job<?> oldest ? System.nanoTime() - oldest.queuedNanos : 0;
    }

    private synchronized boolean admits() {
        return admission.admits(delayNanos(), System.nanoTime());
    }

    /** Work already queued still runs, so that its views are closed. No thread is interrupted in a read. */
    @Override
    public void close() {
        executor.shutdown();
    }

    private final class Job<T> implements Runnable, Pulse {
        private final CompletableFuture<T> result = new CompletableFuture<>();
        private final long queuedNanos = System.nanoTime();
        private final Work<T> work;
        private final Runnable cleanup;
        private long startedNanos;
        private boolean replaced;

        Job(Work<T> work, Runnable cleanup) {
            this.work = work;
            this.cleanup = cleanup;
        }

        @Override
        public void run() {
            turns.acquireUninterruptibly();
            startedNanos = System.nanoTime();
            try {
                beat();
                result.complete(work.run(this));
            } catch (IOException | RuntimeException | Error e) {
                result.completeExceptionally(e);
            } finally {
                giveUpTurn();
                cleanup.run();
            }
        }

        @Override
        public void beat() {
            if (result.isDone()) throw new CancellationException();
            if (System.nanoTime() - startedNanos > LONG_JOB_NANOS) giveUpTurn();
        }

        private void giveUpTurn() {
            if (!replaced) turns.release();
            replaced = true;
        }
    }
}
