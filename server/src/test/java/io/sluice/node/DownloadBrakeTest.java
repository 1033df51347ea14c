package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class DownloadBrakeTest {
    private final AtomicLong sleptNanos = new AtomicLong();
    private final DownloadBrake brake = new DownloadBrake(sleptNanos::addAndGet);

    @Test
    void downloadsRunFreeUntilSearchesQueueAndAWaveStillEndsInTime() {
        download(1_000);
        brake.watch(() -> Duration.ofNanos(100_000).toNanos());
        download(1_000);
        assertThat(sleptNanos).hasValue(0);

        brake.watch(() -> Duration.ofMillis(20).toNanos());
        download(6 * 6_000);
        assertThat(Duration.ofNanos(sleptNanos.get())).isBetween(Duration.ofMinutes(10), Duration.ofMinutes(15));
    }

    @Test
    void aShortDownloadGivesWayInProportionToTheSearchesWait() {
        brake.watch(() -> Duration.ofMillis(10).toNanos());
        download(100);
        assertThat(Duration.ofNanos(sleptNanos.get())).isEqualTo(Duration.ofSeconds(8));
    }

    private void download(int megabytes) {
        for (int i = 0; i < megabytes; i++) brake.accept(1_000_000);
    }
}
