package io.sluice.rest;

import io.sluice.common.Admission;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * Tells whether one event loop has more requests than it can read. Those wait in its sockets, where no queue shows them, but
 * they make each round of the loop long. Once rounds have been long for a second, each takes only the work that it reads
 * early, and so stays short. Only that loop's thread uses it.
 */
final class LoopBacklog {
    private static final Duration ROUND = Duration.ofMillis(10);

    private final Executor afterThisRound;
    private final LongSupplier nanos;
    private final Admission admission;
    private boolean inRound;
    private boolean lastWasShort = true;
    private long roundStarted;

    LoopBacklog(Executor afterThisRound, LongSupplier nanos) {
        this.afterThisRound = afterThisRound;
        this.nanos = nanos;
        this.admission = new Admission(ROUND, nanos.getAsLong());
    }

    boolean admits() {
        long now = nanos.getAsLong();
        if (inRound) return now - roundStarted <= ROUND.toNanos() || admission.admits(now - roundStarted, now);
        inRound = true;
        roundStarted = now;
        afterThisRound.execute(this::endRound);
        return !lastWasShort || admission.admits(0, now);
    }

    private void endRound() {
        inRound = false;
        lastWasShort = nanos.getAsLong() - roundStarted <= ROUND.toNanos();
    }
}
