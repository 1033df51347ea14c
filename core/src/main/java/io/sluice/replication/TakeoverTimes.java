package io.sluice.replication;

import io.sluice.runtime.Clock;
import java.util.StringJoiner;

/** How long each step of one takeover took, for the node's log. Writes to the shard wait for all of them. */
final class TakeoverTimes {
    private final Clock clock;
    private final long orderedAt;
    private final StringJoiner steps = new StringJoiner(", ");
    private long stepBeganAt;

    TakeoverTimes(Clock clock) {
        this.clock = clock;
        this.orderedAt = clock.millis();
        this.stepBeganAt = orderedAt;
    }

    /** That step has just ended, and the next begins. */
    void ended(String step) {
        long now = clock.millis();
        steps.add((now - stepBeganAt) + " " + step);
        stepBeganAt = now;
    }

    @Override
    public String toString() {
        return (stepBeganAt - orderedAt) + " ms: " + steps;
    }
}
