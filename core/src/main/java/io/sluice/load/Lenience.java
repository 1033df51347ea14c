package io.sluice.load;

/**
 * What an entrance divides levels by, before it holds them against a search's patience. It is high at first, so that a burst can queue.
 * It falls while searches are refused, since a queue that stands only makes answers late. In a surge it falls at once: queues grow by
 * many times the time that it takes to hear of them.
 *
 * <p>An entrance has one for all callers, since a caller's searches pass from the common queue to its own and back. Thread-safe: a race
 * only loses a step.
 */
final class Lenience {
    private static final double FIRST = 1.6;
    private static final double FIRST_IN_AN_OUTAGE = 2.4;
    private static final double IN_A_SURGE = 0.6;

    /** Only for routed searches, whose wait is twice what their level says while a node collects garbage or compiles. */
    private static final double LAST = 0.35;

    /** For a change of 1, if all are refused. */
    private static final double FALL_NANOS = 0.5e9;

    private static final double RISE_NANOS = 4e9;

    /**
     * Clients have only so many connections. Once waiting searches hold them all, no more come, so this entrance sees no surge and
     * refuses nothing, and every other search waits for a connection. So it also falls while wide searches wait this long.
     */
    private static final double STANDING_LEVEL = 0.8;

    private static final double STANDING_FALL_NANOS = 1.5e9;

    enum Times {
        USUAL,
        SURGE,
        /** A zone is missing, so that late answers are expected. */
        OUTAGE,
        /** Nothing is refused where it enters. */
        SETTLING
    }

    private volatile double value = FIRST;

    double forRouted() {
        return value;
    }

    double forWide() {
        return Math.max(value, IN_A_SURGE);
    }

    /** The worst levels are as the nodes reported them. */
    void review(Times times, long elapsedNanos, double worstRouted, double worstWide) {
        // After an idle spell, the last level held only for a moment.
        double heldNanos = Math.min((double) elapsedNanos, FALL_NANOS / 8);
        double refused = 1 - Admission.shareAt(Math.max(worstRouted / forRouted(), worstWide / forWide()));
        double change = (double) elapsedNanos / RISE_NANOS - refused * heldNanos / FALL_NANOS;
        if (worstWide > STANDING_LEVEL) change -= heldNanos / STANDING_FALL_NANOS;
        value = switch (times) {
            case USUAL -> Math.clamp(value + change, LAST, FIRST);
            case SURGE -> Math.clamp(value + change, LAST, IN_A_SURGE);
            case OUTAGE -> Math.clamp(value + change, LAST, FIRST_IN_AN_OUTAGE);
            case SETTLING -> Congestion.LIMIT;
        };
    }
}
