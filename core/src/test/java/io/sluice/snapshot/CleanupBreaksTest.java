package io.sluice.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CleanupBreaksTest {
    private final CleanupBreaks breaks = new CleanupBreaks(100);

    @Test
    void jobsThatAreStuckOneAtATimeCauseNoBreak() {
        for (long start = 0; start < 5 * SnapshotJobs.LONGEST_MILLIS; start += SnapshotJobs.LONGEST_MILLIS + 2) {
            assertThat(breaks.isOn(start, true)).isFalse();
            assertThat(breaks.isOn(start + SnapshotJobs.LONGEST_MILLIS, true)).isFalse();
            assertThat(breaks.isOn(start + SnapshotJobs.LONGEST_MILLIS + 1, false))
                    .isFalse();
        }
    }

    @Test
    void jobsThatKeepOverlappingCauseOneThatOutlastsThem() {
        long late = CleanupBreaks.LONGEST_SPELL_MILLIS + 1;
        assertThat(breaks.isOn(0, true)).isFalse();
        assertThat(breaks.isOn(late, true)).isTrue();
        assertThat(breaks.isOn(2 * late, true)).isTrue();
        assertThat(breaks.isOn(2 * late + 99, false)).isTrue();
        assertThat(breaks.isOn(2 * late + 100, false)).isFalse();
    }
}
