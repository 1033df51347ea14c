package io.sluice.replication.publish;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Hedging;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.id.ShardId;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Signal;
import io.sluice.shard.DeposedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A writer's log: records of all its shards, cut into numbered slots that are each created once. A record is durable
 * when its slot and all before it are stored. Whoever takes over creates a seal in the first free slot, so a slot that
 * is confirmed is always replayed. Any thread may append.
 */
final class WriterLog {
    static final long INTERVAL_MILLIS = 100;

    /** While the store is slow, slots grow in place of multiplying. */
    private static final int MAX_UPLOADS = 8;

    private static final long MAX_BACKLOG_BYTES = 64L << 20;

    /** Where a shard's unpublished records begin, and by when the first of them should be published. */
    record Mark(long slot, long bytesBefore, long dueAt) {}

    private static final class Slot {
        final long number;
        final List<LogSlot.Item> items = new ArrayList<>();
        final CompletableFuture<Void> confirmed = new CompletableFuture<>();
        long bytes;
        boolean needed;
        boolean stored;

        Slot(long number) {
            this.number = number;
        }
    }

    private final NodeContext node;
    private final String writer;
    private final Requests requests;
    private final Runnable onSealed;
    private final Signal wake;

    /** For fibers only, in slot order. */
    private final Deque<Slot> uploading = new ArrayDeque<>();

    private final Map<ShardId, Mark> marks = new HashMap<>();
    private Slot open = new Slot(0);
    private long appendedBytes;
    private long confirmedBytes;
    private long confirmedSlots;
    private boolean ended;

    WriterLog(NodeContext node, String writer, Requests requests, Runnable onSealed) {
        this.node = node;
        this.writer = writer;
        this.requests = requests.hedged(new Hedging(0.05));
        this.onSealed = onSealed;
        this.wake = new Signal(node.fibers());
    }

    synchronized CompletableFuture<Void> append(ShardId shard, long term, byte[] payload, long dueAt) {
        if (!ended) {
            marks.putIfAbsent(shard, new Mark(open.number, appendedBytes, dueAt));
            open.items.add(new LogSlot.Item(shard, term, payload));
            open.bytes += payload.length;
            appendedBytes += payload.length;
        }
        return confirm();
    }

    /** The open slot is sent after this call, so storing it shows that the log was still unsealed then. */
    synchronized CompletableFuture<Void> confirm() {
        if (!open.needed) wake.raise();
        open.needed = true;
        // A copy, so that one caller's timeout cannot complete the others' futures.
        return open.confirmed.copy();
    }

    synchronized boolean full() {
        return appendedBytes - confirmedBytes > MAX_BACKLOG_BYTES;
    }

    synchronized long confirmedSlots() {
        return confirmedSlots;
    }

    /** The start of the shard's records since {@link #takeMark}, or null if it has none. */
    synchronized @Nullable Mark mark(ShardId shard) {
        return marks.get(shard);
    }

    synchronized @Nullable Mark takeMark(ShardId shard) {
        return marks.remove(shard);
    }

    /** How much a takeover would have to read because of this shard. */
    synchronized long bytesSinceMark(ShardId shard) {
        Mark mark = marks.get(shard);
        return mark == null ? 0 : appendedBytes - mark.bytesBefore();
    }

    /** Fails everything that is not confirmed, now and later. */
    void end(DeposedException cause) {
        Slot last;
        synchronized (this) {
            ended = true;
            last = open;
        }
        uploading.forEach(slot -> slot.confirmed.completeExceptionally(cause));
        last.confirmed.completeExceptionally(cause);
        wake.raise();
    }

    /** The fiber that cuts slots. A quiet log sends its next record at once. */
    void run() {
        while (!isEnded()) {
            Slot slot = uploading.size() < MAX_UPLOADS ? cut() : null;
            if (slot == null) {
                wake.await(Fibers.FOREVER);
                continue;
            }
            uploading.add(slot);
            node.fibers().start(() -> upload(slot));
            node.fibers().sleep(millisToNextBeat());
        }
    }

    /** All writers cut at the same wall-clock instants, so that a bulk waits for one cut and not for the last of many. */
    private long millisToNextBeat() {
        long interval = Math.round(INTERVAL_MILLIS * node.bucket().budget().logStretch());
        long wait = interval - Math.floorMod(node.fibers().wallMillis(), interval);
        return wait < interval / 2 ? wait + interval : wait;
    }

    private synchronized boolean isEnded() {
        return ended;
    }

    private synchronized @Nullable Slot cut() {
        if (!open.needed) return null;
        Slot slot = open;
        open = new Slot(slot.number + 1);
        return slot;
    }

    private void upload(Slot slot) {
        try {
            byte[] bytes = node.fibers().call(new LogSlot(false, slot.items)::encode);
            Requests.Outcome outcome = requests.write(Keys.log(writer, slot.number), bytes, BlobStore.Condition.ABSENT);
            slot.stored = outcome instanceof Requests.Outcome.Won;
        } catch (CancellationException _) {
            return;
        }
        if (!slot.stored) onSealed.run();
        while (!uploading.isEmpty() && uploading.getFirst().stored) {
            Slot done = uploading.removeFirst();
            synchronized (this) {
                confirmedSlots = done.number + 1;
                confirmedBytes += done.bytes;
            }
            done.confirmed.complete(null);
        }
        wake.raise();
    }
}
