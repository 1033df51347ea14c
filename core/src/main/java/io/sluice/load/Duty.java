package io.sluice.load;

import java.time.Duration;

/** What a node must keep processors free for. It does so by quoting longer waits, so that searches go to other copies. */
public enum Duty {
    NONE(1, Duration.ZERO),
    /** It is cold, and other copies have its searches. What it adds to a quote is measured, and falls as it warms up. */
    WARMING_UP(1, Duration.ZERO),
    /** Writes wait for its primaries. A writer that keeps up has no duty, since it is asked only when the replicas have queues. */
    BEHIND_WITH_WRITES(0.5, Duration.ZERO),

    /** It is one of the writers that a feed was spread over. Its replicas' searches would wait for its cores and its collector. */
    FEEDING(0.5, Duration.ofMillis(30)),

    /**
     * It is becoming a writer or the controller, and others wait for that. With a longer wait, the other copies would refuse searches
     * before they passed it any.
     */
    TAKING_OFFICE(0.5, Duration.ofMillis(30));

    /** The part of its processors that searches may fill. */
    final double share;

    final long addedWaitNanos;

    Duty(double share, Duration addedWait) {
        this.share = share;
        this.addedWaitNanos = addedWait.toNanos();
    }
}
