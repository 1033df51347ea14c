package io.sluice.blob.s3;

import java.time.Duration;

/**
 * How long one client's requests may go without progress. It grows with the time that the store has lately taken to reply. A store that
 * is slower than the timeout would never show that, so one request at a time is left connected after it is given up, as a <i>scout</i>.
 * Any thread may call it.
 */
final class StallTimeout {
    private static final int SCOUT_WAITS_IN_TIMEOUTS = 4;
    private static final double KEPT_AT_EACH_REPLY = 0.8;
    private static final double MARGIN = 1.5;

    private final Duration least;
    private volatile long slowestNanos;
    private boolean scouting;

    StallTimeout(Duration least) {
        this.least = least;
    }

    /** For a small request to a prompt store. */
    Duration least() {
        return least;
    }

    /** What every request gets beyond its own timeout. */
    long extraNanos() {
        return (long) (MARGIN * (double) slowestNanos);
    }

    long scoutWaitsNanos() {
        return SCOUT_WAITS_IN_TIMEOUTS * least.toNanos();
    }

    /** A small request's reply has begun. */
    synchronized void onReply(long waitedNanos) {
        slowestNanos =
                Math.max(Math.min(waitedNanos, scoutWaitsNanos()), (long) (KEPT_AT_EACH_REPLY * (double) slowestNanos));
    }

    synchronized boolean tryBeginScout() {
        if (scouting) return false;
        scouting = true;
        return true;
    }

    synchronized void endScout() {
        scouting = false;
    }
}
