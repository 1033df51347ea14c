package io.sluice.warmup;

/** Tells when a node has stopped preparing: its compilers are nearly idle, and nothing is being built. It has no clock. For one thread. */
final class WarmUpMonitor {
    /** They never stop altogether. Under a full load this is where a search's cost stops falling: see journal/arriving-warm.md. */
    private static final double QUIET_SHARE_OF_A_CORE = 0.25;

    /** A compilation counts only when it ends, so one window can look quiet amid a long one. */
    private static final int QUIET_WINDOWS = 2;

    private final long windowMillis;
    private long startMillis;
    private long compiledAtStartMillis;
    private int quietWindows;

    WarmUpMonitor(long windowMillis, long compiledMillis, long nowMillis) {
        this.windowMillis = windowMillis;
        this.compiledAtStartMillis = compiledMillis;
        this.startMillis = nowMillis;
    }

    /** @param compiledMillis the compilers' running total */
    boolean isOver(boolean building, long compiledMillis, long nowMillis) {
        long elapsedMillis = nowMillis - startMillis;
        if (elapsedMillis >= windowMillis) {
            boolean quiet = compiledMillis - compiledAtStartMillis <= QUIET_SHARE_OF_A_CORE * elapsedMillis;
            quietWindows = quiet ? quietWindows + 1 : 0;
            startMillis = nowMillis;
            compiledAtStartMillis = compiledMillis;
        }
        return quietWindows >= QUIET_WINDOWS && !building;
    }
}
