package io.sluice.blob;

/**
 * How hard the store is pushing back, judged from its 503s. It finds a cap that nobody configured: background work
 * gives way first, and the log's interval stretches only if that was not enough.
 */
final class Pressure {
    private static final long RAISE_EVERY_MILLIS = 250;
    private static final long EASE_EVERY_MILLIS = 1_000;
    private static final int LEVELS_BEFORE_LOG = 3;
    private static final int MAX_LEVEL = 15;

    private int level;
    private long changedAt = -RAISE_EVERY_MILLIS;

    void onThrottled(long now) {
        // One burst refuses many requests at once, and counts once.
        if (level(now) > 0 && now - changedAt < RAISE_EVERY_MILLIS) return;
        level = Math.min(MAX_LEVEL, level(now) + 1);
        changedAt = now;
    }

    int level(long now) {
        return (int) Math.max(0, level - (now - changedAt) / EASE_EVERY_MILLIS);
    }

    /** The part of its share that the node may fill up with background work. */
    double shareFactor(long now) {
        return Math.pow(0.5, level(now));
    }

    double logStretch(long now) {
        return Math.pow(1.2, Math.max(0, level(now) - LEVELS_BEFORE_LOG));
    }
}
