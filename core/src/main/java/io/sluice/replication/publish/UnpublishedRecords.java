package io.sluice.replication.publish;

import io.sluice.id.ShardId;
import io.sluice.shard.Freshness;
import java.util.function.UnaryOperator;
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
        // In this order, another thread that looks at the log first and at this next cannot miss the mark.
        capturedFrom = log.mark(shard);
        capturedFrom = log.takeMark(shard);
    }

    void onCapturePublished() {
        capturedFrom = null;
    }

    boolean exist() {
        return oldest() != null;
    }

    /** They fall due by that refresh interval too, though no earlier than now. */
    void onInterval(long millis, long now) {
        UnaryOperator<WriterLog.Mark> hastened = mark -> mark.dueBy(Math.max(now, mark.madeAt() + millis));
        log.changeMark(shard, hastened);
        WriterLog.Mark captured = capturedFrom;
        if (captured != null) capturedFrom = hastened.apply(captured);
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
        long overdueMillis = Math.max(overdueMillis(log.mark(shard), now), overdueMillis(capturedFrom, now));
        if (overdueMillis <= Freshness.LIMIT_MILLIS) return null;
        return "shard " + shard + " has not been able to publish for " + overdueMillis + " ms (limit "
                + Freshness.LIMIT_MILLIS + " ms), so new writes could not be searched";
    }

    private static long overdueMillis(WriterLog.@Nullable Mark mark, long now) {
        return mark == null ? 0 : now - mark.dueAt();
    }

    private WriterLog.@Nullable Mark oldest() {
        WriterLog.Mark captured = capturedFrom;
        return captured != null ? captured : log.mark(shard);
    }
}
