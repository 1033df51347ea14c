package io.sluice.teststore.fault;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** How long a healthy store takes. */
@SuppressWarnings("ImmutableEnumChecker")
public enum LatencyModel {
    /** Log-normal, as measured on S3: p50 30 ms and p99 150 ms for writes, 20 and 100 ms for reads. */
    STANDARD(new LogNormal(30, 150), new LogNormal(20, 100), 90_000_000),
    /** A slower S3, as some users measure it. */
    SLOW(new LogNormal(100, 200), new LogNormal(60, 100), 90_000_000),
    NONE(new LogNormal(0, 0), new LogNormal(0, 0), Long.MAX_VALUE);

    private record LogNormal(int medianMs, int p99Ms) {
        private static final double DEVIATIONS_TO_P99 = 2.326;

        Duration draw(RandomGenerator random) {
            double sigma = medianMs == 0 ? 0 : Math.log((double) p99Ms / medianMs) / DEVIATIONS_TO_P99;
            return Duration.ofNanos((long) (medianMs * 1e6 * Math.exp(sigma * random.nextGaussian())));
        }
    }

    private final LogNormal writes;
    private final LogNormal reads;
    private final long bytesPerSecond;

    LatencyModel(LogNormal writes, LogNormal reads, long bytesPerSecond) {
        this.writes = writes;
        this.reads = reads;
        this.bytesPerSecond = bytesPerSecond;
    }

    Duration draw(boolean write, RandomGenerator random) {
        return (write ? writes : reads).draw(random);
    }

    long bytesPerSecond() {
        return bytesPerSecond;
    }
}
