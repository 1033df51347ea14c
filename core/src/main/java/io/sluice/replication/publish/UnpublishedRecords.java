package io.sluice.replication.publish;

import io.sluice.id.ShardId;
import io.sluice.shard.Freshness;
import org.jspecify.annotations.Nullable;

/** Where in the log one shard's records begin that no published checkpoint has. Those of a capture count until it is published. */
final class UnpublishedRecords {
    private final WriterLog log;
    private final ShardId shard;
    private volatile WriterLog.@Nullable Mark capturedFrom;

    UnpublishedRecords(WriterLog log, ShardId shard) {
        this.log = log;
        this.shard = shard;
    }

    /** Call it first: a record appended from here on makes a new mark, whether or not the capture has it. */
    void onCaptureBegins() {
        capturedFrom = log.takeMark(shard);
    }

    void onCapturePublished() {
        capturedFrom = null;
    }

    /** The first slot with a record that the newest stored checkpoint lacks. */
    long firstSlot(boolean captureIsStored) {
        WriterLog.Mark mark = captureIsStored ? log.mark(shard) : oldest();
        return mark == null ? Long.MAX_VALUE : mark.slot();
    }

    /** Whether they keep half of the log, or more, from being trimmed. */
    boolean pinLog() {
        WriterLog.Mark oldest = oldest();
        return oldest != null && log.isHalfFullSince(oldest);
    }

    /** Why the shard is too far behind with publishing to take writes, or null. A pause counts. Any thread may call it. */
    @Nullable
    String refusal(long now) {
        WriterLog.Mark oldest = oldest();
        long overdueMillis = oldest == null ? 0 : now - oldest.dueAt();
        if (overdueMillis <= Freshness.LIMIT_MILLIS) return null;
        return "shard " + shard + " has not been able to publish for " + overdueMillis + " ms (limit "
                + Freshness.LIMIT_MILLIS + " ms), so new writes could not be searched";
    }

    private WriterLog.@Nullable Mark oldest() {
        WriterLog.Mark captured = capturedFrom;
        return captured != null ? captured : log.mark(shard);
    }
}
