package io.sluice.replication.publish;

import io.sluice.format.LogSlot;
import io.sluice.replication.message.NodeContext;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * How much of a writer's log a takeover would have to read, and whether that is too much. It counts from the start in the
 * last stored head, so it includes what is being captured or uploaded, and what other shards add behind one that is stuck.
 * Not thread-safe.
 */
final class LogLength {
    /** Small slots cost a takeover requests, not bytes. This is over three minutes of them. */
    static final int MAX_SLOTS = 2_000;

    /** A shard that holds so many back publishes early. Slots that leave on the beat never come to that. */
    static final int MANY_SLOTS = MAX_SLOTS / 4;

    private final long limitBytes;

    /** For each closed slot from the start on, the bytes appended up to its end. */
    private final Deque<Long> slotEnds = new ArrayDeque<>();

    private long startSlot;
    private long startBytes;
    private long storedBytes;
    private long appendedBytes;

    /** Of batches that have been let in, and are still being applied. */
    private long admittedBytes;

    LogLength(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    void onAdmitted(long bytes) {
        admittedBytes += bytes;
    }

    void onAdmissionEnded(long bytes) {
        admittedBytes -= bytes;
    }

    /** Returns whether the log has grown by enough to look for shards that pin it. */
    boolean onAppended(long bytes) {
        long step = Math.max(1, limitBytes / 12);
        appendedBytes += bytes;
        return appendedBytes / step != (appendedBytes - bytes) / step;
    }

    /** Returns the same as {@link #onAppended}. */
    boolean onSlotClosed() {
        slotEnds.add(appendedBytes);
        return slotEnds.size() == MANY_SLOTS + 1;
    }

    /** Whether a slot may leave early for few bytes. Those never bring the log near its limit. */
    boolean hasSlotsToSpare() {
        return slotEnds.size() < MAX_SLOTS / 2 - LogSlot.MAX_IN_FLIGHT;
    }

    /** Whether a batch has been let in that may still append. */
    boolean isApplying() {
        return admittedBytes > 0;
    }

    void onStored(long bytes) {
        storedBytes += bytes;
    }

    void onStartPublished(long slot) {
        for (; startSlot < slot; startSlot++) startBytes = slotEnds.remove();
    }

    long appendedBytes() {
        return appendedBytes;
    }

    long unpublishedBytes() {
        return appendedBytes - startBytes;
    }

    /** A takeover reads whole slots, and several must fit in its memory. */
    long fullSlotBytes() {
        return limitBytes / 16;
    }

    /** With this much, which is 48 to 96 KB, a busy shard's slot is worth a request ahead of the beat (journal/early-slots.md). */
    long earlySlotBytes() {
        return limitBytes / 768;
    }

    /** Whether it is time to publish what was appended from there on, so that the rest of the limit covers the publishing. */
    boolean isLongSince(long bytesBefore) {
        return appendedBytes - bytesBefore > limitBytes / 2;
    }

    boolean isLong() {
        return isLongSince(startBytes) || slotEnds.size() >= MAX_SLOTS;
    }

    /** Why no more batches should be let in, or null. A busy shard leaves the last of the room to the others. */
    @Nullable
    String refusal(boolean busy) {
        return refusalOf(0, busy);
    }

    /**
     * The same for a batch, which must fit. One of over half the limit needs only half, since a shorter log is not published early,
     * and it could wait for ever.
     */
    @Nullable
    String refusalOf(long batchBytes, boolean busy) {
        long fitting = Math.max(limitBytes / 2, limitBytes - batchBytes);
        return refusal(
                busy ? Math.min(fitting, NodeContext.forBusyShards(limitBytes)) : fitting,
                unpublishedBytes() + admittedBytes);
    }

    /** Whether what is appended so far leaves room for a busy shard, whatever is on its way. */
    boolean hasRoom() {
        return refusal(NodeContext.forBusyShards(limitBytes), unpublishedBytes()) == null;
    }

    private @Nullable String refusal(long limit, long bytes) {
        if (appendedBytes - storedBytes > limit / 2) return "the blob store is not keeping up with this node's log";
        if (bytes < limit && slotEnds.size() < MAX_SLOTS) return null;
        return "publishing is not keeping up: this node's log holds " + bytes + " unpublished bytes in "
                + slotEnds.size() + " objects (limits " + limit + " and " + MAX_SLOTS + ")";
    }
}
