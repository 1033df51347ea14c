package io.sluice.search.count;

import io.sluice.query.limit.RequestWork;
import io.sluice.search.column.MatchBatch;
import io.sluice.search.column.Thresholds;
import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Does a list of chores on the caller's thread, and once that has taken a while on idle threads too. Nothing here is synchronized:
 * JDK 25 can drop the locks of an object that reaches other threads only in a lambda. journal/counting.md has the evidence.
 */
public final class ParallelTasks {
    /** Waking a thread and warming its caches adds to the work, and nobody waits long for a shorter search. */
    private static final int ALONE_NANOS = 10_000_000;

    @FunctionalInterface
    public interface Chore {
        void run(MatchBatch scratch) throws IOException;
    }

    private final Queue<Chore> waiting;

    /** The caller is a party, and so is each step under way. */
    private final Phaser running = new Phaser(1);

    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    /** The caller's, which its helpers report to as well. */
    private final LongConsumer listener = RequestWork.listener();

    private ParallelTasks(List<Chore> chores) {
        this.waiting = new LinkedBlockingQueue<>(chores);
    }

    /** No chore is running when it returns or throws, so the caller may close what they read. */
    static void run(List<Chore> chores, IdleThreads idleThreads) throws IOException {
        if (chores.isEmpty()) return;
        ParallelTasks parallelTasks = new ParallelTasks(chores);
        long helpFromNanos = System.nanoTime() + Thresholds.size(ALONE_NANOS, 0);
        do {
            if (System.nanoTime() - helpFromNanos >= 0) parallelTasks.recruit(idleThreads);
        } while (parallelTasks.step());
        parallelTasks.finish();
    }

    /** The same for chores that are known to be long, for which it asks for help at once. It returns false, and has done none, if no thread is idle. */
    public static boolean runIfHelped(List<Chore> chores, IdleThreads idleThreads) throws IOException {
        ParallelTasks parallelTasks = new ParallelTasks(chores);
        int helpers = 0;
        while (helpers < chores.size() - 1 && idleThreads.lend(parallelTasks::step)) helpers++;
        if (helpers == 0) return false;
        for (boolean more = true; more; ) more = parallelTasks.step();
        parallelTasks.finish();
        return true;
    }

    private void finish() throws IOException {
        running.arriveAndAwaitAdvance();
        Throwable failed = failure.get();
        if (failed != null) throw IOUtils.rethrowAlways(failed);
    }

    /** Each helper should have a couple of chores to do. */
    private void recruit(IdleThreads idleThreads) {
        for (int wanted = waiting.size() / 2 - (running.getRegisteredParties() - 1); wanted > 0; wanted--) {
            if (!idleThreads.lend(this::step)) return;
        }
    }

    private boolean step() {
        // First, so that a caller who finds no chore left waits for the thread that took the last.
        running.register();
        try {
            Chore chore = waiting.poll();
            if (chore == null) return false;
            RequestWork.reportingTo(listener, () -> {
                chore.run(MatchBatch.ofThisThread());
                return chore;
            });
        } catch (IOException | RuntimeException | Error e) {
            failure.compareAndSet(null, e);
            waiting.clear();
        } finally {
            running.arriveAndDeregister();
        }
        return true;
    }
}
