package io.sluice.write.primary;

import io.sluice.runtime.Clock;
import io.sluice.runtime.Deadline;
import io.sluice.write.message.WriteEnvelope;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * The clock by which routers date their calls to this node. It is the wall clock, which goes on during a suspension, without its steps
 * back, which would give a held-up write more time. Thread-safe.
 */
final class SendTimeClock {
    private final Clock clock;
    private final LongAccumulator furthestAhead = new LongAccumulator(Math::max, Long.MIN_VALUE);

    SendTimeClock(Clock clock) {
        this.clock = clock;
    }

    long millis() {
        // In this order, a pause between the two readings is not taken for a step forward.
        long wall = clock.wallMillis();
        long monotonic = clock.millis();
        furthestAhead.accumulate(wall - monotonic);
        return monotonic + furthestAhead.get();
    }

    /** How far it is ahead of the monotonic clock, which grows by the length of each suspension. */
    long aheadMillis() {
        var _ = millis();
        return furthestAhead.get();
    }

    Deadline deadlineOf(WriteEnvelope envelope) {
        return () -> envelope.wantedUntilMillis() - millis();
    }
}
