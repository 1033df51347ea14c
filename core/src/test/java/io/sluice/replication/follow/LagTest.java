package io.sluice.replication.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.id.CheckpointId;
import org.junit.jupiter.api.Test;

class LagTest {
    private final Lag lag = new Lag();

    @Test
    void afterASlowLoadItCountsFromTheFirstCheckpointThatIsStillMissing() {
        lag.onHeard(new CheckpointId(1, 1), 0);
        lag.onHeard(new CheckpointId(1, 2), 5_500);
        lag.onHeard(new CheckpointId(1, 3), 5_550);
        assertThat(lag.millis(5_600)).isEqualTo(5_600);
        lag.onApplied(new CheckpointId(1, 1));
        assertThat(lag.millis(5_600)).isEqualTo(100);
        lag.onApplied(new CheckpointId(1, 3));
        assertThat(lag.millis(9_000)).isZero();
    }

    @Test
    void itStaysTrueHoweverManyCheckpointsAreMissed() {
        for (int number = 1; number <= 5_000; number++) lag.onHeard(new CheckpointId(1, number), 1_000L * number);
        assertThat(lag.millis(5_001_000)).isEqualTo(5_000_000);
        lag.onApplied(new CheckpointId(1, 5_000));
        assertThat(lag.millis(5_001_000)).isZero();
    }
}
