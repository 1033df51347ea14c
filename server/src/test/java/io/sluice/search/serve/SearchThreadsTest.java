package io.sluice.search.serve;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.error.SluiceException;
import io.sluice.load.Caller;
import io.sluice.load.SearchJobKind;
import io.sluice.memory.MemoryBudget;
import io.sluice.search.lucene.CancellationCheck;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SearchThreadsTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final AtomicInteger cleanups = new AtomicInteger();

    private <T> CompletableFuture<T> submit(SearchThreads threads, SearchThreads.Work<T> work) {
        return threads.submit(SearchJobKind.ROUTED, Caller.NONE, work, cleanups::incrementAndGet);
    }

    private static boolean step() {
        LockSupport.parkNanos(1_000_000);
        return true;
    }

    private static String beatUntil(CancellationCheck cancellation, CompletableFuture<?> end) {
        while (!end.isDone() && step()) cancellation.check();
        return "done";
    }

    @Test
    void longJobsHoldUpNoOtherAndStopWhenCancelledEvenWhilePaused() {
        try (SearchThreads threads = new SearchThreads(1, MemoryBudget.UNLIMITED)) {
            var endless = Stream.generate(
                            () -> submit(threads, cancellation -> beatUntil(cancellation, new CompletableFuture<>())))
                    .limit(3)
                    .toList();
            assertThat(submit(threads, _ -> "done")).succeedsWithin(PATIENCE);
            endless.forEach(job -> job.cancel(false));
            eventually(() -> assertThat(cleanups).hasValue(4));
        }
    }

    @Test
    void aJobThatNeedsAPausedOnesLockLetsItGoOn() {
        Object lock = new Object();
        CompletableFuture<Void> secondBegan = new CompletableFuture<>();
        CompletableFuture<Void> locked = new CompletableFuture<>();
        try (SearchThreads threads = new SearchThreads(1, MemoryBudget.UNLIMITED)) {
            submit(threads, cancellation -> {
                synchronized (lock) {
                    locked.complete(null);
                    secondBegan.join();
                    cancellation.check();
                    return "done";
                }
            });
            locked.join();
            assertThat(submit(threads, _ -> {
                        secondBegan.complete(null);
                        synchronized (lock) {
                            return "done";
                        }
                    }))
                    .succeedsWithin(PATIENCE);
        }
    }

    @Test
    void anEvictedJobGivesBackItsMemoryAndIsRunAgain() {
        MemoryBudget budget = new MemoryBudget(1 << 20);
        CompletableFuture<Void> end = new CompletableFuture<>();
        AtomicInteger tries = new AtomicInteger();
        try (SearchThreads threads = new SearchThreads(1, budget)) {
            SearchThreads.Work<String> work = cancellation -> {
                cancellation.hold(200_000);
                tries.incrementAndGet();
                return beatUntil(cancellation, end);
            };
            CompletableFuture<String> first = submit(threads, work);
            eventually(() -> assertThat(tries).hasValue(1));
            var jobs = List.of(first, submit(threads, work));
            eventually(() -> assertThat(tries.get() == 2 && budget.usedBytes() == 200_000)
                    .isTrue());
            end.complete(null);
            jobs.forEach(job -> assertThat(job).succeedsWithin(PATIENCE));
            assertThat(tries).hasValue(3);
            eventually(() -> assertThat(cleanups).hasValue(2));
        }
    }

    /** Or a gatherer on its node takes that memory for another request's, and refuses with a 429 what can never fit. */
    @Test
    void aJobHoldsNoMemoryByTheTimeThatItsResultIsSeen() {
        MemoryBudget budget = new MemoryBudget(1 << 20);
        try (SearchThreads threads = new SearchThreads(1, budget)) {
            CompletableFuture<Void> watched = new CompletableFuture<>();
            CompletableFuture<Long> used = submit(threads, cancellation -> {
                        cancellation.hold(1_000);
                        watched.join();
                        return "done";
                    })
                    .thenApply(_ -> budget.usedBytes());
            watched.complete(null);
            assertThat(used).succeedsWithin(PATIENCE).isEqualTo(0L);
        }
    }

    @Test
    void aFullQueueRefusesAtOnceAndACancelledJobLeavesItAtOnce() {
        CompletableFuture<Void> end = new CompletableFuture<>();
        try (SearchThreads threads = new SearchThreads(1, MemoryBudget.UNLIMITED)) {
            List<CompletableFuture<String>> jobs = new ArrayList<>();
            do jobs.add(submit(threads, cancellation -> beatUntil(cancellation, end)));
            while (!jobs.getLast().isDone());
            assertThatThrownBy(jobs.getLast()::join)
                    .cause()
                    .isInstanceOfSatisfying(
                            SluiceException.class, e -> assertThat(e.status()).isEqualTo(429));
            assertThat(cleanups).hasPositiveValue();
            jobs.reversed().forEach(job -> job.cancel(false));
            eventually(() -> assertThat(cleanups).hasValue(jobs.size()));
            assertThat(threads.queue().totals().completed())
                    .as("jobs that had a thread")
                    .isLessThan(jobs.size() / 2);
        }
    }

    @Test
    void helpersLeaveAQuarterOfTheCoresAndMakeWayForSearches() {
        try (SearchThreads threads = new SearchThreads(4, MemoryBudget.UNLIMITED)) {
            for (int i = 0; i < 3; i++)
                assertThat(threads.lend(SearchThreadsTest::step)).isTrue();
            assertThat(threads.lend(() -> false)).isFalse();
            CompletableFuture<Void> end = new CompletableFuture<>();
            for (int i = 0; i < 3; i++) submit(threads, cancellation -> beatUntil(cancellation, end));
            eventually(() -> assertThat(threads.helping()).isZero());
            assertThat(threads.lend(() -> false)).isFalse();
            end.complete(null);
        }
    }

    @Test
    void aHelperGoesOnWhileNothingElseWaits() {
        try (SearchThreads threads = new SearchThreads(4, MemoryBudget.UNLIMITED)) {
            AtomicInteger stepsLeft = new AtomicInteger(100);
            assertThat(threads.lend(() -> stepsLeft.decrementAndGet() > 0)).isTrue();
            eventually(() -> assertThat(stepsLeft).hasValue(0));
        }
    }
}
