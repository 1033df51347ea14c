package io.sluice.runtime;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Threads that help callers through pieces of work that do not depend on each other. Thread-safe. */
public final class HelperPool implements AutoCloseable {
    @FunctionalInterface
    public interface Pieces {
        void run(int piece) throws IOException;
    }

    private final int size;
    private final ExecutorService pool;

    public HelperPool(ThreadFactory threads, int size) {
        this.size = size;
        this.pool = new ThreadPoolExecutor(
                size,
                size,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                threads,
                new ThreadPoolExecutor.DiscardPolicy());
    }

    public int size() {
        return size;
    }

    /**
     * Runs pieces 0 to {@code count - 1}, on this thread and up to {@code threads - 1} others. It never waits for a helper to
     * become free. After a failure the pieces that have not begun are skipped, and it throws once the rest have ended.
     */
    public void forEach(int count, int threads, Pieces pieces) throws IOException {
        if (Math.min(count, threads) <= 1) {
            for (int piece = 0; piece < count; piece++) pieces.run(piece);
            return;
        }
        Job job = new Job(count, pieces);
        for (int helper = 1; helper < Math.min(count, threads); helper++) pool.execute(job);
        job.run();
        job.done.join();
        switch (job.failure.get()) {
            case null -> {}
            case IOException e -> throw e;
            case Error e -> throw e;
            case Throwable e -> throw (RuntimeException) e;
        }
    }

    @Override
    public void close() {
        pool.shutdown();
    }

    private static final class Job implements Runnable {
        private final int count;
        private final Pieces pieces;
        private final AtomicInteger next = new AtomicInteger();
        private final AtomicInteger ended = new AtomicInteger();
        private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
        private final CompletableFuture<Boolean> done = new CompletableFuture<>();

        Job(int count, Pieces pieces) {
            this.count = count;
            this.pieces = pieces;
        }

        @Override
        public void run() {
            for (int piece = next.getAndIncrement(); piece < count; piece = next.getAndIncrement()) {
                try {
                    if (failure.get() == null) pieces.run(piece);
                } catch (IOException | RuntimeException | Error e) {
                    failure.compareAndSet(null, e);
                }
                if (ended.incrementAndGet() == count) done.complete(true);
            }
        }
    }
}
