package io.sluice.write.primary;

import io.sluice.capacity.LowPriority;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Scheduler;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;

/**
 * Tells whether a shard takes so many writes that it must give way to its node's other shards, as in a load or when a seller
 * reprices everything. It stays so for a while, or a shard that is being held back would pass for a quiet one. Only the
 * shard's turns change it.
 */
final class WriteLoadDetector {
    /** In one {@link LoadPace#PERIOD_MILLIS}: about 6,000 changes of price, or 3,000 listings. */
    private static final long BUSY_BYTES = 12 << 20;

    private volatile long thisPeriod;
    private volatile long lastPeriod;

    /** Threads for the work of busy shards, which yield to other writes and to searches when cores are short. */
    static ThreadFactory threads(Scheduler scheduler, String name) {
        ThreadFactory factory = scheduler.threads(name);
        return work -> factory.newThread(() -> {
            LowPriority.inBackgroundForThisThread();
            work.run();
        });
    }

    /** Waits while the work runs on such a thread. A thread cannot get its priority back. */
    static <T> T yielding(Scheduler scheduler, Fibers.Work<T> work) throws IOException {
        CompletableFuture<T> result = new CompletableFuture<>();
        threads(scheduler, "flush-busy")
                .newThread(() -> {
                    try {
                        result.complete(work.get());
                    } catch (IOException | RuntimeException | Error e) {
                        result.completeExceptionally(e);
                    }
                })
                .start();
        return switch (result.handle((_, failure) -> failure).join()) {
            case null -> result.join();
            case IOException e -> throw e;
            case Error e -> throw e;
            case Throwable e -> throw (RuntimeException) e;
        };
    }

    void onWrites(long costBytes) {
        long before = thisPeriod;
        thisPeriod = before + costBytes;
    }

    void tick() {
        lastPeriod = thisPeriod;
        thisPeriod = 0;
    }

    boolean isBusy() {
        return Math.max(thisPeriod, lastPeriod) >= BUSY_BYTES;
    }
}
