package io.sluice.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.memory.MemoryClaim;
import io.sluice.memory.MemoryLedger;
import io.sluice.sim.SimFibers;
import io.sluice.sim.World;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class CopyRoomTest {
    private static final long HEAP = 512 << 20;

    private final World world = new World(1);
    private final SimFibers fibers = new SimFibers(world);
    private final MemoryLedger ledger = new MemoryLedger(HEAP);

    /** It completes with what all copies held beside it. Each user has a room of its own, as on a node. */
    private CompletableFuture<Long> copy(long bytes) {
        return fibers.supply(() -> {
            try (MemoryClaim _ = new CopyRoom(fibers, ledger.requests()).take(bytes, 60_000)) {
                fibers.sleep(1_000);
                return ledger.balance("copies").usedBytes();
            }
        });
    }

    @Test
    void largeCopiesTakeTurns() {
        List<CompletableFuture<Long>> copies =
                Stream.generate(() -> copy(HEAP / 2)).limit(30).toList();
        world.runFor(100_000);
        assertThat(copies).allSatisfy(copy -> assertThat(copy).isCompletedWithValue(HEAP / 2));
    }

    @Test
    void oneThatFindsNoRoomIsRefused() {
        ledger.account("index.segments").force(HEAP / 2);
        CompletableFuture<Long> copy = copy(HEAP / 2);
        world.runFor(100_000);
        assertThat(copy.exceptionNow()).hasMessageContaining("no room for the 256 MB");
    }
}
