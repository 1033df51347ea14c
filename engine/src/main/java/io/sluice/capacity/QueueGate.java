package io.sluice.capacity;

import java.time.Duration;

/**
 * Decides whether a queue takes more work. A burst or a pause may queue freely. Once the queue has stood for a second, work is
 * refused whenever the oldest waiting task is past the target, so what is taken is still answered in good time. Not thread-safe.
 */
public final class QueueGate {
    private static final long PATIENCE_NANOS = 1_000_000_000;

    private final long targetNanos;
    private long lastShortNanos;
    private long sheddingUntilNanos;

    public QueueGate(Duration target, long nowNanos) {
        this.targetNanos = target.toNanos();
        this.lastShortNanos = nowNanos;
        this.sheddingUntilNanos = nowNanos;
    }

    /** The delay is how long the oldest waiting task has waited, or zero if there is none. */
    public boolean admits(long delayNanos, long nowNanos) {
        if (delayNanos <= targetNanos) {
            lastShortNanos = nowNanos;
            return true;
        }
        // Shedding empties the queue. Without a memory of it, each such success would buy another second of queueing.
        if (nowNanos - lastShortNanos <= PATIENCE_NANOS && nowNanos - sheddingUntilNanos >= 0) return true;
        sheddingUntilNanos = nowNanos + PATIENCE_NANOS;
        return false;
    }
}
