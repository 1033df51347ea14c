package io.sluice.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class BusyTickerTest {
    private long now;

    @Test
    void countsBusyMinutesAndNotAQuietNight() {
        BusyTicker ticker = new BusyTicker(() -> now);
        for (int use = 0; use < 600; use++) {
            now += Duration.ofMillis(100).toNanos();
            ticker.onUse();
        }
        assertThat(Duration.ofNanos(ticker.read())).hasSeconds(60);
        now += Duration.ofHours(8).toNanos();
        ticker.onUse();
        assertThat(Duration.ofNanos(ticker.read())).hasSeconds(61);
    }
}
