package io.sluice.search.serve;

import io.sluice.capacity.LowPriority;
import io.sluice.capacity.QueueGate;
import io.sluice.error.SluiceException;
import io.sluice.load.QueueMeter;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.search.count.Helpers;
import io.sluice.search.lucene.Pulse;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bounded queue and the threads that work through it. Any thread may call it.
 *
 * <p>A job needs a turn to start, and gives it up when it ends or has run long. A thread that ends a job takes the next without
 * sleeping, and new work wakes the thread that slept last, whose memory is still in the processor's cache.
 */
public final class Lane implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Lane.class);
    private static final int CAPACITY = 4_096;
    private static final long LONG_JOB_NANOS = 25_000_000;

    /** It usually ends within milliseconds, but its helpers may have chores to finish. */
    private static final Duration WAIT_FOR_A_REFUSED_JOB = Duration.ofMillis(500);

    /** Lucene walks nested queries and automata by recursion. */
    private static final long STACK_BYTES = 4 << 20;

    @FunctionalInterface
    public interface Work<T> {
        T run(Pulse pulse) throws IOException;
    }

    private final String name;
    private final int maxStandIns;
    private final int alwaysQueued;
    private final QueueGate admission;
    private final MemoryBudget budget;
    private final QueueMeter meter;
    private final Thread.Builder threadBuilder;
    private final Deque<Job<?>> queue = new ArrayDeque<>();
    private final Deque<Worker> idle = new ArrayDeque<>();
    private volatile Helpers helpers = Helpers.NONE;
    private int startedThreads;
    private int takenTurns;
    private boolean closed;
    private long rejected;

    /**
     * @param maxStandIns how many long jobs at once may each have another thread take their place, so that a search that turns
     *     out to be costly does not hold up the queue
     * @param alwaysQueued how many jobs may wait however slowly the queue moves. A queue that short is slow because the node is
     *     cold or its processors are taken, and refusing would spare nobody much
     */
    Lane(String name, int threads, int maxStandIns, int alwaysQueued, Duration targetDelay, MemoryBudget budget) {
        this.budget = budget;
        this.name = name;
        this.alwaysQueued = alwaysQueued;
        this.maxStandIns = maxStandIns;
        this.admission = new QueueGate(targetDelay, System.nanoTime());
        this.meter = new QueueMeter(threads, System::nanoTime);
        this.threadBuilder = Thread.ofPlatform().daemon().stackSize(STACK_BYTES).name("search-" + name + "-", 1);
    }

    /** Fails with a 429 if the lane is overloaded. Cancelling the future stops the work. The cleanup runs once in every case. */
    public <T> CompletableFuture<T> submit(Work<T> work, Runnable cleanup) {
        Job<T> job = new Job<>(work, cleanup);
        if (enqueue(job)) {
            dispatch();
        } else {
            cleanup.run();
            job.result.completeExceptionally(SluiceException.rejected("too busy: " + queued() + " " + name
                    + " searches are waiting, the oldest for " + delayNanos() / 1_000_000 + " ms"));
        }
        return job.result;
    }

    QueueMeter meter() {
        return meter;
    }

    /** Says whom its jobs may share their work with. */
    void helpedBy(Helpers others) {
        helpers = others;
    }

    /** How many jobs are under way. */
    synchronized int running() {
        return startedThreads - idle.size();
    }

    public synchronized int queued() {
        return queue.size();
    }

    /** How long the oldest waiting job has waited. */
    public synchronized long delayNanos() {
        return queue.isEmpty() ? 0 : System.nanoTime() - queue.element().queuedNanos;
    }

    /** How many jobs it has refused so far. */
    public synchronized long rejected() {
        return rejected;
    }

    /** Whether a job would be taken now. A no counts as a refusal. */
    public synchronized boolean admits() {
        boolean room = !closed
                && queue.size() < CAPACITY
                && (admission.admits(delayNanos(), System.nanoTime()) || queue.size() < alwaysQueued);
        if (!room) rejected++;
        return room;
    }

    private synchronized boolean enqueue(Job<?> job) {
        if (!admits()) return false;
        meter.onQueued();
        return queue.add(job);
    }

    private boolean hasFreeTurn() {
        return takenTurns < meter.threads();
    }

    /** Starts the oldest job, if there is a turn and a thread for it. */
    private void dispatch() {
        Worker worker;
        synchronized (this) {
            if (queue.isEmpty() || !hasFreeTurn()) return;
            if (running() >= meter.threads() + maxStandIns) return;
            if (idle.isEmpty()) {
                worker = new Worker();
                worker.thread.start();
                startedThreads++;
            } else {
                worker = idle.pop();
            }
            takenTurns++;
            worker.next = queue.remove();
        }
        LockSupport.unpark(worker.thread);
    }

    /** Work already queued still runs, so that its views are closed. No thread is interrupted in a read. */
    @Override
    public synchronized void close() {
        closed = true;
        idle.forEach(worker -> LockSupport.unpark(worker.thread));
    }

    private final class Worker {
        private final Thread thread = threadBuilder.unstarted(this::work);
        private volatile @Nullable Job<?> next;

        private void work() {
            LowPriority.forThisThread();
            while (true) {
                Job<?> job = next;
                if (job != null) runAndTakeNext(job);
                else if (retires()) return;
                else LockSupport.park();
            }
        }

        private void runAndTakeNext(Job<?> job) {
            job.run();
            synchronized (Lane.this) {
                if (!job.replaced) takenTurns--;
                next = hasFreeTurn() && running() <= meter.threads() + maxStandIns ? queue.poll() : null;
                if (next == null) idle.push(this);
                else takenTurns++;
            }
        }

        private boolean retires() {
            synchronized (Lane.this) {
                if (!closed || !idle.remove(this)) return false;
                startedThreads--;
                return true;
            }
        }
    }

    private final class Job<T> implements Pulse {
        private final CompletableFuture<T> result = new CompletableFuture<>();
        private final long queuedNanos = System.nanoTime();
        private final MemoryClaim memory = budget.open();
        private final AtomicLong briefBytes = new AtomicLong();
        private final Work<T> work;
        private final Runnable cleanup;
        private long startedNanos;
        private volatile boolean replaced;

        Job(Work<T> work, Runnable cleanup) {
            this.work = work;
            this.cleanup = cleanup;
        }

        void run() {
            startedNanos = System.nanoTime();
            try {
                result.complete(measured());
            } catch (IOException | RuntimeException | Error e) {
                result.completeExceptionally(e);
            }
            try {
                cleanup.run();
            } catch (RuntimeException | Error e) {
                LOG.error("cleaning up after a search failed", e);
            }
        }

        /**
         * The meter hears first, or a client's next search could find this one still counted. So does the budget, or a gatherer on this
         * node would take this claim for another request's, and tell a search that can never fit to come again.
         */
        private T measured() throws IOException {
            try (memory) {
                beat();
                return work.run(this);
            } finally {
                meter.onEnded(System.nanoTime() - startedNanos);
            }
        }

        @Override
        public void hold(long bytes) {
            memory.addOrGiveWay(bytes, WAIT_FOR_A_REFUSED_JOB);
        }

        @Override
        public Helpers helpers() {
            return helpers;
        }

        @Override
        public void holdBriefly(long bytes) {
            long before = briefBytes.getAndAccumulate(bytes, Math::max);
            if (bytes > before) hold(bytes - before);
        }

        @Override
        public void beat() {
            if (result.isDone()) throw new CancellationException();
            if (replaced || System.nanoTime() - startedNanos <= LONG_JOB_NANOS) return;
            synchronized (Lane.this) {
                // Its helpers beat too.
                if (replaced) return;
                replaced = true;
                takenTurns--;
            }
            dispatch();
        }
    }
}
