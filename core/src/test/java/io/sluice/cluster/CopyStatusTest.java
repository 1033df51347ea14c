package io.sluice.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import org.junit.jupiter.api.Test;

class CopyStatusTest {
    @Test
    void aCopyThatHearsNothingIsAsFarBehindAsItsProofIsOld() {
        assertThat(status(0, 2_900).worstLagMillis()).isZero();
        assertThat(status(0, 8_000).worstLagMillis()).isEqualTo(8_000);
        assertThat(status(6_000, 8_000).worstLagMillis()).isEqualTo(6_000);
    }

    private static CopyStatus status(long lagMillis, long proofAgeMillis) {
        return new CopyStatus(
                new ShardId("a", 0),
                CheckpointId.NONE,
                CheckpointId.NONE,
                true,
                lagMillis,
                proofAgeMillis,
                0,
                0,
                0,
                0,
                null);
    }
}
