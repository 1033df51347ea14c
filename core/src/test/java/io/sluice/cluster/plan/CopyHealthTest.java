package io.sluice.cluster.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.id.CheckpointId;
import org.junit.jupiter.api.Test;

class CopyHealthTest {
    @Test
    void aFailedCopyGetsNoNewTimeByClosing() {
        CopyHealth failed = new CopyHealth(7, CheckpointId.NONE, true, 0);
        assertThat(CopyHealth.observe(failed, null, 4_000).isHopeless(false, 5_000))
                .isTrue();
    }
}
