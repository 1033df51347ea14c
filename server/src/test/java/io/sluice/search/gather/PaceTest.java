package io.sluice.search.gather;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
    private static final long MILLI = 1_000_000;

    private static CallPace after(int answers, long tookMillis) {
        CallPace pace = new CallPace(80, 0);
        for (int i = 0; i < answers; i++) pace.answered(tookMillis * MILLI);
        return pace;
    }

    @Test
    void aSearchThatIsSlowEverywhereHasNoLateCall() {
        assertThat(after(39, 5).isLate(60_000 * MILLI)).isFalse();
        assertThat(after(79, 400).isLate(700 * MILLI)).isFalse();
    }

    @Test
    void aCallIsLateOnceItHasTakenMuchLongerThanHalfTheOthers() {
        assertThat(after(40, 5).isLate(15 * MILLI)).isFalse();
        assertThat(after(40, 5).isLate(25 * MILLI)).isTrue();
    }

    @Test
    void aLoneCallGoesByWhatIsUsual() {
        assertThat(new CallPace(1, 30 * MILLI).isLate(60 * MILLI)).isFalse();
        assertThat(new CallPace(1, 30 * MILLI).isLate(80 * MILLI)).isTrue();
    }
}
