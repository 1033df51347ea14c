package io.sluice.write.primary;

import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Scheduler;
import io.sluice.write.InFlight;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.WriteEnvelope;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A node's threads and request memory for its primaries, shared so that a bulk load into one index leaves some of both
 * to the others. Thread-safe.
 */
final class WriteCapacity implements AutoCloseable {
    private final Scheduler scheduler;
    private final int smallThreads;
    private final int largeThreads;
    private final long limitBytes;
    private final ExecutorService small;
    private final ExecutorService large;
    private final ExecutorService busy;

    private final Map<String, Share> shares = new ConcurrentHashMap<>();

    private record Share(InFlight inFlight, ShardQueue.Pools pools) {}

    WriteCapacity(Scheduler scheduler, int cores, long budgetBytes) {
        this.scheduler = scheduler;
        smallThreads = Math.max(2, cores);
        largeThreads = Math.max(1, cores * 3 / 4);
        limitBytes = budgetBytes / 3;
        small = pool(scheduler.threads("write-small"), smallThreads);
        large = pool(scheduler.threads("write-large"), largeThreads);
        // They yield, so they may have every core.
        busy = pool(WriteLoadDetector.threads(scheduler, "write-busy"), smallThreads);
    }

    /** Its queue holds at most one task for each shard. What comes after its shutdown still gets an answer. */
    private ExecutorService pool(ThreadFactory factory, int threads) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads,
                threads,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                factory,
                (task, _) -> startAside(task));
        // A thread that a busy shard's turn started would inherit its low priority.
        pool.prestartAllCoreThreads();
        return pool;
    }

    ShardQueue.Pools pools(String indexUuid) {
        return share(indexUuid).pools();
    }

    /** Runs the work if the node and the index have room for the request. The index gets its room back when the work's future completes. */
    CompletableFuture<ShardReply> admit(
            WriteEnvelope envelope, MemoryClaim memory, Supplier<CompletableFuture<ShardReply>> work) {
        long cost = envelope.request().costBytes();
        InFlight index = share(envelope.shard().indexUuid()).inFlight();
        if (!index.tryAcquire(cost))
            return CompletableFuture.completedFuture(
                    new ShardReply.Refused(index.refusal("this index, on the primary's node,")));
        if (!memory.tryAdd(cost)) {
            index.release(cost);
            return CompletableFuture.completedFuture(
                    new ShardReply.Refused(memory.refusal().reason()));
        }
        return work.get().whenComplete((_, _) -> index.release(cost));
    }

    void forget(Predicate<String> deletedIndex) {
        shares.keySet().removeIf(deletedIndex);
    }

    private Share share(String indexUuid) {
        return shares.computeIfAbsent(
                indexUuid,
                _ -> new Share(
                        new InFlight(limitBytes),
                        new ShardQueue.Pools(
                                inTurns(small, smallThreads),
                                inTurns(large, largeThreads),
                                inTurns(busy, smallThreads),
                                this::startAside)));
    }

    private void startAside(Runnable task) {
        scheduler.threads("write-slow").newThread(task).start();
    }

    /** An index may use every thread, and another's task still starts as soon as any of them is free. */
    private Executor inTurns(Executor pool, int threads) {
        TurnQueue queue = new TurnQueue(scheduler, threads);
        return task -> queue.submit(pool, task);
    }

    @Override
    public void close() {
        small.shutdown();
        large.shutdown();
        busy.shutdown();
    }
}
