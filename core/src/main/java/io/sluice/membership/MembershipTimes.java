package io.sluice.membership;

import io.sluice.runtime.SafetyTimes;
import io.sluice.transport.FailureTimers;

/** The timers of membership, in milliseconds. Its leases are in {@link SafetyTimes}. */
final class MembershipTimes {
    static final long TICK = 50;

    /** For writers, deputies and every node of a small cluster. */
    static final long PROBE_EVERY = 200;

    static final long LONGEST_PROBE_GAP = FailureTimers.LONGEST_PROBE_GAP;

    /** A node that has had no probe for so long tells a candidate that it misses the controller. */
    static final long MISSED = LONGEST_PROBE_GAP + 300;

    static final long SILENCE = FailureTimers.SILENCE;

    /** A controller that hears a minority waits this much longer, so that a majority can replace it before it acts. */
    static final long MINORITY_DELAY = 1_000;

    /** A controller reads the roll this often, which is all that membership costs an idle cluster. */
    static final long ROLL_CHECK_EVERY = 4_000;

    /** A lone node reads it this often. Nothing else would tell it that a node on a clone of its machine has taken its place. */
    static final long LONE_ROLL_CHECK_EVERY = 1_000;

    /** Its successor waits this long after taking the roll, which leaves a second for that read. */
    static final long LONE_SUCCESSOR_WAIT = LONE_ROLL_CHECK_EVERY + 1_000;

    /** A lone node writes it this often, so that of two running copies of its process, one finds a write that it has not made. */
    static final long LONE_ROLL_WRITE_EVERY = 30_000;

    /** While the store refuses requests, a node is given this long for a change of the roll before another tries. */
    static final long THROTTLED_PATIENCE = 30_000;

    private MembershipTimes() {}
}
