package io.sluice.job;

import java.util.EnumSet;
import java.util.Set;

/**
 * How far a job of any kind has got. A job only moves forward, by the steps of {@link #successors}. Every report of progress and every write
 * of a record is checked against those. A new runner, a new rate and a cancellation change no state, and are possible until the end.
 *
 * <p>Ordinals are stored, so a new state goes last.
 */
public enum JobState {
    /** It lists its matches, or creates its target. */
    PREPARING,

    /** It writes its matches, feeds its target, or waits until its target's copies serve. */
    WORKING,

    /** Its outcome is decided, and no runner may work on. It closes its shards' tallies, or takes its switched rebuild out of the catalog. */
    CLOSING,

    /** Its record has its result, and never changes again. Its order, its parts and its entry in the catalog may go. */
    ENDED,

    /** Its order or its entry in the catalog is stored, but no record. No node may run it yet. */
    ORDERED;

    private Set<JobState> successors() {
        return switch (this) {
            // The node that was asked stores the record, unless the controller has taken it for dead and stored an
            // ended one.
            case ORDERED -> EnumSet.of(PREPARING, ENDED);
            // A job that fails, is cancelled or is given up leaves out what it does not need.
            case PREPARING -> EnumSet.of(PREPARING, WORKING, CLOSING, ENDED);
            case WORKING -> EnumSet.of(WORKING, CLOSING, ENDED);
            case CLOSING -> EnumSet.of(CLOSING, ENDED);
            case ENDED -> EnumSet.noneOf(JobState.class);
        };
    }

    /** Throws for any other step, which is a bug. */
    void requireStepTo(JobState next) {
        if (!successors().contains(next))
            throw new IllegalStateException("a job cannot go from " + this + " to " + next);
    }
}
