package io.sluice.blob;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PressureTest {
    private final Pressure pressure = new Pressure();

    @Test
    void oneBurstCountsOnceAndIsForgottenAfterASecond() {
        for (int now = 0; now < 100; now++) pressure.onThrottled(now);
        assertThat(pressure.shareFactor(999)).isEqualTo(0.5);
        assertThat(pressure.shareFactor(1_000)).isEqualTo(1);
    }

    @Test
    void largeMergesSlowDownWithEachBurstAndRecoverOverMinutes() {
        assertThat(pressure.largeMergeGapMillis(0)).isZero();
        for (int now = 0; now <= 10_000; now += 2_000) pressure.onThrottled(now);
        assertThat(pressure.shareFactor(12_000)).isEqualTo(1);
        assertThat(pressure.largeMergeGapMillis(12_000)).isBetween(3_000L, 4_000L);
        assertThat(pressure.largeMergeGapMillis(400_000)).isZero();
    }

    @Test
    void backgroundWorkGivesWayBeforeTheLogAndBothRecover() {
        for (int now = 0; now <= 500; now += 250) pressure.onThrottled(now);
        assertThat(pressure.shareFactor(500)).isEqualTo(0.125);
        assertThat(pressure.logStretch(500)).isEqualTo(1);

        for (int now = 750; now <= 600_000; now += 250) pressure.onThrottled(now);
        assertThat(pressure.logStretch(600_000)).isBetween(2.0, 10.0);
        assertThat(pressure.level(615_000)).isZero();
    }
}
