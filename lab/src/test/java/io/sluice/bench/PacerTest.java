package io.sluice.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.sluice.bench.measure.Meter;
import io.sluice.http.Vertxes;
import io.vertx.core.Vertx;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class PacerTest {
    private static final long SECOND = Duration.ofSeconds(1).toNanos();

    @Test
    void risesEvenlyToItsRate() throws InterruptedException {
        int[] callsInSecond = new int[3];
        // All of it lies in the past, so nothing sleeps.
        long from = System.nanoTime() - 3 * SECOND;
        Vertx vertx = Vertxes.start();
        try {
            new Pacer(
                            vertx.getOrCreateContext(),
                            8_000,
                            from,
                            2 * SECOND,
                            from + 3 * SECOND,
                            due -> callsInSecond[(int) ((due - from) / SECOND)]++)
                    .run(new SplittableRandom(1), new Meter(from, Duration.ofSeconds(3)));
        } finally {
            vertx.close().await();
        }

        assertThat(callsInSecond[0]).isCloseTo(2_000, withinPercentage(10));
        assertThat(callsInSecond[1]).isCloseTo(6_000, withinPercentage(10));
        assertThat(callsInSecond[2]).isCloseTo(8_000, withinPercentage(10));
    }
}
