package io.sluice.search.serve;

import io.sluice.capacity.LowPriority;
import io.sluice.index.folder.Arrival;
import io.sluice.load.Caller;
import io.sluice.load.SearchJobKind;
import io.sluice.load.SearchScheduler;
import io.sluice.memory.MemoryBudget;
import io.sluice.search.lucene.CancellationCheck;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads that search, which do as a {@link SearchScheduler} says. They run at a lower priority than replication and writes. Any
 * thread may call it.
 *
 * <p>A thread that ends a job takes the next without sleeping, and new work wakes the thread that slept last, whose memory is still
 * in the processor's cache. The queue's lock guards this class too, and what the queue orders is done once that is released.
 */
public final class SearchThreads implements AutoCloseable {
    /** Lucene walks nested queries and automata by recursion. */
    private static final long STACK_BYTES = 4 << 20;
    /** Each thread keeps scratch memory, and a crowd of slow searches leaves many threads. */
    private static final long IDLE_NANOS = TimeUnit.MINUTES.toNanos(1);

    @FunctionalInterface
    public interface Work<T> {
        /** It may be stopped at a beat, and then run again from its start. */
        T run(CancellationCheck cancellation) throws IOException;
    }

    final MemoryBudget budget;
    /** What the jobs under way have claimed. */
    final AtomicLong heldBytes = new AtomicLong();

    private final SearchScheduler queue;
    private final Thread.Builder builder =
            Thread.ofPlatform().daemon().stackSize(STACK_BYTES).name("search-", 1);
    private final Thread ticker =
            Thread.ofPlatform().daemon().name("search-turns").unstarted(this::tick);
    private final Deque<Worker> idle = new ArrayDeque<>();
    private @Nullable List<Runnable> orders;
    private boolean ticking;
    private int helping;
    private volatile boolean closed;

    public SearchThreads(int processors, MemoryBudget budget) {
        this.budget = budget;
        this.queue = new SearchScheduler(
                processors,
                spareTurnsOf(processors),
                System::nanoTime,
                () -> heldBytes.get() > budget.limitBytes() / 8);
        ticker.start();
    }

    /**
     * With one search for each processor, a full node of eight leaves some idle: its searches wait for locks, for the disk, and for a
     * processor that the kernel has given to two of them (journal/lock-convoy.md). Smaller nodes were not measured.
     */
    private static int spareTurnsOf(int processors) {
        return processors / 8 * 3;
    }

    public SearchScheduler queue() {
        return queue;
    }

    /** Fails with a 429 in an overload. Cancelling the future stops the work. The cleanup runs once in every case. */
    public <T> CompletableFuture<T> submit(SearchJobKind kind, Caller caller, Work<T> work, Runnable cleanup) {
        return submit(kind, Errand.of(caller), work, cleanup);
    }

    <T> CompletableFuture<T> submit(SearchJobKind kind, Errand errand, Work<T> work, Runnable cleanup) {
        SearchJob<T> job = new SearchJob<>(this, kind, errand, work, cleanup);
        tell(() -> {
            if (closed) job.onRefused("stopping");
            else queue.add(job);
        });
        return job.result;
    }

    /** Runs a call of the queue, and then carries out what that has ordered. */
    private void tell(Runnable call) {
        List<Runnable> given;
        synchronized (queue) {
            call.run();
            if (!ticking && queue.hasWaiting()) {
                ticking = true;
                wake(ticker);
            }
            given = orders;
            orders = null;
        }
        if (given != null) given.forEach(Runnable::run);
    }

    /** Under the queue's lock. */
    void afterUnlocking(Runnable order) {
        if (orders == null) orders = new ArrayList<>(2);
        orders.add(order);
    }

    /** Under the queue's lock. */
    void wake(Thread thread) {
        if (!thread.equals(Thread.currentThread())) afterUnlocking(() -> LockSupport.unpark(thread));
    }

    /** Under the queue's lock. The work gives the call that tells the queue of its end. */
    Thread start(Supplier<Runnable> work) {
        Worker worker = idle.poll();
        if (worker == null) {
            worker = new Worker();
            afterUnlocking(worker.thread::start);
        } else {
            wake(worker.thread);
        }
        worker.next = work;
        return worker.thread;
    }

    /**
     * Lends a thread to a search that can use more than one. A quarter of the processors stay free for other searches and for
     * replication, and a helper leaves after its present step once they are needed.
     */
    boolean lend(BooleanSupplier step) {
        if (!queue.hasFreeThread()) return false;
        synchronized (queue) {
            if (!hasRoomForHelpers(1)) return false;
            helping++;
        }
        tell(() -> start(() -> {
            long began = System.nanoTime();
            boolean more = true;
            while (more && hasRoomForHelpers(0)) more = step.getAsBoolean();
            return () -> {
                helping--;
                queue.onWorked(System.nanoTime() - began);
            };
        }));
        return true;
    }

    private boolean hasRoomForHelpers(int more) {
        synchronized (queue) {
            return !queue.hasWaiting() && queue.totals().running() + helping + more <= queue.threads() * 3 / 4;
        }
    }

    /** How many threads are lent. */
    int helping() {
        synchronized (queue) {
            return helping;
        }
    }

    private void tick() {
        while (!closed || queue.hasWaiting()) {
            boolean due;
            synchronized (queue) {
                due = ticking;
            }
            if (due) {
                LockSupport.parkNanos(SearchScheduler.TICK.toNanos());
                tell(() -> ticking = queue.tick());
            } else {
                LockSupport.park();
            }
        }
    }

    /** Work already queued still runs, so that its views are closed. No thread is interrupted in a read. */
    @Override
    public void close() {
        tell(() -> {
            closed = true;
            wake(ticker);
            idle.forEach(worker -> wake(worker.thread));
        });
    }

    private final class Worker {
        private final Thread thread = builder.unstarted(this::work);
        private volatile @Nullable Supplier<Runnable> next;

        private void work() {
            LowPriority.forThisThread();
            Arrival.neverWaitOnThisThread();
            while (awaitsNext()) runNext();
        }

        private void runNext() {
            Runnable ended = Objects.requireNonNull(next).get();
            tell(() -> {
                next = null;
                idle.push(this);
                ended.run();
            });
        }

        /** False if the thread is to end. */
        private boolean awaitsNext() {
            long since = next == null ? System.nanoTime() : 0;
            while (next == null) {
                if (closed || System.nanoTime() - since >= IDLE_NANOS) {
                    synchronized (queue) {
                        if ((closed || idle.size() > queue.threads()) && idle.remove(this)) return false;
                    }
                }
                if (next == null) LockSupport.parkNanos(IDLE_NANOS);
            }
            return true;
        }
    }
}
