package io.sluice.load;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Work in a {@link SearchScheduler}, which calls these methods under its lock. They must be quick, and not call the queue. */
public abstract class QueuedJob {
    /** The first of level 2. */
    static final int LEAST_LONG_DOUBLINGS = 4;

    enum State {
        WAITING,
        RUNNING,
        PAUSED,
        STARTING_OVER,
        ENDED
    }

    final SearchJobKind kind;
    final Caller caller;
    State state = State.ENDED;

    @Nullable
    Flow flow;
    /** How often it has outrun what was allowed it. */
    int doublings;

    /** Whether it cannot be evicted, as long as it is on trial or for good. */
    boolean keepsSeat;

    /** Null unless it is long. */
    @Nullable
    LongLine line;

    /** Whether it runs only while no other job can, so that older ones end first. */
    boolean isHeld;

    /** Whether it has stood still in its trial for so long that it now goes first. */
    boolean wasPassedOver;

    /** Whether it has had turns and not used them, as when it waits for a paused job's lock. */
    boolean isBlocked;

    long cpuNanosWhenSeen;
    long ranNanosWhenSeen;

    /** Whether it was evicted only to be refused. */
    boolean isHopeless;

    /** How far it had got when it had to start over. */
    long lostNanos;

    long addedAtNanos;
    long allowedNanos;
    /** By the clock, in its turns. */
    long ranNanos;
    /** Its processor time is dear to read, and cannot pass what is allowed before it has run this long. */
    long checkAfterNanos;

    long chargedUntilNanos;

    private boolean hasShape;
    private int shape;

    protected QueuedJob(SearchJobKind kind, Caller caller) {
        this.kind = kind;
        this.caller = caller;
    }

    /** Starts it, or lets it go on. It must come to {@link SearchScheduler#end} in the end. */
    protected abstract void onTurn();

    /** It is to stand still as soon as it can. It may end instead. */
    protected abstract void onPause();

    /** It is to give up its thread as soon as it can, and call {@link SearchScheduler#startOver}. It may end instead. */
    protected abstract void onEvicted();

    /** It will never run. */
    protected abstract void onRefused(String reason);

    /** The processor time that it has used since it started. */
    protected abstract long cpuNanos();

    /** How long it is wanted, from when it was added. */
    protected long patienceNanos() {
        return Long.MAX_VALUE;
    }

    /** Of long jobs, the one with the lowest ends first. The jobs of one search have the same on every node. */
    protected long seniority() {
        return addedAtNanos;
    }

    /** The same for jobs that are likely to cost about the same. It is asked once at most, and of few quick jobs. */
    protected int shape() {
        return 0;
    }

    /** Whether it has ended because it was no longer wanted. */
    protected boolean wasCutShort() {
        return false;
    }

    final int knownShape() {
        if (!hasShape) shape = 31 * shape() + kind.ordinal();
        hasShape = true;
        return shape;
    }

    final boolean isOlderThan(QueuedJob other) {
        return seniority() < other.seniority();
    }

    final long nanosLeft(long now) {
        return patienceNanos() - (now - addedAtNanos);
    }

    final double partOfTimeUsed(long now) {
        return (double) (now - addedAtNanos) / (double) Math.max(1, patienceNanos());
    }

    final boolean standsStill() {
        return state == State.WAITING || state == State.PAUSED;
    }

    /** 0 for a quick job. Each further level takes three doublings. */
    final int level() {
        return Math.ceilDiv(doublings, 3);
    }

    final boolean isLong() {
        return doublings >= LEAST_LONG_DOUBLINGS;
    }

    final Flow flow() {
        return Objects.requireNonNull(flow);
    }
}
