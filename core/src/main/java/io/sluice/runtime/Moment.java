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
}
