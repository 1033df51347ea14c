package io.sluice.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DutiesTest {
    private final Duties duties = new Duties();

    @Test
    void onlyANewWriterTurnsSearchesAwayWhileItTakesOver() {
        assertThat(duties.duty(false, 0)).isEqualTo(Duty.NONE);
        duties.onPrimaries(true, true, 0, 0);
        duties.onPrimaries(true, false, 0, 500);
        assertThat(duties.duty(true, 1_000)).isEqualTo(Duty.TAKING_OFFICE);
        duties.onPrimaries(true, true, 0, 3_000);
        assertThat(duties.duty(false, 3_000)).isEqualTo(Duty.NONE);
    }

    @Test
    void aWriterStandsInWithAllItsProcessorsOnlyWhileItsWritesKeepUp() {
        duties.onPrimaries(true, false, 100, 0);
        assertThat(duties.duty(true, 0)).isEqualTo(Duty.NONE);
        duties.onPrimaries(true, false, 800, 1_000);
        duties.onPrimaries(true, false, 0, 2_000);
        assertThat(duties.duty(true, 2_000)).isEqualTo(Duty.BEHIND_WITH_WRITES);
        assertThat(duties.duty(true, 3_000)).isEqualTo(Duty.NONE);
    }

    @Test
    void theWritersOfASpreadFeedPassSearchesOnUnlessReplicasAreMissing() {
        duties.onSpread(true);
        assertThat(duties.duty(false, 0)).isEqualTo(Duty.NONE);
        duties.onPrimaries(true, false, 0, 0);
        assertThat(duties.duty(false, 0)).isEqualTo(Duty.FEEDING);
        assertThat(duties.duty(true, 0)).isEqualTo(Duty.NONE);
        duties.onSpread(false);
        assertThat(duties.duty(false, 0)).isEqualTo(Duty.NONE);
    }

    @Test
    void aWriterWithAllItsReplicasLimitsSearchesSooner() {
        duties.onPrimaries(true, false, 200, 0);
        assertThat(duties.duty(true, 0)).isEqualTo(Duty.NONE);
        assertThat(duties.duty(false, 0)).isEqualTo(Duty.BEHIND_WITH_WRITES);
        assertThat(duties.duty(false, 2_000)).isEqualTo(Duty.NONE);
    }
}
