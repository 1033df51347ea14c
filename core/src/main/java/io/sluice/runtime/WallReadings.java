package io.sluice.runtime;

import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Where a process's wall clock has lately been, and what the blob store's shows. A step of the first does not pass for time, and neither
 * clock alone can make a thing look old. Each call reads the process's clock. Thread-safe.
 */
public final class WallReadings {
    static final WallReadings SYSTEM = new WallReadings(Clock.SYSTEM);

    private static final long PERIOD_MILLIS = Duration.ofMinutes(10).toMillis();

    /** A day's, if the clock is read in each. */
    private static final int PERIODS_REMEMBERED = 144;

    private final Clock clock;

    /** How far the wall clock was ahead of the other, by the number of the period. */
    private final NavigableMap<Long, LongSummaryStatistics> offsets = new TreeMap<>();

    private final StoreClock store;

    public WallReadings(Clock clock) {
        this.clock = clock;
        this.store = new StoreClock(clock);
    }

    public StoreClock store() {
        return store;
    }

    /**
     * The time, should the store's clock or the slowest of the remembered readings be right. Whatever deletes by the clock goes by this.
     * It is 0 until the store has told its time.
     */
    public synchronized long earliestNow() {
        long now = read();
        OptionalLong ofStore = store.aheadMillis();
        if (ofStore.isEmpty()) return 0;
        return now
                + offsets.values().stream()
                        .mapToLong(LongSummaryStatistics::getMin)
                        .reduce(ofStore.getAsLong(), Math::min);
    }

    /** The stamp for a new thing that will expire, which a clock that is behind or has just been set back does not make look old. */
    public synchronized long latestNow() {
        long now = read();
        return now
                + offsets.tailMap(Math.floorDiv(now, PERIOD_MILLIS) - 1).values().stream()
                        .mapToLong(LongSummaryStatistics::getMax)
                        .reduce(store.aheadMillis().orElse(Long.MIN_VALUE), Math::max);
    }

    /** Returns the time by the clock that never jumps. */
    synchronized long read() {
        long now = clock.millis();
        offsets.computeIfAbsent(Math.floorDiv(now, PERIOD_MILLIS), _ -> new LongSummaryStatistics())
                .accept(clock.wallMillis() - now);
        if (offsets.size() > PERIODS_REMEMBERED) offsets.pollFirstEntry();
        return now;
    }
}
