package io.sluice.runtime;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;

/**
 * The one rule by which stored things expire, made so that a wrong clock can only keep them longer. A thing is older than some age
 * once it has been <i>watched</i> for that long on the clock that never jumps. Only one that was there before the watch began is also
 * judged by its stamp, and then both the process's wall clock and the store's must find it old. Not thread-safe.
 */
public final class Expiry<K> {
    /** In grace periods of cleanup, which makes ten minutes. */
    public static final int GRACES_PER_TRIAL = 10;

    /** A thing is stamped some time before it can be seen. */
    private static final long STAMP_SLACK_MILLIS = 3_600_000;

    private record Sighting(long atMillis, boolean inherited) {}

    private final Clock clock;
    private final WallReadings wall;
    private final long trialMillis;
    private final long createdAt;
    private final Map<K, Sighting> sightings = new HashMap<>();

    private boolean begun;

    /** No stamp counts before the wall clock has been read for one trial. */
    public Expiry(Clock clock, long trialMillis) {
        this.clock = clock;
        this.wall = clock.wallReadings();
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

    /** The stamp says when the thing was made, by the {@link WallReadings#latestNow} of any node. */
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

    /** See {@link WallReadings#earliestNow}. */
    public long earliestNow() {
        return wall.earliestNow();
    }

    /** See {@link WallReadings#latestNow}. */
    public long latestNow() {
        return wall.latestNow();
    }

    /**
     * A thing that appeared during the watch, and whose stamp is far older than that, was stamped by a clock that was behind. The next
     * process would believe the stamp, so this gives a later one to store. Otherwise it gives the same.
     */
    public long mendedStamp(K thing, long stampMillis) {
        Sighting first = sightings.get(thing);
        if (first == null || first.inherited()) return stampMillis;
        long appeared = clock.wallMillis() - watchedMillis(thing);
        return appeared - stampMillis > STAMP_SLACK_MILLIS ? appeared : stampMillis;
    }

    /** Each call of {@link #watch} does this too. */
    public void readClock() {
        wall.read();
    }
}
