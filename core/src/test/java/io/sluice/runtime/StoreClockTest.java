package io.sluice.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

final class StoreClockTest {
    private long now = 5_000;
    private long storeAhead = 1_800_000_000_000L;

    private final StoreClock store = new StoreClock(new Clock() {
        @Override
        public long millis() {
            return now;
        }

        @Override
        public long wallMillis() {
            return 0;
        }
    });

    private void request(long thereMillis, long backMillis) {
        now += thereMillis;
        long date = (now + storeAhead) / 1_000 * 1_000;
        now += backMillis;
        store.onReply(date, thereMillis + backMillis);
    }

    @Test
    void slowRepliesPausesOutagesAndDriftAreNoFreeze() {
        Random random = new Random(1);
        for (int i = 0; i < 10_000; i++) {
            now += random.nextInt(50) == 0 ? 3_600_000 : 1_000;
            storeAhead += random.nextInt(3);
            request(random.nextInt(10) == 0 ? 6_000 : 10, i == 0 || random.nextInt(10) == 0 ? 40_000 : 10);
        }
        assertThat(store.frozenMillis()).isZero();
        assertThat(store.hasJustThawed()).isFalse();
    }

    @Test
    void aFreezeCountsOnceThoughAnOlderReplyComesAfterIt() {
        request(10, 10);
        long oldDate = now + storeAhead;
        storeAhead += 60_000;
        assertThat(store.isOvertakenBy(now + storeAhead)).isTrue();
        request(10, 10);
        store.onReply(oldDate, 30);
        request(10, 10);

        assertThat(store.frozenMillis()).isBetween(59_000L, 61_000L);
        assertThat(store.isOvertakenBy(now + storeAhead)).isFalse();
        now += 120_000;
        assertThat(store.hasJustThawed()).isTrue();
        now += 20_000;
        assertThat(store.hasJustThawed()).isFalse();
    }

    @Test
    void oneDateFarAheadHidesNoLaterFreeze() {
        request(10, 10);
        store.onReply(now + storeAhead + 86_400_000, 20);
        for (int i = 0; i < 5; i++) request(500, 500);
        long before = store.frozenMillis();
        now += 10_000;
        storeAhead += 60_000;
        request(10, 10);
        assertThat(store.frozenMillis() - before).isBetween(59_000L, 62_000L);
    }

    @Test
    void aStoreWhoseMachinesDisagreeLooksLikeOneFreezeAtMost() {
        for (int i = 0; i < 10_000; i++) {
            storeAhead += i % 2 == 0 ? -40_000 : 40_000;
            request(500, 500);
        }
        assertThat(store.frozenMillis()).isBetween(39_000L, 41_000L);
    }
}
