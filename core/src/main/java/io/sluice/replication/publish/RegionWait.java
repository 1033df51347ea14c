package io.sluice.replication.publish;

import io.sluice.blob.BlobException;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.MergeReceipt;
import io.sluice.replication.message.NodeContext;
import java.util.function.BooleanSupplier;

/**
 * Holds one shard's large merges back until the region that follows it has them too, or its searches would be stale meanwhile. The wait is
 * bounded, so a slow or dead follower costs only a few more segments.
 */
final class RegionWait {
    /** For a head to name the merge, and the follower to say that it has begun. */
    private static final long NOTICE_MILLIS = 4_000;

    /** After a follower has missed that time, it is waited for only if it has spoken already. */
    private static final long SILENT_MILLIS = 60_000;

    /** A follower must fetch a merge, store it and pass it to its replicas at this speed. */
    private static final long SLOWEST_BYTES_PER_MILLI = 10_000;

    /** Every shard may be waiting at once, so each looks this often at most, and less often the longer it has waited. */
    private static final long POLL_MILLIS = 1_000;

    private static final int WAIT_PER_POLL = 3;

    private final NodeContext node;
    private final BooleanSupplier wanted;
    private long silentUntil;

    RegionWait(NodeContext node, BooleanSupplier wanted) {
        this.node = node;
        this.wanted = wanted;
    }

    void await(String key, long bytes, long pendingSince) {
        long deadline = node.now() + 2 * NOTICE_MILLIS + bytes / SLOWEST_BYTES_PER_MILLI;
        Requests requests = node.bucket().requests(Priority.MERGE, wanted).givingUp((_, _) -> node.now() >= deadline);
        boolean begun = false;
        try {
            // No follower is quicker.
            if (node.now() >= silentUntil)
                node.fibers().sleep(Math.max(0, pendingSince + 2 * POLL_MILLIS - node.now()));
            while (wanted.getAsBoolean() && node.now() < deadline) {
                MergeReceipt receipt = MergeReceipt.read(requests, key);
                begun |= receipt != null;
                if (receipt == MergeReceipt.READY || (!begun && node.now() < silentUntil)) return;
                if (!begun && node.now() - pendingSince >= NOTICE_MILLIS) {
                    silentUntil = node.now() + SILENT_MILLIS;
                    return;
                }
                long gap = begun ? Math.max(POLL_MILLIS, (node.now() - pendingSince) / WAIT_PER_POLL) : POLL_MILLIS;
                node.fibers().sleep(Math.clamp(deadline - node.now(), 0, gap));
            }
        } catch (BlobException _) {
            // The merge goes ahead without it.
        }
    }
}
