package io.sluice.runtime;

/**
 * The times that the promises rest on, in milliseconds, and the relations that must hold between them. A wrong value here can lose a
 * write or give a wrong answer, where any other timer can only cost time. Nodes of two releases run side by side, so a change must
 * also keep each relation with the last release's value on either side.
 *
 * <p>A <i>lease</i> is a time for which one machine relies on something that it has seen. Whoever makes that thing untrue first waits
 * the lease out, by its own clock.
 */
public final class SafetyTimes {
    /** By how much a machine's clock may run slow. */
    private static final long DRIFT_PERCENT = 1;

    // Searches (P2, P3 and P5)

    /** A copy answers for so long after it was shown to be current. */
    public static final long PROOF_LEASE = 10_000;

    /** A copy that its writer has dropped from the head may go on serving for so long. */
    public static final long DROPPED_COPY_SERVES = 10_100;

    // Names of indices and aliases

    /** No request goes by a catalog that is older than this, unless it allows older answers. */
    public static final long CATALOG_MAX_AGE = 30_000;

    /** A refresh waits so long for a node that it cannot tell of new names. */
    public static final long OLD_CATALOGS_LAST = 30_600;

    /**
     * A node takes its catalog to be complete for so long after a word from the controller, or a read of it. A change that an absent
     * node did not confirm is acknowledged no sooner.
     */
    public static final long CATALOG_LEASE = 1_500;

    // Membership

    /** A controller may vouch for nodes for so long after a read of the roll. */
    public static final long ROLL_LEASE = 14_000;

    /** It must also have been answered by most nodes within this time. */
    public static final long ANSWER_LEASE = 1_500;

    /** A node trusts that its name is its own for so long after it was vouched for, or read the roll. */
    public static final long NAME_LEASE = 4_000;

    /** For how long a controller uses one finding that it may vouch. */
    public static final long FINDING_LASTS = 100;

    // Writes (P1)

    /** Nothing that a request causes begins later than this after its arrival. */
    public static final long REQUEST_DEADLINE = 30_000;

    /** A call between nodes may be carried out so long after its sender's deadline, since their clocks are matched only so well. */
    public static final long CALL_MOST_AHEAD = 2_000;

    /** A primary refuses a call that was sent longer ago than this. */
    public static final long CALL_MOST_BEHIND = 120_000;

    /** A primary keeps a batch's outcome for so long, to answer a retry without applying it again. */
    public static final long BATCH_OUTCOME_KEPT = 60_000;

    /** It remembers for so long which of a sender's batches it must no longer apply. */
    public static final long SENDER_KEPT = 600_000;

    /** It remembers for so long when its checkpoints were written, to tell what came after a deletion by query. */
    public static final long WRITE_TIMES_KEPT = 120_000;

    // Takeovers (P4)

    /** A writer that has found its head unsealed acknowledges on its witnesses' receipts alone for so long. */
    public static final long UNSEALED_LEASE = 5_000;

    /** A takeover that reaches no reliable witness waits so long between sealing the head and sealing the log. */
    public static final long BETWEEN_SEALS = 5_200;

    /** A witness that is silent or refuses calls for so long counts as gone, or one cut link would hold up a failover for good. */
    public static final long WITNESS_AWAITED = 8_000;

    // Another region (P6)

    /** A node takes it that no other region writes in the place of its indices for so long after a read of the catalog. */
    public static final long UNFENCED_LEASE = 5_000;

    /** A region that has fenced another's index waits so long before it takes writes, or says that the other has stopped. */
    public static final long FENCE_STANDS = 5_100;

    // Jobs

    /** A job's runner goes on for so long after it last saw its name in the job's record. */
    public static final long RUNNER_LEASE = 60_000;

    /** A primary refuses the steps of a job for so long after that has ended. */
    public static final long ENDED_JOB_KEPT = 600_000;

    static {
        requireOutlasts(DROPPED_COPY_SERVES, PROOF_LEASE, "a dropped copy's files could go while it serves them");
        requireOutlasts(OLD_CATALOGS_LAST, CATALOG_MAX_AGE, "a search could miss an index whose refresh has returned");
        requireOutlasts(CATALOG_MAX_AGE, CATALOG_LEASE, "a catalog could count as complete when it is too old to use");
        requireOutlasts(ROLL_LEASE, PROOF_LEASE, "an outage of the store could stop searches while proofs still hold");
        requireOutlasts(BATCH_OUTCOME_KEPT, REQUEST_DEADLINE + CALL_MOST_AHEAD, "a retry could lose its outcome");
        requireOutlasts(SENDER_KEPT, CALL_MOST_BEHIND + CALL_MOST_AHEAD, "a delayed retry could be applied twice");
        requireOutlasts(WRITE_TIMES_KEPT, REQUEST_DEADLINE + CALL_MOST_AHEAD, "a deletion could take newer documents");
        requireOutlasts(BETWEEN_SEALS, UNSEALED_LEASE, "a deposed writer could acknowledge past a lost seal");
        requireOutlasts(FENCE_STANDS, UNFENCED_LEASE, "an old leader's copy could claim to be current");
        requireOutlasts(
                WITNESS_AWAITED, UNSEALED_LEASE, "a takeover could give up on witnesses while their receipts count");
        requireOutlasts(
                ENDED_JOB_KEPT,
                RUNNER_LEASE + REQUEST_DEADLINE + CALL_MOST_BEHIND,
                "a replaced runner could write after its job has ended");
    }

    private SafetyTimes() {}

    /** How long to wait for a lease that a controller may have given. One clock may be slow, and the finding may be old. */
    public static long outlasting(long lease) {
        return lease + 2 * DRIFT_PERCENT * lease / 100 + FINDING_LASTS;
    }

    /** Throws unless the wait ends after the lease, also if that is counted on a slow clock. */
    static void requireOutlasts(long wait, long lease, String otherwise) {
        if (100 * wait < (100 + DRIFT_PERCENT) * lease)
            throw new IllegalStateException(wait + " ms do not outlast " + lease + " ms, so " + otherwise);
    }
}
