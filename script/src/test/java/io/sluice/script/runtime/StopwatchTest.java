package io.sluice.script.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class StopwatchTest {
    private long nanos;
    private long threadNanos;
    private final Stopwatch watch = new Stopwatch(() -> nanos, () -> threadNanos);

    private long millisAfter(long passed, long worked) {
        nanos += TimeUnit.MILLISECONDS.toNanos(passed);
        threadNanos += TimeUnit.MILLISECONDS.toNanos(worked);
        return TimeUnit.NANOSECONDS.toMillis(watch.elapsedNanos());
    }

    @Test
    void aSlowCallCountsInFullAndAPauseDoesNot() {
        millisAfter(900_000, 900_000);
        watch.restart();
        assertThat(millisAfter(10, 10)).isEqualTo(10);
        assertThat(millisAfter(60_000, 0)).isEqualTo(1_010);
        assertThat(millisAfter(6_000, 6_000)).isEqualTo(6_000);
    }
}
