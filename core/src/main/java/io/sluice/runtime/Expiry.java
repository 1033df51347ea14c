package io.sluice.runtime;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The one rule by which stored things expire, made so that a wrong clock can only keep them longer. A thing is older than some age
 * once it has been <i>watched</i> for that long on the clock that never jumps. Only one that was there before the watch began is also
 * judged by its stamp, and then by the slowest that the wall clock has lately been. Not thread-safe.
 */
public final class Expiry<K> {
    /** In grace periods of cleanup, which makes ten minutes. */
    public static final int GRACES_PER_TRIAL = 10;

    /** A day, in trials of ten minutes. */
    private static final int TRIALS_REMEMBERED = 144;

    private record Sighting(long atMillis, boolean inherited) {}

    private final Clock clock;
    private final long trialMillis;
    private final long createdAt;
    private final Map<K, Sighting> sightings = new HashMap<>();

    /** How far the wall clock was ahead of the other, by the number of the trial. */
    private final NavigableMap<Long, LongSummaryStatistics> offsets = new TreeMap<>();

    private boolean begun;

    /** No stamp counts before the wall clock has been read for one trial. */
    public Expiry(Clock clock, long trialMillis) {
        this.clock = clock;
        this.trialMillis = Math.max(1, trialMillis);
        this.createdAt = clock.millis();
        readClock();
    }

    /** These are all the things that exist now. */
    public void watch(Collection<K> things) {
        readClock();
        sightings.keySet().retainAll(new HashSet<>(things));
        Sighting now = new Sighting(clock.millis(), !begun);
        things.forEach(thing -> sightings.putIfAbsent(thing, now));
        begun = true;
    }

    /** The stamp says when the thing was made, by the wall clock of any machine. */
    public boolean isOlder(K thing, long stampMillis, long ageMillis) {
        Sighting first = sightings.get(thing);
        if (first == null) return false;
        boolean stampCounts = first.inherited() && clock.millis() - createdAt >= trialMillis;
        return watchedMillis(thing) >= ageMillis || (stampCounts && earliestNow() - ageMillis >= stampMillis);
    }

    /** It is at least this old. */
    public long watchedMillis(K thing) {
        Sighting first = sightings.get(thing);
        return first == null ? 0 : clock.millis() - first.atMillis();
    }

    /** The time, should the slowest of the remembered readings be right. */
    public long earliestNow() {
        return clock.millis()
                + offsets.values().stream()
                        .mapToLong(LongSummaryStatistics::getMin)
                        .reduce(offset(), Math::min);
    }

    /** The stamp for a new thing, which a clock that has just been set back does not make look old. */
    public long latestNow() {
        return clock.millis()
                + offsets.tailMap(trial() - 1).values().stream()
                        .mapToLong(LongSummaryStatistics::getMax)
                        .reduce(offset(), Math::max);
    }

    /** Each call of {@link #watch} does this too. */
    public void readClock() {
        offsets.computeIfAbsent(trial(), _ -> new LongSummaryStatistics()).accept(offset());
        if (offsets.size() > TRIALS_REMEMBERED) offsets.pollFirstEntry();
    }

    private long trial() {
        return (clock.millis() - createdAt) / trialMillis;
    }

    private long offset() {
        return clock.wallMillis() - clock.millis();
    }
}
