package io.sluice.transport;

/** The times by which nodes judge each other, in milliseconds. */
public final class FailureTimers {
    /** The controller probes every node at least this often. */
    public static final long LONGEST_PROBE_GAP = 500;

    /** After this a node, or a controller, is taken to be gone. Writes must resume within 4 s, and a takeover needs the rest. */
    public static final long SILENCE = 4 * LONGEST_PROBE_GAP;

    /** For how long a node reports that it cannot reach another, so that several probes carry it. */
    public static final long COMPLAINT_LASTS = 4 * LONGEST_PROBE_GAP;

    /** By how much complaints about a node can outlive its return. */
    public static final long COMPLAINT_LAG = COMPLAINT_LASTS + 2 * LONGEST_PROBE_GAP;

    /** How long one of a pair waits for the other, if they have been slow within {@link #PAIR_MEMORY}. */
    public static final long PAIR_PATIENCE = 10_000;

    public static final long PAIR_MEMORY = 3 * PAIR_PATIENCE;

    private FailureTimers() {}
}
