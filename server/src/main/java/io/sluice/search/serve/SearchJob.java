package io.sluice.search.serve;

import io.sluice.error.SluiceException;
import io.sluice.load.QueuedJob;
import io.sluice.load.SearchJobKind;
import io.sluice.memory.MemoryClaim;
import io.sluice.query.limit.RequestWork;
import io.sluice.runtime.Trace;
import io.sluice.search.count.IdleThreads;
import io.sluice.search.lucene.CancellationCheck;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One piece of work on the {@link SearchThreads}. It is paused, evicted or cancelled at its next beat. */
final class SearchJob<T> extends QueuedJob {
    private static final Logger LOG = LoggerFactory.getLogger(SearchJob.class);
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    /** It usually ends within milliseconds, but its helpers may have chores to finish. */
    private static final Duration WAIT_FOR_A_REFUSED_JOB = Duration.ofMillis(500);

    /** All threads share the budget, and most searches hold less than this in dozens of pieces. A job's stack is far larger. */
    private static final long CLAIMED_AT_ONCE_BYTES = 32 << 10;

    private enum Signal {
        GO,
        PAUSE,
        LEAVE
    }

    final CompletableFuture<T> result = new CompletableFuture<>();

    private final SearchThreads threads;
    private final Errand errand;
    private final SearchThreads.Work<T> work;
    private final Runnable cleanup;
    private final long createdNanos = Trace.isOn() ? System.nanoTime() : 0;
    private volatile Signal signal = Signal.GO;
    private volatile @Nullable Thread thread;
    /** Negative until its thread has begun. */
    private volatile long startCpuNanos = -1;

    SearchJob(SearchThreads threads, SearchJobKind kind, Errand errand, SearchThreads.Work<T> work, Runnable cleanup) {
        super(kind, errand.caller());
        this.errand = errand;
        this.threads = threads;
        this.work = work;
        this.cleanup = cleanup;
        var _ = result.whenComplete((_, failure) -> {
            if (failure != null) onUnwanted();
        });
    }

    private void onUnwanted() {
        if (threads.queue().withdraw(this)) cleanUp();
        else LockSupport.unpark(thread);
    }

    @Override
    protected void onTurn() {
        signal = Signal.GO;
        Thread own = thread;
        if (own == null) thread = threads.start(this::run);
        else threads.wake(own);
    }

    @Override
    protected void onPause() {
        signal = Signal.PAUSE;
    }

    @Override
    protected void onEvicted() {
        signal = Signal.LEAVE;
        threads.wake(Objects.requireNonNull(thread));
    }

    @Override
    protected void onRefused(String reason) {
        threads.afterUnlocking(() -> {
            cleanUp();
            result.completeExceptionally(SluiceException.rejected(reason));
        });
    }

    @Override
    protected long cpuNanos() {
        long start = startCpuNanos;
        return start < 0
                ? 0
                : THREADS.getThreadCpuTime(Objects.requireNonNull(thread).threadId()) - start;
    }

    @Override
    protected long patienceNanos() {
        return errand.timeLeftNanos();
    }

    @Override
    protected long seniority() {
        return errand.seniority();
    }

    @Override
    protected int shape() {
        return errand.shape();
    }

    @Override
    protected boolean wasCutShort() {
        return result.isCompletedExceptionally();
    }

    /** What follows from the result, such as writing a large answer, is still part of the job's turn. */
    private Runnable run() {
        startCpuNanos = THREADS.getCurrentThreadCpuTime();
        long beganNanos = createdNanos == 0 ? 0 : System.nanoTime();
        Try attempt = new Try();
        try {
            result.complete(attempt.run());
        } catch (IOException | RuntimeException | Error e) {
            if (attempt.evicted) return this::startOver;
            result.completeExceptionally(e);
        }
        cleanUp();
        if (createdNanos != 0) trace(beganNanos);
        return () -> threads.queue().end(this);
    }

    private void trace(long beganNanos) {
        Trace.SEARCH_QUEUE.tookNanos(beganNanos - createdNanos);
        Trace.SEARCH_RUN.tookNanos(System.nanoTime() - beganNanos);
        Trace.SEARCH_CPU.tookNanos(THREADS.getCurrentThreadCpuTime() - startCpuNanos);
    }

    private void startOver() {
        thread = null;
        startCpuNanos = -1;
        threads.queue().startOver(this);
        // It may have been cancelled while it was in no queue.
        if (result.isDone()) threads.afterUnlocking(this::onUnwanted);
    }

    private void cleanUp() {
        try {
            cleanup.run();
        } catch (RuntimeException | Error e) {
            LOG.error("cleaning up after a search failed", e);
        }
    }

    private final class Try implements CancellationCheck {
        private final Thread owner = Thread.currentThread();
        private final MemoryClaim memory = threads.budget.open();
        private final AtomicLong briefBytes = new AtomicLong();
        private final AtomicLong heldBytes = new AtomicLong();
        private final AtomicLong unclaimedBytes = new AtomicLong();
        private boolean evicted;

        /**
         * The budget hears first, or a gatherer on this node would take this claim for another request's, and tell a search that can
         * never fit to come again.
         */
        T run() throws IOException {
            try (memory) {
                if (result.isDone()) throw new CancellationException();
                T found = RequestWork.reportingTo(this::checkAndHold, () -> work.run(this));
                if (evicted) throw new CancellationException();
                return found;
            } finally {
                threads.heldBytes.addAndGet(-heldBytes.get());
            }
        }

        @Override
        public void check() {
            if (signal != Signal.GO) obey();
            if (result.isDone()) throw new CancellationException();
        }

        /** Its helpers beat too, and leave by themselves. */
        private void obey() {
            if (!owner.equals(Thread.currentThread())) return;
            while (signal == Signal.PAUSE && !result.isDone()) LockSupport.park();
            if (signal != Signal.LEAVE) return;
            evicted = true;
            throw new CancellationException();
        }

        @Override
        public void hold(long more) {
            if (more == 0 || unclaimedBytes.addAndGet(more) < CLAIMED_AT_ONCE_BYTES) return;
            long bytes = unclaimedBytes.getAndSet(0);
            memory.addOrGiveWay(bytes, WAIT_FOR_A_REFUSED_JOB);
            heldBytes.addAndGet(bytes);
            threads.heldBytes.addAndGet(bytes);
        }

        @Override
        public void holdBriefly(long bytes) {
            long before = briefBytes.getAndAccumulate(bytes, Math::max);
            if (bytes > before) hold(bytes - before);
        }

        @Override
        public IdleThreads idleThreads() {
            return threads::lend;
        }
    }
}
