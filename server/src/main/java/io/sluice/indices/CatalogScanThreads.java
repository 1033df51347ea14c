package io.sluice.indices;

import io.sluice.catalog.Catalog;
import io.sluice.error.SluiceException;
import io.sluice.source.Wildcards;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The threads for work that goes over the whole catalog, however short its request. They are few, which bounds the heap that such
 * work takes before its result can be claimed.
 */
public final class CatalogScanThreads {
    private static final long HEAP_BYTES_FOR_A_THREAD = 1L << 30;
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long LONG_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** When each piece of work that has not begun was queued, the oldest first. */
    private static final Queue<Long> WAITING = new ConcurrentLinkedQueue<>();

    private static final Executor THREADS = Executors.newFixedThreadPool(
            1
                    + Math.clamp(
                            Runtime.getRuntime().maxMemory() / HEAP_BYTES_FOR_A_THREAD,
                            1,
                            Runtime.getRuntime().availableProcessors()),
            Thread.ofPlatform().name("catalog-survey-", 0).daemon().factory());

    /** So many take about a millisecond. */
    private static final int FEW_COMPARISONS = 2_000;

    private CatalogScanThreads() {}

    /** Whether finding those indices is too much work for a network thread. */
    public static boolean isNeededFor(IndexExpression expression, Catalog catalog) {
        long comparisons = 0;
        for (String part : expression.parts()) comparisons += Wildcards.isPattern(part) ? catalog.nameCount() : 1;
        return comparisons > FEW_COMPARISONS;
    }

    /** Fails with a 429 if no thread comes free in time, and at once if others have waited long. Work whose future is cancelled by then is left out. */
    public static <T> CompletableFuture<T> run(Supplier<T> work) {
        long queuedNanos = System.nanoTime();
        Long oldest = WAITING.peek();
        if (oldest != null && queuedNanos - oldest > LONG_WAIT_NANOS) return CompletableFuture.failedFuture(tooBusy());
        WAITING.add(queuedNanos);
        return CompletableFuture.supplyAsync(
                () -> {
                    if (System.nanoTime() - queuedNanos > MAX_WAIT_NANOS) throw tooBusy();
                    return work.get();
                },
                task -> THREADS.execute(() -> {
                    WAITING.remove();
                    task.run();
                }));
    }

    private static SluiceException tooBusy() {
        return SluiceException.rejected(
                "too busy: this node has more requests that go over all indices and aliases than it can take");
    }
}
