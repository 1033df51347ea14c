package io.sluice.write.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendTimeTest {
    private static final long NOW_MILLIS = 1_000_000;

    /** A call that seems to come from the future would keep its deadline for that much longer. */
    @ParameterizedTest
    @CsvSource({"2000, true", "2001, false", "-120000, true", "-120001, false"})
    void onlyACallOfAboutNowIsCurrent(long aheadMillis, boolean current) {
        assertThat(SendTime.isCurrent(NOW_MILLIS + aheadMillis, NOW_MILLIS)).isEqualTo(current);
    }
}
