package io.sluice.bench.traffic;

import java.util.random.RandomGenerator;

/**
 * Ranks from 0 to {@code size - 1}, with weights that fall as {@code (rank + offset) ^ -exponent}. A larger offset
 * flattens the very top, so that no single item or query outweighs a whole shard.
 */
public final class Zipf {
    private final int size;
    private final double offset;
    private final double power;
    private final double low;
    private final double span;

    /** The exponent must not be exactly 1. */
    public Zipf(int size, double offset, double exponent) {
        this.size = size;
        this.offset = offset;
        this.power = 1 - exponent;
        this.low = Math.pow(offset, power);
        this.span = Math.pow(size + offset, power) - low;
    }

    /** The distribution in which the first {@code top} ranks have the given share. */
    public static Zipf withTopShare(int size, double offset, double top, double share) {
        double lower = 0;
        double upper = 3;
        for (int i = 0; i < 40; i++) {
            double middle = (lower + upper) / 2;
            if (new Zipf(size, offset, middle).shareOfFirst(top) < share) lower = middle;
            else upper = middle;
        }
        return new Zipf(size, offset, lower);
    }

    double shareOfFirst(double ranks) {
        return (Math.pow(ranks + offset, power) - low) / span;
    }

    public int rankAt(double quantile) {
        return Math.clamp((long) (Math.pow(low + quantile * span, 1 / power) - offset), 0, size - 1);
    }

    public int next(RandomGenerator random) {
        return rankAt(random.nextDouble());
    }
}
