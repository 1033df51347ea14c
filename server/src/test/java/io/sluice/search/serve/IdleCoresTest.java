package io.sluice.search.serve;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryBudget;
import io.sluice.search.count.Helpers;
import io.sluice.search.lucene.Pulse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class IdleCoresTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private static boolean endlessStep() {
        LockSupport.parkNanos(1_000_000);
        return true;
    }

    private static Helpers helpersOf(Lanes lanes) {
        Helpers helpers = lanes.cheap().submit(Pulse::helpers, () -> {}).join();
        eventually(() -> assertThat(lanes.cheap().running()).isZero());
        return helpers;
    }

    @Test
    void helpersLeaveAQuarterOfTheCoresAndMakeWayForACostlySearch() {
        try (Lanes lanes = Lanes.forProcessors(4, MemoryBudget.UNLIMITED)) {
            Helpers helpers = helpersOf(lanes);
            CompletableFuture<Void> over = new CompletableFuture<>();
            // Between two steps a helper leaves for anything that is queued, even the next helper.
            CompletableFuture<Boolean> allLent = new CompletableFuture<>();
            for (int i = 0; i < 3; i++) {
                CompletableFuture<Void> began = new CompletableFuture<>();
                BooleanSupplier step = () -> {
                    began.complete(null);
                    return allLent.join() && endlessStep() && !over.isDone();
                };
                assertThat(helpers.lend(step)).isTrue();
                assertThat(began).succeedsWithin(PATIENCE);
            }
            boolean lentAFourth = helpers.lend(() -> false);
            allLent.complete(true);
            assertThat(lentAFourth).isFalse();
            assertThat(lanes.costly().submit(_ -> "done", () -> {})).succeedsWithin(PATIENCE);
            over.complete(null);
        }
    }

    @Test
    void aHelperGoesOnWhileNothingElseWaits() {
        try (Lanes lanes = Lanes.forProcessors(4, MemoryBudget.UNLIMITED)) {
            AtomicInteger stepsLeft = new AtomicInteger(100);
            assertThat(helpersOf(lanes).lend(() -> stepsLeft.decrementAndGet() > 0))
                    .isTrue();
            eventually(() -> assertThat(stepsLeft).hasValue(0));
        }
    }

    @Test
    void helpersMakeWayForRoutedSearches() {
        try (Lanes lanes = Lanes.forProcessors(4, MemoryBudget.UNLIMITED)) {
            Helpers helpers = helpersOf(lanes);
            assertThat(helpers.lend(IdleCoresTest::endlessStep)).isTrue();
            CompletableFuture<Object> over = new CompletableFuture<>();
            for (int i = 0; i < 3; i++) lanes.cheap().submit(_ -> over.join(), () -> {});
            eventually(() -> assertThat(lanes.costly().running()).isZero());
            assertThat(helpers.lend(() -> false)).isFalse();
            over.complete("done");
        }
    }
}
