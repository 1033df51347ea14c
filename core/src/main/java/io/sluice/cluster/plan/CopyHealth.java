package io.sluice.cluster.plan;

import io.sluice.cluster.NodeStatus.CopyStatus;
import io.sluice.id.CheckpointId;
import org.jspecify.annotations.Nullable;

/** How long a copy that is not serving has gone without progress. */
record CopyHealth(long progress, CheckpointId applied, boolean failed, long sinceMillis) {
    private static final long FAILED_FOR_MILLIS = 5_000;
    private static final long STALLED_FOR_MILLIS = 60_000;
    private static final long HELD_BACK_FOR_MILLIS = 600_000;

    static CopyHealth observe(@Nullable CopyHealth before, @Nullable CopyStatus copy, long nowMillis) {
        // A copy that is being reopened is in no status.
        if (copy == null && before != null && before.failed) return before;
        CopyHealth now = copy == null
                ? new CopyHealth(0, CheckpointId.NONE, false, nowMillis)
                : new CopyHealth(copy.progress(), copy.applied(), copy.failure() != null, nowMillis);
        if (before == null || before.failed != now.failed) return now;
        // Bytes that a failed disk cannot keep are not progress.
        boolean stuck = now.failed || (before.progress == now.progress && before.applied.equals(now.applied));
        return stuck ? before : now;
    }

    /** A copy that has served has nearly all its files, so it is worth a long wait while the shard can do without it. */
    boolean isHopeless(boolean canBeSpared, long nowMillis) {
        boolean heldBack = canBeSpared && !applied.equals(CheckpointId.NONE);
        return nowMillis - sinceMillis
                >= (failed ? FAILED_FOR_MILLIS : heldBack ? HELD_BACK_FOR_MILLIS : STALLED_FOR_MILLIS);
    }
}
