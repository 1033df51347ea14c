package io.sluice.search.laggard;

import io.sluice.load.ExpectedWait;

/**
 * Adds up the time by which a node's round trips were late, and forgives a little of it all the time. So a starved node is found within
 * a second and one that stutters after some stutters, while a collector's pauses never add up. For one thread.
 */
final class LatenessScore {
    private static final long LAGGING_NANOS = 300_000_000;
    /** One pause, however long, is over when it is measured. It says nothing about the next request. */
    private static final long MOST_FROM_ONE_TRIP_NANOS = LAGGING_NANOS * 2 / 3;
    /** A node that is late for a smaller share of the time does not show in a cluster's p99. So a laggard is well after 15 good seconds. */
    private static final double FORGIVEN_SHARE = 0.02;
    /** Round trips on a busy node are very uneven. */
    private static final int LATE_OVER_USUAL = 4;

    private static final int MOST_DOUBLINGS = 4;

    /** Twice what writes wait for a hand-over on a busy cluster, where a bulk needs many writers. */
    private static final long WORTH_A_MOVE_NANOS = 2_000_000_000;

    private long owedNanos;
    private long lostWhileLaggingNanos;
    private long countedAtNanos;
    private boolean lastWasLate;
    private boolean lagging;
    private int doublings;
    private long changedAtNanos;
    private long lastLaggedForNanos;

    LatenessScore(long now) {
        countedAtNanos = now;
        changedAtNanos = now;
    }

    /** @param usualNanos what the mates' round trips take */
    static long lateness(long tookNanos, long usualNanos) {
        return Math.max(0, tookNanos - LATE_OVER_USUAL * usualNanos - ExpectedWait.NOTICEABLE_NANOS);
    }

    void add(long lateNanos, long now) {
        long forgiven = (long) (FORGIVEN_SHARE * (double) (now - countedAtNanos));
        countedAtNanos = now;
        owedNanos = Math.max(0, owedNanos - forgiven)
                + (lastWasLate ? lateNanos : Math.min(lateNanos, MOST_FROM_ONE_TRIP_NANOS));
        lastWasLate = lateNanos > 0;
        if (lagging) {
            lose(lateNanos - forgiven);
            owedNanos = Math.min(owedNanos, LAGGING_NANOS << doublings);
        } else if (owedNanos >= LAGGING_NANOS) {
            // Some nodes are slow only with their clients, and each return costs those a bad second.
            boolean relapsed = now - changedAtNanos < lastLaggedForNanos;
            doublings = relapsed ? Math.min(MOST_DOUBLINGS, doublings + 1) : 0;
            owedNanos = LAGGING_NANOS << doublings;
            lagging = true;
            lostWhileLaggingNanos = 0;
            changedAtNanos = now;
        }
    }

    /** For time that a laggard has lost, and that its round trips do not show. */
    void lose(long nanos) {
        lostWhileLaggingNanos = Math.max(0, lostWhileLaggingNanos + nanos);
    }

    /** Whether staying has cost its writes more than moving them would. Most laggards had one bad spell, which is over. */
    boolean isWorthAMove() {
        return lagging && lostWhileLaggingNanos >= WORTH_A_MOVE_NANOS;
    }

    boolean isNone() {
        return owedNanos == 0;
    }

    /** Whether one more pause could make it a laggard. */
    boolean isGrave() {
        return lagging || owedNanos + MOST_FROM_ONE_TRIP_NANOS >= LAGGING_NANOS;
    }

    /** It stays so until {@link #acquit}. */
    boolean isLagging() {
        return lagging;
    }

    void acquit(long now) {
        lagging = false;
        lastLaggedForNanos = (long) ((double) (LAGGING_NANOS << doublings) / FORGIVEN_SHARE);
        changedAtNanos = now;
    }
}
