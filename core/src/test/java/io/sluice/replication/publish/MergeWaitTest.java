package io.sluice.replication.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.replication.message.MergeReport;
import io.sluice.replication.message.MergeReport.State;
import io.sluice.replication.publish.MergeWait.Verdict;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class MergeWaitTest {
    private static final long HOUR = 3_600_000;
    private static final MergeReport READY = new MergeReport("k", State.READY, 0);
    private static final MergeReport BAD = new MergeReport("k", State.BAD, 0);

    private final MergeWait wait = new MergeWait();

    @Test
    void aMergeThatNoReplicaHasCheckedWaitsForEver() {
        for (long now = 0; now < 24 * HOUR; now += HOUR)
            assertThat(wait.judge(Map.of("a", fetching(0), "b", fetching(0)), now))
                    .isEqualTo(Verdict.WAIT);
        assertThat(wait.judge(Map.of("a", READY, "b", READY), 24 * HOUR)).isEqualTo(Verdict.ADMIT);
    }

    @Test
    void aSlowReplicaIsWaitedForUntilItIsStuck() {
        for (long now = 0; now <= 3 * HOUR; now += 30_000)
            assertThat(wait.judge(Map.of("a", READY, "b", fetching(now)), now)).isEqualTo(Verdict.WAIT);
        Map<String, MergeReport> stuck = Map.of("a", READY, "b", fetching(3 * HOUR));
        assertThat(wait.judge(stuck, 3 * HOUR + MergeWait.STUCK_MILLIS - 1)).isEqualTo(Verdict.WAIT);
        assertThat(wait.judge(stuck, 3 * HOUR + MergeWait.STUCK_MILLIS)).isEqualTo(Verdict.ADMIT);
    }

    @Test
    void aDamagedObjectIsStoredAgainUnlessAnotherReplicaFoundItSound() {
        assertThat(wait.judge(Map.of("a", BAD, "b", fetching(1)), 0)).isEqualTo(Verdict.STORE_AGAIN);
        assertThat(wait.judge(Map.of("a", BAD, "b", READY), 0)).isEqualTo(Verdict.WAIT);
        assertThat(wait.judge(Map.of("a", BAD, "b", READY), MergeWait.STUCK_MILLIS))
                .isEqualTo(Verdict.ADMIT);
    }

    @Test
    void aShardWithoutReplicasDoesNotWait() {
        assertThat(wait.judge(Map.of(), 0)).isEqualTo(Verdict.ADMIT);
    }

    private static MergeReport fetching(long progress) {
        return new MergeReport("k", State.FETCHING, progress);
    }
}
