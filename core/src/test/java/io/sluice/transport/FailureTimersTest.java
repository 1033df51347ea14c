package io.sluice.transport;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailureTimersTest {
    @ParameterizedTest
    @CsvSource({
        "150, 200, 500, 3000, 4000, less often",
        "50, 600, 500, 3000, 4000, most often",
        "50, 200, 1000, 3000, 4000, several probes",
        "50, 200, 500, 4000, 5000, over 5 s",
        "50, 200, 500, 3000, 3000, its office"
    })
    void timesThatDoNotFitTogetherAreRefused(long tick, long probe, long gap, long silence, long session, String rule) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new FailureTimers(tick, probe, gap, silence, session))
                .withMessageContaining(rule);
    }
}
