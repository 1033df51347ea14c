package io.sluice.runtime;

/** A reading of both clocks. */
public record Moment(Clock clock, long millis, long wallMillis) {
    public static Moment now(Clock clock) {
        return new Moment(clock, clock.millis(), clock.wallMillis());
    }

    /** The time since, by whichever clock shows more: a fault in one of them can only make this too large. */
    public long ageMillis() {
        return Math.max(clock.millis() - millis, clock.wallMillis() - wallMillis);
    }

    public Moment plus(long moreMillis) {
        return new Moment(clock, millis + moreMillis, wallMillis + moreMillis);
    }

    /** The earlier reading of each clock, so its age is never less than that of either moment. */
    public Moment orEarlier(Moment other) {
        return new Moment(clock, Math.min(millis, other.millis), Math.min(wallMillis, other.wallMillis));
    }

    /** Whichever has the smaller age now. */
    public Moment orYounger(Moment other) {
        return ageMillis() < other.ageMillis() ? this : other;
    }
}
