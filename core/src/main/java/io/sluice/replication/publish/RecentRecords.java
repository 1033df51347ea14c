package io.sluice.replication.publish;

import io.sluice.format.LogSlot;
import io.sluice.id.ShardId;
import io.sluice.replication.message.NodeContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A primary term's way into the log. While it keeps a history, this stamps the records, and holds those that no chapter has yet, so that
 * no slot need be read back. What does not fit is left to the log. Any thread may append, and only fibers do the rest.
 */
final class RecentRecords {
    static final long NO_SLOT = Long.MAX_VALUE;

    /** Once half of the room is taken, a shard with this small a part of it has a chapter's worth. */
    private static final int PARTS_OF_ROOM = 64;

    /**
     * The records in the slots that are stored.
     *
     * @param whole false if some did not fit, so that the slots must be read
     */
    record Cut(long fromSlot, long toSlot, List<LogSlot.Item> records, boolean whole) {}

    private record Kept(LogSlot.Item record, CompletableFuture<Void> stored) {}

    private final NodeContext node;
    private final WriterLog log;
    private final ShardId shard;
    private final long term;
    private final AtomicLong writersBytes;
    private final long roomBytes;
    private final Runnable onFull;
    private final Deque<Kept> kept = new ArrayDeque<>();
    private boolean recording;
    private long bytes;
    private long firstSlot = NO_SLOT;
    private long highestStamp;
    private CompletableFuture<Void> last = CompletableFuture.completedFuture(null);

    /** The last record that did not fit is in a slot below this. */
    private long lacksBelow;

    /** @param writersBytes what all of the writer's shards hold */
    RecentRecords(NodeContext node, WriterLog log, ShardId shard, long term, AtomicLong writersBytes, Runnable onFull) {
        this.node = node;
        this.log = log;
        this.shard = shard;
        this.term = term;
        this.writersBytes = writersBytes;
        this.roomBytes = node.logBytes() / 2;
        this.onFull = onFull;
    }

    /** As {@link WriterLog#append}. */
    synchronized CompletableFuture<Void> append(byte[] payload, long dueAt, LongConsumer onConfirmed) {
        if (!recording) return log.append(new LogSlot.Item(shard, term, payload), dueAt, onConfirmed);
        var record =
                new LogSlot.Item(shard, term, payload, Math.max(1, node.fibers().wallMillis()));
        highestStamp = Math.max(highestStamp, record.stampMillis());
        if (firstSlot == NO_SLOT) firstSlot = log.confirmedSlots();
        last = log.append(record, dueAt, onConfirmed);
        if (writersBytes.get() + payload.length > roomBytes) {
            lacksBelow = log.usedSlots();
        } else {
            kept.add(new Kept(record, last));
            count(payload.length);
        }
        if (isFull()) onFull.run();
        return last.copy();
    }

    synchronized void start() {
        recording = true;
    }

    /** Frees the memory. The log is held as before. */
    synchronized void stop() {
        recording = false;
        kept.clear();
        count(-bytes);
    }

    /** No history needs the records so far. */
    synchronized void letGo() {
        stop();
        firstSlot = NO_SLOT;
    }

    /** Whether they should go into a chapter before its time. */
    synchronized boolean isFull() {
        return lacksBelow > firstSlot
                || bytes >= node.packBytes()
                || (writersBytes.get() > roomBytes / 2 && bytes > roomBytes / PARTS_OF_ROOM);
    }

    /** No record that a chapter lacks is in an earlier slot. */
    synchronized long firstSlot() {
        return firstSlot;
    }

    /** Of the records that no chapter has, and perhaps a few before them. */
    synchronized long highestStamp() {
        return highestStamp;
    }

    /** Completes once all that were stamped so far are stored. */
    synchronized CompletableFuture<Void> stored() {
        return last;
    }

    /** Null if there are none. A slot's futures complete in the step that counts it as stored, so the two agree. */
    synchronized @Nullable Cut cut() {
        long toSlot = log.confirmedSlots();
        if (firstSlot >= toSlot) return null;
        List<LogSlot.Item> records = kept.stream()
                .takeWhile(each -> isStored(each.stored()))
                .map(Kept::record)
                .toList();
        return new Cut(firstSlot, toSlot, records, lacksBelow <= firstSlot);
    }

    private static boolean isStored(CompletableFuture<Void> record) {
        return record.isDone() && !record.isCompletedExceptionally();
    }

    /** A history that has these is known to be stored. */
    synchronized void onArchived(Cut cut) {
        if (!recording) return;
        cut.records().forEach(_ -> count(-kept.remove().record().payload().length));
        boolean lacksSome = lacksBelow > cut.toSlot();
        firstSlot = kept.isEmpty() && !lacksSome ? NO_SLOT : cut.toSlot();
        if (!lacksSome)
            highestStamp = kept.stream()
                    .mapToLong(each -> each.record().stampMillis())
                    .max()
                    .orElse(0);
    }

    private void count(long moreBytes) {
        bytes += moreBytes;
        writersBytes.addAndGet(moreBytes);
    }
}
