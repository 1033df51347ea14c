package io.sluice.job.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.job.JobRecord.Wishes;
import io.sluice.write.message.FeedState;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DiskGuardTest {
    private static final long DOCUMENTS = 1_000_000;
    private static final long DOCUMENT_BYTES = 1_000;
    private static final long FULL_SPEED = 50_000;
    private static final long KEPT_BYTES = 80_000_000;
    private static final List<FeedState> FEEDS = List.of(new FeedState(0, 1, DOCUMENTS - 1, false, List.of()));

    @Test
    void aRebuildWhoseCopiesShowThreeSecondsLateStopsNearItsLimit() {
        long free = 200_000_000;
        Deque<Long> unseen = new ArrayDeque<>(Collections.nCopies(3, free));
        for (int second = 0; second < 60 && unseen.getFirst() >= KEPT_BYTES; second++) {
            double share =
                    DiskGuard.sharePerSecond(unseen.removeFirst(), KEPT_BYTES, (double) DOCUMENTS * DOCUMENT_BYTES);
            double rate = new DiskGuard(null, share).rate(Wishes.UNLIMITED, FEEDS);
            free -= DOCUMENT_BYTES * (rate < 0 ? FULL_SPEED : Math.min(FULL_SPEED, (long) rate));
            unseen.add(free);
        }
        assertThat(free).isBetween(KEPT_BYTES * 9 / 10, KEPT_BYTES);
    }

    @Test
    void theOperatorsRateCountsUnlessTheDisksAllowLess() {
        assertThat(DiskGuard.ROOMY.rate(Wishes.UNLIMITED, FEEDS)).isEqualTo(Wishes.UNLIMITED);
        assertThat(new DiskGuard(null, 0.5).rate(20, FEEDS)).isEqualTo(20);
        assertThat(new DiskGuard("full", 0).rate(20, List.of(FeedState.START))).isZero();
    }
}
