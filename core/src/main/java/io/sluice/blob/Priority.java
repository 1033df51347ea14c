package io.sluice.blob;

/**
 * The order in which a node spends its share of the request cap. Each priority also has streams of its own, since a
 * transfer can hold one for minutes, and a short one must not wait for that.
 */
public enum Priority {
    /** Freshness proofs, the log, checkpoints and takeover. These wait only for the node's {@link Pace}, and have their own connections. */
    URGENT(Integer.MAX_VALUE),
    /** A serving copy that lacks too much to fetch as urgent. */
    CATCH_UP(16),
    /** A copy that is not serving yet. */
    RECOVERY(24),
    /** What a partial copy still lacks. */
    BACKFILL(24),
    /** A few kilobytes of that, which a read is waiting for. There may be more than any cap allows, and only the backfill ends them. */
    ON_DEMAND(16),
    MERGE(8),
    /** A merged segment of more than one part. It is in no hurry, and each stream takes its part of the link from packs. */
    LARGE_MERGE(2),
    CLEANUP(8);

    /** How many of its requests may be under way on a node. */
    final int streams;

    Priority(int streams) {
        this.streams = streams;
    }
}
