package io.sluice.replication.publish;

import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus.CopyStatus;

/**
 * Gets a primary ready for a planned move. Writes wait while its last checkpoint is published and fetched, so the bulk of that
 * is done beforehand, and the controller is told while it is not.
 */
final class HandOverPreparation {
    private static final long REFRESH_MILLIS = 1_000;

    /** By then the controller has heard that a copy which still fetches a checkpoint does not keep up. */
    private static final long LAG_SHOWS_AFTER_MILLIS = CopyStatus.KEEPS_UP_MILLIS + 1_000;

    private boolean planned;
    private boolean flushed;
    private long largeUntil = Long.MIN_VALUE;

    /** Returns whether a move has just come into sight. */
    boolean onAssignment(Layout.Assignment assignment) {
        boolean before = planned;
        planned = assignment.goal().copies().stream().limit(1).anyMatch(assignment.replicas()::contains);
        flushed &= planned;
        return planned && !before;
    }

    boolean isPlanned() {
        return planned;
    }

    long shorten(long refreshMillis) {
        return planned ? Math.min(refreshMillis, REFRESH_MILLIS) : refreshMillis;
    }

    /** A refresh has ended that began after the move was planned. */
    void onRefreshed() {
        flushed = planned;
    }

    void onLargeCheckpoint(long now) {
        largeUntil = now + LAG_SHOWS_AFTER_MILLIS;
    }

    boolean hasBacklog(long refreshMillis, long now) {
        return (refreshMillis > REFRESH_MILLIS && !flushed) || now < largeUntil;
    }
}
