package io.sluice.rest;

import io.sluice.capacity.QueueGate;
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

    /** A round with fewer requests is long only because the thread is cold or was kept waiting. */
    private static final int CROWD = 32;

    private final Executor afterThisRound;
    private final LongSupplier nanos;
    private final QueueGate admission;
    private boolean inRound;
    private boolean lastWasShort = true;
    private boolean lastWasCrowded;
    private long roundStarted;
    private int requests;

    LoopBacklog(Executor afterThisRound, LongSupplier nanos) {
        this.afterThisRound = afterThisRound;
        this.nanos = nanos;
        this.admission = new QueueGate(ROUND, nanos.getAsLong());
    }

    boolean admits() {
        long now = nanos.getAsLong();
        requests++;
        if (inRound) {
            long elapsed = now - roundStarted;
            return elapsed <= ROUND.toNanos() || !lastWasCrowded || admission.admits(elapsed, now);
        }
        inRound = true;
        roundStarted = now;
        afterThisRound.execute(this::endRound);
        return !lastWasShort || admission.admits(0, now);
    }

    private void endRound() {
        inRound = false;
        lastWasCrowded = requests >= CROWD;
        lastWasShort = !lastWasCrowded || nanos.getAsLong() - roundStarted <= ROUND.toNanos();
        requests = 0;
    }
}
