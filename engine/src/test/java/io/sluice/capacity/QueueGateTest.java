package io.sluice.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueueGateTest {
    private static final long MILLI = 1_000_000;

    private final QueueGate admission = new QueueGate(Duration.ofMillis(25), 0);

    @Test
    void aBurstOrAPauseIsNotRefused() {
        assertThat(admission.admits(0, 60_000 * MILLI)).isTrue();
        assertThat(admission.admits(900 * MILLI, 60_900 * MILLI)).isTrue();
    }

    /** One worker takes a millisecond a task, and three tasks arrive each millisecond. */
    @Test
    void threefoldOverloadKeepsTheWorkerBusyAndTheQueueShort() {
        Deque<Long> queue = new ArrayDeque<>();
        List<Long> waits = new ArrayList<>();
        for (long now = 0; now < 20_000; now++) {
            for (int i = 0; i < 3; i++) {
                if (admission.admits(queue.isEmpty() ? 0 : (now - queue.element()) * MILLI, now * MILLI))
                    queue.add(now);
            }
            if (!queue.isEmpty()) waits.add(now - queue.remove());
        }
        assertThat(waits).hasSizeGreaterThan(19_500);
        assertThat(Collections.max(waits.subList(5_000, waits.size()))).isLessThan(100);
    }
}
