package io.sluice.write.primary;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.runtime.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class TurnQueueTest {
    private final Queue<Runnable> pool = new ArrayDeque<>();
    private final TurnQueue turns = new TurnQueue(Clock.SYSTEM, 1);

    @Test
    void aTaskThatGoesToTheFrontDoesNotHideHowLongOthersHaveWaited() throws InterruptedException {
        Duration waited = Duration.ofMillis(200);
        turns.submit(pool::add, () -> {});
        turns.submit(pool::add, () -> {});
        Thread.sleep(waited);
        turns.submit(pool::add, Duration.ofHours(1), () -> {});
        assertThat(turns.delay()).isBetween(waited, Duration.ofMinutes(10));

        while (!pool.isEmpty()) pool.remove().run();
        assertThat(turns.delay()).isZero();
    }
}
