package io.sluice.job.rebuild;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.write.rebuild.Switch;
import org.junit.jupiter.api.Test;

final class ResizeHoldTest {
    private final ResizeHold hold = new ResizeHold();

    @Test
    void aTargetThatNeverCatchesUpWithWritesIsGivenUpOnlyAfterTheLongestHolds() {
        long copied = 0;
        while (!hold.maxWait().equals(Switch.LONGEST_WAIT)) hold.onTooSlow(++copied);
        for (int i = 0; i < ResizeHold.MOST_LONG_TRIES; i++) {
            assertThat(hold.isHopeless()).isFalse();
            hold.onTooSlow(++copied);
        }
        assertThat(hold.isHopeless()).isTrue();
    }

    @Test
    void anOutageIsWaitedOut() {
        for (int i = 0; i < 1_000; i++) hold.onTooSlow(5);
        assertThat(hold.isHopeless()).isFalse();
    }
}
