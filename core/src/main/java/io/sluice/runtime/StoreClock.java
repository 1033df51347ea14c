package io.sluice.runtime;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The blob store's clock, as the dates of its replies show it. It is a second witness to the time of day. It also goes on while this
 * machine is frozen with all its clocks, and so tells how long that lasted. Thread-safe.
 */
public final class StoreClock {
    /** A shorter freeze is within the slack that a client should leave. */
    private static final long LEAST_FREEZE_MILLIS = 2_000;

    /** A date has whole seconds. */
    private static final long DATE_MILLIS = 1_000;

    /** The two clocks may drift apart by a millisecond in so many. */
    private static final long MILLIS_PER_DRIFT = 1_000;

    /** A date that is far ahead hides any shorter freeze, so it is forgotten unless another agrees with it in this time. */
    private static final long OUTLIER_MILLIS = 10_000;

    /** Linux sends a segment again at least every two minutes. */
    private static final long RESENT_WITHIN_MILLIS = 130_000;

    /**
     * The first three say how far the store's clock was ahead of this machine's monotonic one.
     *
     * @param highest of the recent lower bounds, since a store's machines may disagree
     * @param agreedAtMillis when a date was last near that
     */
    private record Reading(long least, long most, long highest, long agreedAtMillis, long atMillis) {
        long highestAt(long now) {
            return now - agreedAtMillis > OUTLIER_MILLIS && highest - most > LEAST_FREEZE_MILLIS ? least : highest;
        }
    }

    private final Clock clock;
    private volatile @Nullable Reading last;
    private volatile long frozenMillis;
    private volatile long thawedAt;

    public StoreClock(Clock clock) {
        this.clock = clock;
    }

    /** A reply has just come with that date, so long after its request was sent. */
    public synchronized void onReply(long dateMillis, long tookMillis) {
        long now = clock.millis();
        long least = dateMillis - now;
        long most = least + tookMillis + DATE_MILLIS;
        long highest = least;
        long agreedAt = now;
        Reading before = last;
        if (before != null) {
            long known = before.highestAt(now);
            long missed = least - Math.max(before.most(), known);
            if (missed > LEAST_FREEZE_MILLIS) {
                thawedAt = now;
                frozenMillis = frozenMillis + least - Math.max(before.least(), known);
            }
            highest = Math.max(least, known - Math.ceilDiv(now - before.atMillis(), MILLIS_PER_DRIFT));
            if (highest - most > LEAST_FREEZE_MILLIS) agreedAt = before.agreedAtMillis();
        }
        last = new Reading(least, most, highest, agreedAt, now);
    }

    /** How far it is ahead of the monotonic clock, at least. Empty until it has been heard. */
    OptionalLong aheadMillis() {
        Reading known = last;
        return known == null ? OptionalLong.empty() : OptionalLong.of(known.least());
    }

    /** Whether that time of another machine is so much later than the store's, as last heard, that this machine may have been frozen. */
    public boolean isOvertakenBy(long wallMillis) {
        Reading known = last;
        return known != null && wallMillis - clock.millis() - known.most() > LEAST_FREEZE_MILLIS;
    }

    /** The time that the monotonic clock has missed, in all. A step forward of the store's clock looks the same. */
    public long frozenMillis() {
        return frozenMillis;
    }

    /** Whether bytes that were sent to this machine during a freeze may still be arriving. */
    public boolean hasJustThawed() {
        return frozenMillis > 0 && clock.millis() - thawedAt < RESENT_WITHIN_MILLIS;
    }
}
