package io.sluice.runtime;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** Loading the class checks its relations, so a wrong one fails every case here. */
class SafetyTimesTest {
    @Test
    void aWaitMustAllowForASlowClock() {
        assertThatCode(() -> SafetyTimes.requireOutlasts(10_100, 10_000, "")).doesNotThrowAnyException();
        assertThatThrownBy(() -> SafetyTimes.requireOutlasts(10_099, 10_000, "files could go"))
                .hasMessage("10099 ms do not outlast 10000 ms, so files could go");
    }

    @Test
    void theWaitForAControllersLeaseOutlastsItAndAnOldFinding() {
        for (long lease : new long[] {SafetyTimes.CATALOG_LEASE, SafetyTimes.NAME_LEASE, SafetyTimes.ROLL_LEASE})
            assertThatCode(() -> SafetyTimes.requireOutlasts(
                            SafetyTimes.outlasting(lease), lease + SafetyTimes.FINDING_LASTS, "two could vouch"))
                    .doesNotThrowAnyException();
    }
}
