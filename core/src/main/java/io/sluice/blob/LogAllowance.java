package io.sluice.blob;

import io.sluice.runtime.Clock;

/**
 * Bounds the bill for log slots that leave ahead of the beat. It fills at a steady rate and every slot draws on it, so a node can spend
 * on haste only what its quiet hours have left over. For fibers only.
 */
public final class LogAllowance {
    /** That of the beat, so that no month costs more than one of steady writing. */
    public static final double DEFAULT_PER_SECOND = 10;

    /** At the default rate these are 108,000 slots, which cost 54 cents at S3's prices. A process starts with as many. */
    private static final double SAVED_SECONDS = 3 * 3_600;

    /** A read's price, as a part of a write's. */
    private static final double READ = 0.08;

    private final Clock clock;
    private final double perSecond;
    private double writes;
    private long filledAt;

    public LogAllowance(Clock clock, double perSecond) {
        this.clock = clock;
        this.perSecond = perSecond;
        this.writes = perSecond * SAVED_SECONDS;
        this.filledAt = clock.millis();
    }

    public boolean hasSome() {
        fill();
        return writes >= 1;
    }

    /** A slot with no records is not stored, and costs only a read of the head. */
    public void onSlot(boolean stored) {
        fill();
        writes = Math.max(0, writes - (stored ? 1 : READ));
    }

    private void fill() {
        long now = clock.millis();
        writes = Math.min(perSecond * SAVED_SECONDS, writes + perSecond * (double) (now - filledAt) / 1_000);
        filledAt = now;
    }
}
