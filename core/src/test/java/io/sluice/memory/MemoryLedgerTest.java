package io.sluice.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.error.SluiceException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryLedgerTest {
    private static final long MB = 1 << 20;

    private final MemoryLedger ledger = new MemoryLedger(1024 * MB, Runnable::run);
    private final Account segments = ledger.account("index.segments");

    @Test
    void aRequestWithinItsOwnLimitIsRefusedWhenOtherAccountsFillTheHeap() {
        segments.force(500 * MB);
        ledger.account("catalog").force(200 * MB);
        MemoryClaim claim = ledger.requests().open();
        assertThatThrownBy(() -> claim.add(100 * MB))
                .isInstanceOfSatisfying(
                        SluiceException.class, e -> assertThat(e.status()).isEqualTo(429))
                .hasMessageContaining("index.segments 500 MB, catalog 200 MB");
        assertThat(ledger.total().refusals()).isEqualTo(1);

        segments.release(100 * MB);
        claim.add(100 * MB);
    }

    @Test
    void bodiesThatArriveLeaveRoomToWorkUnderWayHoweverLittleThereIs() {
        segments.force(704 * MB);
        MemoryClaim arriving = ledger.requests().openForArrival();
        while (arriving.tryAdd(MB)) assertThat(arriving.bytes()).isLessThanOrEqualTo(36 * MB);
        assertThat(ledger.requests().open().tryAdd(20 * MB)).isTrue();
        assertThat(ledger.requests().open().tryAdd(MB)).isFalse();
        assertThat(ledger.requests().openForArrival().tryAdd(1024)).isTrue();
    }

    @Test
    void aNodeThatIsOverFullStillTakesASmallRequest() {
        segments.force(1000 * MB);
        assertThat(ledger.requests().openForArrival().tryAdd(100_000)).isTrue();
        assertThat(ledger.requests().open().tryAdd(20 * MB)).isFalse();
    }

    @Test
    void whatIsRefusableLeavesRoomToOpenAShard() {
        Account greedy = ledger.account("greedy");
        while (greedy.tryTake(MB)) assertThat(greedy.usedBytes()).isLessThanOrEqualTo(768 * MB);
        assertThatThrownBy(() -> greedy.take(MB)).hasMessageContaining("out of memory for greedy");
        assertThat(segments.vitalRoomBytes()).isEqualTo(128 * MB);
    }

    @Test
    void aShardWaitsForTheRoomOfRequestsUnderWayButForNoOther() {
        segments.force(400 * MB);
        FutureTask<Boolean> opens = new FutureTask<>(() -> segments.awaitVitalRoom(800 * MB, Duration.ofDays(1)));
        try (MemoryClaim claim = ledger.requests().open()) {
            claim.add(300 * MB);
            segments.force(400 * MB);
            assertThat(segments.awaitVitalRoom(800 * MB, Duration.ofMillis(20))).isFalse();
            Thread opener = Thread.ofPlatform().daemon().start(opens);
            while (opener.isAlive() && opener.getState() != Thread.State.TIMED_WAITING) Thread.onSpinWait();
            assertThat(opens).isNotDone();
        }
        assertThat(ledger.requests().open().tryAdd(20 * MB)).isFalse();
        assertThat(opens).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(true);

        ledger.account("catalog").force(100 * MB);
        assertThat(segments.awaitVitalRoom(800 * MB, Duration.ofDays(1))).isFalse();
    }

    @Test
    void aCacheTakesMostOfAnIdleHeapGivesWayToAccountsAndGrowsBack() {
        HeapCache<Integer, Long> columns = cache("columns");
        fill(columns, 8 * MB, 200);
        assertThat(columns.usedBytes()).isBetween(600 * MB, 640 * MB);

        try (MemoryClaim claim = ledger.requests().open()) {
            claim.add(300 * MB);
            assertThat(columns.usedBytes()).isBetween(300 * MB, 340 * MB);
            segments.take(400 * MB);
            assertThat(columns.usedBytes()).isZero();
            assertThat(ledger.total().refusals()).isZero();
        }
        segments.release(400 * MB);
        columns.put(-1, 500 * MB);
        assertThat(columns.getIfPresent(-1)).isNotNull();
    }

    @Test
    void theLargestCacheGivesWayFirstAndTwoThatWantAllGetHalfEach() {
        HeapCache<Integer, Long> results = ledger.cache("results", 16 * MB, (_, bytes) -> bytes);
        HeapCache<Integer, Long> columns = cache("columns");
        HeapCache<Integer, Long> rows = cache("rows");
        fill(results, MB, 100);
        fill(columns, MB, 2000);
        fill(rows, MB, 2000);
        assertThat(List.of(columns.usedBytes(), rows.usedBytes()))
                .allSatisfy(bytes -> assertThat(bytes).isBetween(295 * MB, 330 * MB));
        segments.force(540 * MB);
        assertThat(results.usedBytes()).isEqualTo(16 * MB);
        assertThat(ledger.total().usedBytes()).isLessThanOrEqualTo(640 * MB);
    }

    @Test
    void aValueCountsWhileItIsBuiltAndIsNotBuiltWithoutRoom() {
        HeapCache<Integer, Long> columns = cache("columns");
        fill(columns, 8 * MB, 200);
        try (HeapCache.Room _ = columns.roomToBuild(200 * MB)) {
            assertThat(columns.usedBytes()).isBetween(400 * MB, 440 * MB);
        }
        assertThat(ledger.total().usedBytes()).isEqualTo(columns.usedBytes());
        segments.force(600 * MB);
        assertThat(columns.roomToBuild(50 * MB)).isNull();
    }

    @Test
    void accountsThatRaceNeverHoldMoreThanTheRootAllows() {
        HeapCache<Integer, Long> columns = cache("columns");
        AtomicLong granted = new AtomicLong();
        IntStream.range(0, 4).parallel().forEach(thread -> {
            Account own = ledger.account("own" + thread % 3);
            Random random = new Random(thread);
            for (int round = 0; round < 5_000; round++) {
                long bytes = random.nextLong(100 * MB, 500 * MB);
                columns.put(random.nextInt(100), random.nextLong(20 * MB));
                if (!own.tryTake(bytes)) continue;
                assertThat(granted.addAndGet(bytes)).isLessThanOrEqualTo(768 * MB);
                granted.addAndGet(-bytes);
                own.release(bytes);
            }
        });
        assertThat(ledger.total().usedBytes()).isEqualTo(columns.usedBytes());
    }

    private HeapCache<Integer, Long> cache(String name) {
        return ledger.cache(name, (_, bytes) -> bytes);
    }

    private static void fill(HeapCache<Integer, Long> cache, long bytesEach, int count) {
        for (int key = 0; key < count; key++) cache.put(key, bytesEach);
    }
}
