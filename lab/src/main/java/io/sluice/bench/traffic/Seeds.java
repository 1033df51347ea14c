package io.sluice.bench.traffic;

import java.util.SplittableRandom;

/** Derives independent seeds from a seed and a position. */
public final class Seeds {
    private Seeds() {}

    /** The finalizer of SplitMix64. */
    public static long derive(long seed, long position) {
        long bits = seed + (position + 1) * 0x9E3779B97F4A7C15L;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
        return bits ^ (bits >>> 31);
    }

    public static SplittableRandom random(long seed, long position) {
        return new SplittableRandom(derive(seed, position));
    }
}
