package io.sluice.teststore.fault;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** How long a healthy store takes. */
public enum LatencyModel {
    /** Log-normal, as measured on S3: p50 30 ms and p99 150 ms for writes, 20 and 100 ms for reads. */
    STANDARD(30, 20, 90_000_000),
    NONE(0, 0, Long.MAX_VALUE);

    /** The p99, 2.326 deviations out, is five times the median. */
    private static final double SIGMA = Math.log(5) / 2.326;

    private final int medianWriteMs;
    private final int medianReadMs;
    private final long bytesPerSecond;

    LatencyModel(int medianWriteMs, int medianReadMs, long bytesPerSecond) {
        this.medianWriteMs = medianWriteMs;
        this.medianReadMs = medianReadMs;
        this.bytesPerSecond = bytesPerSecond;
    }

    Duration draw(boolean write, RandomGenerator random) {
        return Duration.ofNanos(
                (long) ((write ? medianWriteMs : medianReadMs) * 1e6 * Math.exp(SIGMA * random.nextGaussian())));
    }

    long bytesPerSecond() {
        return bytesPerSecond;
    }
}
