package io.sluice.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

final class HelperPoolTest {
    @Test
    void aCallerWhoseHelpersAreAllBusyDoesTheWorkItself() throws IOException {
        CompletableFuture<Void> gate = new CompletableFuture<>();
        try (HelperPool pool = new HelperPool(
                task -> Thread.ofPlatform().daemon().unstarted(() -> {
                    gate.join();
                    task.run();
                }),
                3)) {
            List<Integer> done = new ArrayList<>();
            pool.forEach(5, 4, done::add);
            assertThat(done).containsExactly(0, 1, 2, 3, 4);
            gate.complete(null);
        }
    }

    @Test
    void aFailureIsThrownOnlyOnceNoPieceIsRunning() {
        CompletableFuture<Void> bothBegun = new CompletableFuture<>();
        AtomicBoolean slowOneEnded = new AtomicBoolean();
        try (HelperPool pool = new HelperPool(Scheduler.system().threads("helper"), 2)) {
            assertThatThrownBy(() -> pool.forEach(2, 2, piece -> {
                        if (piece == 0) {
                            bothBegun.join();
                            throw new IOException("full");
                        }
                        bothBegun.complete(null);
                        LockSupport.parkNanos(50_000_000);
                        slowOneEnded.set(true);
                    }))
                    .hasMessage("full");
            assertThat(slowOneEnded).isTrue();
        }
    }
}
