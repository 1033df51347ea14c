package io.sluice.memory;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OffHeapMemoryTest {
    private static final long MB = 1 << 20;

    private record Sized(long heapBytes, long offHeapBytes) implements OffHeapCache.Value {}

    private record Held(Block block, long heapBytes, long offHeapBytes) implements OffHeapCache.Value {}

    private final MemoryLedger ledger = new MemoryLedger(64 * MB, 32 * MB, Runnable::run);
    private final OffHeapMemory memory = ledger.offHeap();

    @Test
    void aBlockIsCheckedAsAnArrayIs() {
        Block block = memory.allocate(64);
        block.setLong(56, 7);
        assertThat(block.getLong(56)).isEqualTo(7);
        assertThatThrownBy(() -> block.getLong(57)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> block.getChar(-1)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> block.write(0, new long[9], 9)).isInstanceOf(IndexOutOfBoundsException.class);
    }

    @Test
    void aRefusalFreesTheUnreachableBlocksAndNoOther() {
        Block kept = memory.allocate(1_000);
        kept.setLong(0, 42);
        List<Block> others = new ArrayList<>();
        while (tryAdding(others)) others.getLast().setLong(0, -1);
        assertThat(others).hasSize(31);
        others.subList(0, 20).clear();
        for (int i = 0; i < 20; i++) {
            eventually(() -> assertThat(tryAdding(others)).isTrue());
            assertThat(others.getLast().getLong(0)).isZero();
        }
        assertThat(kept.getLong(0)).isEqualTo(42);
    }

    private boolean tryAdding(List<Block> blocks) {
        try {
            return blocks.add(memory.allocate(MB));
        } catch (OffHeapMemory.Full _) {
            return false;
        }
    }

    @Test
    void whatACacheDropsGoesBackToTheSystem() {
        OffHeapCache<Integer, Held> cache = ledger.offHeapCache("some", 64 * MB, (_, _) -> {});
        for (int i = 0; i < 20; i++) cache.put(i, new Held(memory.allocate(MB), 100, MB));
        assertThat(ledger.balance("off_heap.some").usedBytes()).isEqualTo(20 * MB);
        for (int i = 0; i < 20; i++) cache.remove(i);
        assertThat(ledger.balance("off_heap.some").usedBytes()).isZero();
        eventually(
                () -> assertThat(ledger.balance("off_heap.slack").usedBytes()).isLessThanOrEqualTo(6 * MB));
    }

    @ParameterizedTest
    @CsvSource({"1000, 100000, off_heap.some, 24", "100000, 1000, caches.some, 40", "50000, 50000, off_heap.some, 24"})
    void aCacheFillsTheScarcerMemory(long inHeap, long offHeap, String scarcer, long megabytes) {
        OffHeapCache<Integer, Sized> cache = ledger.offHeapCache("some", 64 * MB, (_, _) -> {});
        for (int i = 0; i < 3_000; i++) cache.put(i, new Sized(inHeap, offHeap));
        assertThat(ledger.balance(scarcer).usedBytes()).isBetween(megabytes * MB * 9 / 10, megabytes * MB);
        ledger.account("other").take(39 * MB);
        assertThat(ledger.balance("caches.some").usedBytes()).isLessThanOrEqualTo(MB);
    }

    @Test
    void cachesMakeRoomForALargeValue() {
        OffHeapCache<Integer, Held> cache = ledger.offHeapCache("some", 64 * MB, (_, _) -> {});
        for (int i = 0; i < 11; i++) cache.put(i, new Held(memory.allocate(2 * MB), 100, 2 * MB));
        try (HeapCache.Room _ = memory.roomToBuild(16 * MB)) {
            assertThat(ledger.balance("off_heap.some").usedBytes()).isLessThanOrEqualTo(8 * MB);
            eventually(() ->
                    assertThat(ledger.balance("off_heap.slack").usedBytes()).isZero());
            assertThat(memory.allocate(16 * MB).bytes()).isEqualTo(16 * MB);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "24576, 131072, 35157, 24576",
        "1024, 131072, 2048, 1024",
        "8192, 16384, 2389, 2389",
        "1536, 2048, 128, 0"
    })
    void theLimitsLeaveRoomOnTheMachine(long heap, long machine, long blocks, long copies) {
        MachineMemory shares = new MachineMemory(heap * MB, machine * MB);
        assertThat(shares.forBlocks() / MB).isEqualTo(blocks);
        assertThat(shares.forCheckedCopies() / MB).isEqualTo(copies);
    }
}
