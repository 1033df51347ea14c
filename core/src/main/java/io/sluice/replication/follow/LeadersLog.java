package io.sluice.replication.follow;

import io.sluice.replication.message.NodeContext;
import java.util.List;

/**
 * Keeps a node's importers informed of one writer's log in another region, whose store does not expect their requests. Each slot costs one, and
 * most are in a checkpoint a moment later. So while checkpoints come briskly it reads none, and only finds a slot that is still free. The
 * checkpoint that reaches that slot has every write that was acknowledged by then. For fibers only.
 */
final class LeadersLog {
    private static final long READ_EVERY_MILLIS = 500;
    private static final long READ_SELDOM_MILLIS = 1_000;

    /** A little over the usual refresh interval. A forced promotion keeps no more than has been read. */
    private static final long CHECKPOINT_AWAITED_MILLIS = 1_600;

    /** While the store refuses requests, the leader's writes come first. This still leaves the copies time to keep serving. */
    private static final long AWAITED_SPARINGLY_MILLIS = 5_000;

    /** Fewer slots cost no more to read than to pass over. */
    private static final int LEAST_SKIPPED = 3;

    private static final int MOST_PROBES = 3;

    private final NodeContext node;
    private final String writer;
    private long start = -1;
    private long movedAt;

    /** By how many slots the log's start last moved, or 0 if that was long in coming. */
    private long step;

    /** How many slots the next checkpoint will cover at least, by the last two. */
    private long expected;

    private boolean probeDue;
    private boolean busy;
    private long readAt = -READ_SELDOM_MILLIS;
    private int lastFound;

    LeadersLog(NodeContext node, String writer) {
        this.node = node;
        this.writer = writer;
    }

    /** A head has said where the log starts. Returns whether that is news. */
    boolean onStart(long slot) {
        if (slot <= start) return false;
        long moved = start < 0 || isCheckpointLate() ? 0 : slot - start;
        expected = step == 0 ? moved : Math.min(step, moved);
        step = moved;
        start = slot;
        movedAt = node.now();
        probeDue = true;
        return true;
    }

    /** Sends the requests that are due, if any. */
    void tend(List<Copy> copies) {
        if (busy) return;
        busy = true;
        try {
            if (!skipsSlots(copies)) read(copies);
            else if (probeDue) probe(copies);
        } finally {
            busy = false;
        }
    }

    private boolean skipsSlots(List<Copy> copies) {
        long mostBlindMillis = isSparing() ? AWAITED_SPARINGLY_MILLIS : LogWatch.READ_LOG_AFTER_MILLIS;
        return (expected >= LEAST_SKIPPED || isSparing())
                && !isCheckpointLate()
                && copies.stream().allMatch(copy -> copy.unseen().blindForMillis() <= mostBlindMillis);
    }

    private boolean isCheckpointLate() {
        return node.now() - movedAt > (isSparing() ? AWAITED_SPARINGLY_MILLIS : CHECKPOINT_AWAITED_MILLIS);
    }

    private boolean isSparing() {
        return node.bucket().budget().wasRefusedLately();
    }

    private void read(List<Copy> copies) {
        if (node.now() - readAt < (lastFound == 0 || isSparing() ? READ_SELDOM_MILLIS : READ_EVERY_MILLIS)) return;
        readAt = node.now();
        lastFound = new LogScan(node, writer, copies).readFor(copies, lastFound);
    }

    /** The best slot is the last that the next checkpoint will reach. An earlier one may be taken, and a later one counts a checkpoint later. */
    private void probe(List<Copy> copies) {
        probeDue = false;
        LogScan scan = new LogScan(node, writer, copies);
        long slot = start + expected - expected / 8;
        for (int probes = 1; !scan.probe(slot) && probes < MOST_PROBES; probes++) slot += 1 + expected / 2;
    }
}
