package io.sluice.blob;

/** The order in which a node spends its share of the request cap. */
public enum Priority {
    /** Freshness proofs, the log, checkpoints and takeover. These never queue, and have their own connections. */
    URGENT,
    RECOVERY,
    MERGE,
    CLEANUP
}
