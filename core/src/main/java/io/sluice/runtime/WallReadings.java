package io.sluice.runtime;

import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Where a process's wall clock has lately been, so that a step of it does not pass for time. Each call reads it. Thread-safe. */
public final class WallReadings {
    static final WallReadings SYSTEM = new WallReadings(Clock.SYSTEM);

    private static final long PERIOD_MILLIS = Duration.ofMinutes(10).toMillis();

    /** A day's, if the clock is read in each. */
    private static final int PERIODS_REMEMBERED = 144;

    private final Clock clock;

    /** How far the wall clock was ahead of the other, by the number of the period. */
    private final NavigableMap<Long, LongSummaryStatistics> offsets = new TreeMap<>();

    public WallReadings(Clock clock) {
        this.clock = clock;
    }

    /** The time, should the slowest of the remembered readings be right. Whatever deletes by the clock goes by this. */
    public synchronized long earliestNow() {
        long now = read();
        return now
                + offsets.values().stream()
                        .mapToLong(LongSummaryStatistics::getMin)
                        .min()
                        .orElseThrow();
    }

    /** The stamp for a new thing, which a clock that has just been set back does not make look old. */
    public synchronized long latestNow() {
        long now = read();
        return now
                + offsets.tailMap(Math.floorDiv(now, PERIOD_MILLIS) - 1).values().stream()
                        .mapToLong(LongSummaryStatistics::getMax)
                        .max()
                        .orElseThrow();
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
