package io.sluice.warmup;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Tells when searches have stopped getting quicker. It goes by medians, since one search costs a hundred times another. Thread-safe. */
final class FallingCost {
    private static final int WINDOW = 256;
    private static final int FEWEST_WINDOWS = 4;

    /** Of what they took after half as many searches. */
    private static final double STEADY_SHARE = 0.8;

    private final long[] window = new long[WINDOW];
    private final List<Long> medians = new ArrayList<>();
    private int filled;

    synchronized void add(long tookNanos) {
        window[filled++] = tookNanos;
        if (filled < WINDOW) return;
        filled = 0;
        Arrays.sort(window);
        medians.add(window[WINDOW / 2]);
    }

    synchronized boolean hasSettled() {
        return medians.size() >= FEWEST_WINDOWS
                && (double) medians.getLast() >= STEADY_SHARE * (double) medians.get(medians.size() / 2 - 1);
    }
}
