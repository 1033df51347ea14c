package io.sluice.load;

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
            if (backlog.levelForClient() > 1) continue;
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
        assertThat(backlog.onCall()).isEqualTo(LoopBacklog.Standing.NONE);
    }

    @Test
    void callsThatFillItAreToldSoBeforeItsClientsAreRefused() {
        for (int round = 0; round < 2; round++) {
            for (int call = 0; call < 80; call++) {
                var _ = backlog.onCall();
                now += MILLI / 2;
            }
            assertThat(round(5)).isEqualTo(5);
        }
        assertThat(backlog.onCall().level()).isGreaterThan(1.3);
    }

    @Test
    void aSlowThreadWithFewRequestsRefusesNone() {
        for (int i = 0; i < 500; i++) assertThat(round(20)).isEqualTo(20);
    }

    @Test
    void aStandingBacklogIsCutToShortRoundsUntilItEnds() {
        round(300);
        assertThat(round(300)).isBetween(100, 102);
        for (int i = 0; i < 8; i++) round(200);
        for (int i = 0; i < 500; i++) assertThat(round(200)).isBetween(29, 32);
        assertThat(backlog.onCall().level()).as("its own clients fill it").isZero();
        for (int i = 0; i < 300; i++) assertThat(round(5)).isEqualTo(5);
        assertThat(round(200)).isEqualTo(200);
    }
}
