package io.sluice.capacity;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The threads that build what searches keep of a segment, while those searches read its files. There is one for each processor, so
 * a node that has just started is soon ready. Any thread may call it.
 */
public final class CacheBuilders implements Executor {
    public static final CacheBuilders SHARED = new CacheBuilders();

    private final Executor threads = Executors.newFixedThreadPool(
            Runtime.getRuntime().availableProcessors(), LowPriority.preparingSearches("search-builder-"));
    private final AtomicInteger unfinished = new AtomicInteger();

    private CacheBuilders() {}

    /** Nothing bounds the queue, so hand over each structure only once. */
    @Override
    public void execute(Runnable build) {
        unfinished.incrementAndGet();
        threads.execute(() -> {
            try {
                build.run();
            } finally {
                unfinished.decrementAndGet();
            }
        });
    }

    public boolean areIdle() {
        return unfinished.get() == 0;
    }
}
