package io.sluice.search.gather;

/** Time gone by on this machine, by whichever clock shows more, since the monotonic one stops while a machine sleeps. */
public record Stopwatch(long startNanos, long startWallMillis) {
    public static Stopwatch start() {
        return new Stopwatch(System.nanoTime(), System.currentTimeMillis());
    }

    /** Rounded up. */
    public long millis() {
        return Math.max((System.nanoTime() - startNanos) / 1_000_000, System.currentTimeMillis() - startWallMillis) + 1;
    }
}
