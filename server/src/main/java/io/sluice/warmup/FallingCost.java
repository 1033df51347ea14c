package io.sluice.warmup;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Tells when searches are quick, or have stopped getting quicker. Thread-safe. */
final class FallingCost {
    private static final int WINDOW = 256;
    private static final int FEWEST_WINDOWS = 4;

    /** Of what they took after half as many searches. */
    private static final double STEADY_SHARE = 0.8;

    /** On average, so that the few which build something count. At this cost a client hardly notices which copy has answered. */
    private static final long QUICK_NANOS = 5_000_000;

    private final long[] window = new long[WINDOW];
    private final List<Long> medians = new ArrayList<>();
    private int filled;
    private boolean quick;

    synchronized void add(long tookNanos) {
        window[filled++] = tookNanos;
        if (filled < WINDOW) return;
        filled = 0;
        quick = Arrays.stream(window).sum() <= WINDOW * QUICK_NANOS;
        Arrays.sort(window);
        medians.add(window[WINDOW / 2]);
    }

    synchronized boolean isQuick() {
        return quick;
    }

    /** It goes by medians, since one search costs a hundred times another. */
    synchronized boolean hasSettled() {
        return medians.size() >= FEWEST_WINDOWS
                && (double) medians.getLast() >= STEADY_SHARE * (double) medians.get(medians.size() / 2 - 1);
    }
}
