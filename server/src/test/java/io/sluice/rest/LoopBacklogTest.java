package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class LoopBacklogTest {
    private static final long MILLI = 1_000_000;

    private final Queue<Runnable> afterRound = new ArrayDeque<>();
    private long now;
    private final LoopBacklog backlog = new LoopBacklog(afterRound::add, () -> now);

    /** Taking a request costs a millisecond, and refusing one nothing. Returns how many were taken. */
    private int round(int requests) {
        int taken = 0;
        for (int i = 0; i < requests; i++) {
            if (!backlog.admits()) continue;
            taken++;
            now += MILLI;
        }
        afterRound.remove().run();
        return taken;
    }

    @Test
    void aBurstAfterAQuietSpellIsTakenWhole() {
        round(1);
        now += 60_000 * MILLI;
        assertThat(round(500)).isEqualTo(500);
    }

    @Test
    void aSlowThreadWithFewRequestsRefusesNone() {
        for (int i = 0; i < 500; i++) assertThat(round(20)).isEqualTo(20);
    }

    @Test
    void aStandingBacklogIsCutToShortRoundsUntilItEnds() {
        for (int i = 0; i < 6; i++) round(200);
        for (int i = 0; i < 500; i++) assertThat(round(200)).isBetween(10, 12);
        for (int i = 0; i < 300; i++) assertThat(round(5)).isEqualTo(5);
        assertThat(round(200)).isEqualTo(200);
    }
}
