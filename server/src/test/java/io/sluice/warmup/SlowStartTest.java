package io.sluice.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.load.NodeLoad;
import io.sluice.warmup.SlowStart.Copies;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class SlowStartTest {
    private final SlowStart start = new SlowStart(Duration.ofSeconds(60), 2);
    private boolean inService;
    private long cpuMillis;
    private long nowMillis;

    @Test
    void catchesUpBeforeItRehearses() {
        assertThat(run(600, Copies.BEHIND, 0)).isZero();
        assertThat(start.mayRehearse()).isFalse();
        run(1, Copies.SOME_KEEP_UP, 0);
        assertThat(start.mayRehearse()).isFalse();
        assertThat(run(1, Copies.ALL_KEEP_UP, 0)).isZero();
        assertThat(start.mayRehearse()).isTrue();
    }

    @Test
    void doesNotWaitForItsLargestCopy() {
        run(11, Copies.SOME_KEEP_UP, 0);
        assertThat(start.mayRehearse()).isTrue();
    }

    @Test
    void stepsUpOnlyWithProcessorsToSpare() {
        start.onRehearsed();
        assertThat(run(1, Copies.ALL_KEEP_UP, 1.6)).isEqualTo(20);
        assertThat(start.mayRehearse()).isFalse();
        assertThat(run(6, Copies.ALL_KEEP_UP, 1.6)).isEqualTo(20);
        assertThat(run(4, Copies.ALL_KEEP_UP, 0.2)).isEqualTo(60);
        assertThat(run(4, Copies.BEHIND, 0.2)).isEqualTo(60);
        assertThat(run(4, Copies.ALL_KEEP_UP, 0.2)).isEqualTo(NodeLoad.WARM);
    }

    @Test
    void endsAtItsLimitHoweverBusyTheNodeIs() {
        assertThat(run(59, Copies.ALL_KEEP_UP, 2)).isEqualTo(80);
        assertThat(run(2, Copies.BEHIND, 2)).isEqualTo(NodeLoad.WARM);
        assertThat(run(60, Copies.ALL_KEEP_UP, 2)).isEqualTo(NodeLoad.WARM);
    }

    @Test
    void stopsRehearsingOnceItIsNeeded() {
        run(3, Copies.ALL_KEEP_UP, 2);
        inService = true;
        assertThat(run(1, Copies.ALL_KEEP_UP, 2)).isEqualTo(20);
        assertThat(start.mayRehearse()).isFalse();
    }

    @Test
    void canBeTurnedOff() {
        assertThat(new SlowStart(Duration.ZERO, 2).warmth()).isEqualTo(NodeLoad.WARM);
    }

    /** Returns the warmth at the end. */
    private int run(int seconds, Copies copies, double cores) {
        for (int i = 0; i < seconds * 5; i++) {
            nowMillis += 200;
            cpuMillis += Math.round(200 * cores);
            start.observe(copies, inService, cpuMillis, nowMillis);
        }
        return start.warmth();
    }
}
