package io.sluice.write;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InFlightTest {
    private static final long MIB = 1 << 20;

    @Test
    void largeRequestsLeaveRoomForSmallOnes() {
        InFlight inFlight = new InFlight(8 * MIB);
        assertThat(inFlight.tryAcquire(3 * MIB)).isTrue();
        assertThat(inFlight.tryAcquire(3 * MIB)).isTrue();
        assertThat(inFlight.tryAcquire(MIB)).isFalse();
        for (int i = 0; i < 8; i++) assertThat(inFlight.tryAcquire(MIB / 4)).isTrue();
        assertThat(inFlight.tryAcquire(1)).isFalse();
    }

    @Test
    void aRequestOverTheLimitGetsInAlone() {
        InFlight inFlight = new InFlight(8 * MIB);
        assertThat(inFlight.tryAcquire(20 * MIB)).isTrue();
        assertThat(inFlight.tryAcquire(20 * MIB)).isFalse();
        inFlight.release(20 * MIB);
        assertThat(inFlight.tryAcquire(20 * MIB)).isTrue();
    }
}
