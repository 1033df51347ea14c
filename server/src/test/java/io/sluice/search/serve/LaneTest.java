package io.sluice.search.serve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.error.SluiceException;
import io.sluice.memory.MemoryBudget;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LaneTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final CountDownLatch cleanedUp = new CountDownLatch(1);

    private CompletableFuture<Object> runForEver(Lane lane) {
        return lane.submit(
                pulse -> {
                    while (true) {
                        pulse.beat();
                        LockSupport.parkNanos(1_000_000);
                    }
                },
                cleanedUp::countDown);
    }

    @Test
    void aLongJobHoldsUpNoOtherAndStopsWhenCancelled() throws InterruptedException {
        try (Lane lane = new Lane("test", 1, 1, 0, Duration.ofMillis(25), MemoryBudget.UNLIMITED)) {
            CompletableFuture<Object> endless = runForEver(lane);
            assertThat(lane.submit(_ -> "done", () -> {})).succeedsWithin(PATIENCE);
            endless.cancel(false);
            assertThat(cleanedUp.await(30, TimeUnit.SECONDS)).isTrue();
        }
    }

    /** Or a gatherer on its node takes that memory for another request's, and refuses with a 429 what can never fit. */
    @Test
    void aJobHoldsNoMemoryByTheTimeThatItsResultIsSeen() {
        MemoryBudget budget = new MemoryBudget(1 << 20);
        try (Lane lane = new Lane("test", 1, 1, 0, Duration.ofMillis(25), budget)) {
            CompletableFuture<Void> watched = new CompletableFuture<>();
            CompletableFuture<Long> used = lane.submit(
                            pulse -> {
                                pulse.hold(1_000);
                                watched.join();
                                return "done";
                            },
                            () -> {})
                    .thenApply(_ -> budget.usedBytes());
            watched.complete(null);
            assertThat(used).succeedsWithin(PATIENCE).isEqualTo(0L);
        }
    }

    @Test
    void aShortQueueIsNotRefusedHoweverLongItStands() throws InterruptedException {
        try (Lane lane = new Lane("test", 1, 0, 3, Duration.ofMillis(1), MemoryBudget.UNLIMITED)) {
            CompletableFuture<Object> endless = runForEver(lane);
            CompletableFuture<String> first = lane.submit(_ -> "done", () -> {});
            Thread.sleep(1_100);
            CompletableFuture<String> second = lane.submit(_ -> "done", () -> {});
            CompletableFuture<String> third = lane.submit(_ -> "done", () -> {});
            assertThat(lane.admits()).isFalse();
            endless.cancel(false);
            assertThat(CompletableFuture.allOf(first, second, third)).succeedsWithin(PATIENCE);
        }
    }

    @Test
    void aFullQueueRefusesAtOnceAndCleansUp() {
        try (Lane lane = new Lane("test", 1, 0, 0, Duration.ofHours(1), MemoryBudget.UNLIMITED)) {
            CompletableFuture<Object> endless = runForEver(lane);
            AtomicInteger cleanups = new AtomicInteger();
            List<CompletableFuture<String>> jobs = Stream.generate(
                            () -> lane.submit(_ -> "done", cleanups::incrementAndGet))
                    .limit(5_000)
                    .toList();
            assertThatThrownBy(jobs.getLast()::join)
                    .cause()
                    .isInstanceOfSatisfying(
                            SluiceException.class, e -> assertThat(e.status()).isEqualTo(429));
            assertThat(cleanups).hasValue(5_000 - lane.queued());
            endless.cancel(false);
            assertThat(jobs.getFirst()).succeedsWithin(PATIENCE);
        }
    }
}
