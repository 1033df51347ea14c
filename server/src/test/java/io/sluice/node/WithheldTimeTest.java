package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class WithheldTimeTest {
    private long busy;
    private long idle;
    private long steal;
    private long now;
    private final WithheldTime time =
            new WithheldTime(() -> "cpu  %d 0 0 %d 0 0 0 %d 0 0".formatted(busy, idle, steal));

    @Test
    void itFollowsTheLastMinute() {
        assertThat(afterAMinuteOf(200, 180, 20)).isZero();
        assertThat(afterAMinuteOf(120, 40, 240)).isBetween(0.6, 0.67);
        assertThat(afterAMinuteOf(200, 180, 20)).isZero();
    }

    @Test
    void anIdleMachineThatWakesSlowlyLosesNothing() {
        assertThat(afterAMinuteOf(4, 388, 8)).isZero();
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = {"", "cpu 1 2 3 4"})
    void otherSystemsLoseNothing(String line) {
        WithheldTime unknown = new WithheldTime(() -> line);
        assertThat(unknown.share(0) + unknown.share(60_000)).isZero();
    }

    private double afterAMinuteOf(int busyTicks, int idleTicks, int stolenTicks) {
        double share = 0;
        for (int second = 0; second < 60; second++) {
            busy += busyTicks;
            idle += idleTicks;
            steal += stolenTicks;
            now += 1_000;
            share = time.share(now);
        }
        return share;
    }
}
