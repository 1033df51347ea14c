package io.sluice.replication.publish;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Hedging;
import io.sluice.blob.RequestBudget;
import io.sluice.blob.Requests;
import io.sluice.error.SluiceException;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Stored;
import io.sluice.id.ShardId;
import io.sluice.replication.message.NodeContext;
import io.sluice.replication.takeover.WitnessReceipts;
import io.sluice.runtime.Changes;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Signal;
import io.sluice.runtime.Trace;
import io.sluice.shard.Admission;
import io.sluice.shard.DeposedException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A writer's log: records of all its shards, cut into numbered slots that are each created once. A record is durable
 * when its slot and all before it are stored. Whoever takes over creates a seal in the first free slot, so a slot that
 * is confirmed is always replayed. Any thread may append.
 *
 * <p>A slot with no records is never stored. Its callers want to know that the log is not sealed, and a read of the head shows
 * that, since the head is sealed first. So a log that refuses writes does not grow at all.
 */
final class WriterLog {
    static final long INTERVAL_MILLIS = 100;

    /** A slot has left within about this long of its beat, and no longer competes for the cores. */
    private static final long SENDING_MILLIS = 5;

    /** Closer than this, slots would only wait for one of {@link #MAX_UPLOADS}. */
    private static final long LEAST_GAP_MILLIS = 5;

    /** How long a quiet log waits for the rest of the callers who came together last time. */
    private static final long GATHERING_MILLIS = 10;

    /** Of the node's share of requests. Deleting those slots takes as much again. */
    private static final double SHARE_FOR_SLOTS = 0.25;

    /** While the store is slow, slots grow in place of multiplying. */
    private static final int MAX_UPLOADS = LogSlot.MAX_IN_FLIGHT;

    /** With slots this far apart the store is short of requests, and a second slot would only take a turn from the first or from a pack. */
    private static final long SINGLE_FILE_MILLIS = 400;

    /** A checkpoint that is stuck must not stop the log. */
    private static final long YIELDS_FOR_MILLIS = 4_000;

    /** A log that has been full for this long is stuck, and its writes are refused without a wait. */
    private static final long ROOM_PATIENCE_MILLIS = 3_000;

    /** A read of the head that fails for this long holds up no stored slot any more: the head is written instead. */
    private static final long READ_PATIENCE_MILLIS = 500;

    /** Where and when a shard's unpublished records begin, and when the first of them to fall due does so. */
    record Mark(long slot, long bytesBefore, long madeAt, long dueAt) {
        Mark dueBy(long at) {
            return at < dueAt ? new Mark(slot, bytesBefore, madeAt, at) : this;
        }
    }

    /** Why a slot is cut when it is. */
    private enum Cue {
        BEAT,
        LOAD,
        CALLERS_BACK
    }

    private static final class Slot {
        final long number;
        final List<LogSlot.Item> items = new ArrayList<>();
        final List<LongConsumer> onConfirmed = new ArrayList<>();
        final CompletableFuture<Void> confirmed = new CompletableFuture<>();
        long bytes;
        long neededAt;
        long answeredAt;
        boolean needed;
        boolean stored;

        Slot(long number) {
            this.number = number;
        }

        long nextNumber() {
            return items.isEmpty() ? number : number + 1;
        }
    }

    private final NodeContext node;
    private final String writer;
    private final Requests writes;
    private final Requests reads;
    private final WitnessReceipts receipts;
    private final Consumer<String> onSealed;
    private final Runnable onGrown;
    private final Signal wake;
    private final Signal slotStored;
    private final Changes shrunk;

    /** For fibers only, in slot order. */
    private final Deque<Slot> uploading = new ArrayDeque<>();

    private final Deque<Slot> awaitingReceipts = new ArrayDeque<>();
    private final Deque<Slot> closed = new ArrayDeque<>();
    private final Map<ShardId, Mark> marks = new HashMap<>();
    private final LogLength length;
    private final ReturningCallers callers = new ReturningCallers();
    private Slot open = new Slot(0);
    private CompletableFuture<Cue> worthSendingEarly = new CompletableFuture<>();
    private boolean mayHurry;
    private long storedSlots;
    private long confirmedSlots;
    private long lastHadRoomAt;
    private boolean ended;

    /** {@code onSealed} is told which object was, and {@code onGrown} runs on whichever thread appends. */
    WriterLog(
            NodeContext node,
            String writer,
            Requests requests,
            WitnessReceipts receipts,
            Consumer<String> onSealed,
            Runnable onGrown) {
        this.node = node;
        this.writer = writer;
        this.writes = requests.hedged(new Hedging(0.07));
        this.reads = requests.hedged(new Hedging(0.05));
        this.receipts = receipts;
        this.onSealed = onSealed;
        this.onGrown = onGrown;
        this.wake = new Signal(node.fibers());
        this.slotStored = new Signal(node.fibers());
        this.shrunk = new Changes(node.fibers());
        this.length = new LogLength(node.logBytes());
    }

    /** @param onConfirmed is given the record's slot on a fiber, in the step that counts it as confirmed, and before any caller is told */
    synchronized CompletableFuture<Void> append(LogSlot.Item item, long dueAt, LongConsumer onConfirmed) {
        byte[] payload = item.payload();
        if (!ended) {
            if (length.hasRoom()) lastHadRoomAt = node.now();
            if (open.bytes > 0 && open.bytes + payload.length > length.fullSlotBytes()) closeSlot();
            Mark mark = marks.get(item.shard());
            marks.put(
                    item.shard(),
                    mark == null
                            ? new Mark(open.number, length.appendedBytes(), node.now(), dueAt)
                            : mark.dueBy(dueAt));
            open.items.add(item);
            open.onConfirmed.add(onConfirmed);
            open.bytes += payload.length;
            if (length.onAppended(payload.length)) onGrown.run();
        }
        return confirm();
    }

    /** The open slot's request is sent after this call, so its success shows that the log was still unsealed then. */
    synchronized CompletableFuture<Void> confirm() {
        if (!open.needed) {
            open.neededAt = node.now();
            wake.raise();
        }
        open.needed = true;
        callers.onCall();
        hurryIfAllAreBack();
        // A copy, so that one caller's timeout cannot complete the others' futures.
        return open.confirmed.copy();
    }

    private synchronized void hurryIfAllAreBack() {
        if (mayHurry && callers.areAllBack() && !length.isApplying()) worthSendingEarly.complete(Cue.CALLERS_BACK);
    }

    /** Checks and reserves in one step. Otherwise every shard could be let in to the same last piece of room. */
    synchronized Admission admit(long bytes, boolean busy, boolean mayWait) {
        if (length.refusal(true) == null) lastHadRoomAt = node.now();
        String refusal = length.refusalOf(bytes, busy);
        if (refusal == null) {
            length.onAdmitted(bytes);
            return new Admission.Granted(() -> release(bytes, busy));
        }
        long patience = lastHadRoomAt + ROOM_PATIENCE_MILLIS - node.now();
        if (!mayWait || patience <= 0 || ended) throw backOff(refusal);
        return new Admission.Later(node.fibers().run(() -> shrunk.await(() -> mayTryAgain(bytes, busy), patience)));
    }

    private synchronized boolean mayTryAgain(long bytes, boolean busy) {
        return ended || length.refusalOf(bytes, busy) == null;
    }

    static SluiceException backOff(String refusal) {
        return SluiceException.rejected(refusal + "; retry with back-off");
    }

    private synchronized void release(long bytes, boolean busy) {
        if (busy && (open.bytes >= length.earlySlotBytes() || !closed.isEmpty())) worthSendingEarly.complete(Cue.LOAD);
        // The largest batch waits from half of the limit.
        boolean wasFull = length.refusalOf(node.logBytes(), true) != null;
        length.onAdmissionEnded(bytes);
        hurryIfAllAreBack();
        if (wasFull) node.fibers().start(shrunk::announce);
    }

    /** Why the log takes no more records of such a shard now, or null. */
    synchronized @Nullable String refusal(boolean busy) {
        return length.refusal(busy);
    }

    /** The same, once that has lasted for too long to be a load that is only being paced. */
    synchronized @Nullable String lastingRefusal() {
        return node.now() - lastHadRoomAt < ROOM_PATIENCE_MILLIS ? null : refusal(true);
    }

    synchronized long confirmedSlots() {
        return confirmedSlots;
    }

    /** Every record so far is in a slot below this. */
    synchronized long usedSlots() {
        return open.nextNumber();
    }

    /** The start of the shard's records since {@link #takeMark}, or null if it has none. */
    synchronized @Nullable Mark mark(ShardId shard) {
        return marks.get(shard);
    }

    synchronized void changeMark(ShardId shard, UnaryOperator<Mark> change) {
        marks.computeIfPresent(shard, (_, mark) -> change.apply(mark));
    }

    synchronized @Nullable Mark takeMark(ShardId shard) {
        return marks.remove(shard);
    }

    /** Whether the shard's records that no capture has taken up keep the log long. */
    synchronized boolean isPinnedBy(ShardId shard) {
        Mark mark = marks.get(shard);
        return mark != null
                && (length.isLongSince(mark.bytesBefore()) || open.number - mark.slot() >= LogLength.MANY_SLOTS);
    }

    synchronized boolean isHalfFullSince(Mark mark) {
        return length.isLongSince(mark.bytesBefore()) || open.number - mark.slot() > LogLength.MAX_SLOTS / 2;
    }

    synchronized boolean isLong() {
        return length.isLong();
    }

    synchronized long unpublishedBytes() {
        return length.unpublishedBytes();
    }

    /** A head with this start is known to be stored. For fibers only. */
    void onStartPublished(long slot) {
        synchronized (this) {
            length.onStartPublished(slot);
        }
        shrunk.announce();
    }

    /** Fails everything that is not confirmed, now and later. */
    void end(DeposedException cause) {
        List<Slot> unconfirmed = new ArrayList<>(awaitingReceipts);
        unconfirmed.addAll(uploading);
        synchronized (this) {
            ended = true;
            unconfirmed.addAll(closed);
            unconfirmed.add(open);
            closed.clear();
        }
        unconfirmed.forEach(slot -> slot.confirmed.completeExceptionally(cause));
        receipts.end();
        slotStored.raise();
        wake.raise();
        shrunk.announce();
    }

    /**
     * The fiber that cuts slots. A quiet log sends its next record at once.
     *
     * @param isPublishing whether a pack or a head with a new checkpoint is on its way to the store
     */
    void run(BooleanSupplier isPublishing) {
        long beatAt = 0;
        Cue cue = Cue.BEAT;
        while (!isEnded()) {
            yieldWhile(isPublishing);
            List<Slot> due = cut(mostUploads() - uploading.size());
            if (due.isEmpty()) {
                wake.await(Fibers.FOREVER);
                if (expectsMoreCallers()) node.fibers().waitFor(worthSendingEarly(), GATHERING_MILLIS);
                continue;
            }
            uploading.addAll(due);
            due.forEach(slot -> node.fibers().start(() -> send(slot)));
            // A load's slots are paid for by its bytes.
            if (cue != Cue.LOAD) {
                due.forEach(slot -> node.bucket().logAllowance().onSlot(!slot.items.isEmpty()));
                beatAt = node.now() + millisToNextBeat();
            }
            cue = awaitNextCut(beatAt);
        }
    }

    /** While requests are scarce, a slot would take a turn from writes that are acknowledged already, and whose time is running. */
    private void yieldWhile(BooleanSupplier isPublishing) {
        long deadline = node.now() + YIELDS_FOR_MILLIS;
        while (intervalMillis() > INTERVAL_MILLIS && isPublishing.getAsBoolean() && node.now() < deadline)
            node.fibers().sleep(INTERVAL_MILLIS / 2);
    }

    /**
     * A loader sends its next bulk only once one is acknowledged, so a wait for the beat leaves cores idle. And a client that sends one
     * write after another would get ten a second.
     */
    private Cue awaitNextCut(long beatAt) {
        RequestBudget budget = node.bucket().budget();
        double gapMillis = 1_000 / (budget.share() * SHARE_FOR_SLOTS);
        long sentAt = node.now();
        boolean hasRequests = !budget.underPressure() && gapMillis < INTERVAL_MILLIS;
        allowHurry(hasRequests && node.bucket().logAllowance().hasSome());
        if (!hasRequests || gapMillis >= beatAt - sentAt) {
            node.fibers().sleep(Math.max(0, beatAt - sentAt));
            return Cue.BEAT;
        }
        CompletableFuture<Cue> early = worthSendingEarly();
        if (!node.fibers().waitFor(early, beatAt - sentAt)) return Cue.BEAT;
        long dueAt = sentAt + Math.max((long) gapMillis, early.join() == Cue.LOAD ? LEAST_GAP_MILLIS : 0);
        if (dueAt > node.now()) node.fibers().sleep(dueAt - node.now());
        return early.join();
    }

    private synchronized void allowHurry(boolean affordable) {
        mayHurry = affordable && length.hasSlotsToSpare();
    }

    private synchronized boolean expectsMoreCallers() {
        return mayHurry && callers.haveBegun() && !callers.areAllBack();
    }

    private synchronized CompletableFuture<Cue> worthSendingEarly() {
        return worthSendingEarly;
    }

    private int mostUploads() {
        return intervalMillis() < SINGLE_FILE_MILLIS ? MAX_UPLOADS : 1;
    }

    /** It grows while the store refuses requests. For fibers only. */
    long intervalMillis() {
        return Math.round(INTERVAL_MILLIS * node.bucket().budget().logStretch());
    }

    /** All writers cut at the same wall-clock instants, so that a bulk waits for one cut and not for the last of many. */
    private long millisToNextBeat() {
        long interval = intervalMillis();
        long wait = interval - Math.floorMod(node.fibers().wallMillis(), interval);
        return wait < interval / 2 ? wait + interval : wait;
    }

    /**
     * The best instant for a refresh: a write that misses it has most of an interval to wait for its acknowledgment, and
     * is that much nearer the next refresh by then.
     */
    static long millisToJustAfterBeat(Clock clock) {
        return Math.floorMod(SENDING_MILLIS - clock.wallMillis(), INTERVAL_MILLIS);
    }

    private synchronized boolean isEnded() {
        return ended;
    }

    private synchronized List<Slot> cut(int most) {
        worthSendingEarly = new CompletableFuture<>();
        if (open.needed && closed.size() < most) closeSlot();
        List<Slot> due = new ArrayList<>();
        while (due.size() < most && !closed.isEmpty()) due.add(closed.remove());
        if (!due.isEmpty()) callers.onCut();
        return due;
    }

    private void closeSlot() {
        if (!open.items.isEmpty() && length.onSlotClosed()) onGrown.run();
        closed.add(open);
        open = new Slot(open.nextNumber());
    }

    private void send(Slot slot) {
        long sentAt = node.now();
        Trace.LOG_WAIT.tookMillis(sentAt - slot.neededAt);
        try {
            slot.stored = slot.items.isEmpty() ? isHeadUnsealed(reads) : upload(slot);
        } catch (CancellationException _) {
            return;
        }
        slot.answeredAt = node.now();
        if (!slot.items.isEmpty()) Trace.LOG_PUT.tookMillis(slot.answeredAt - sentAt);
        if (!slot.stored) onSealed.accept(slot.items.isEmpty() ? "head" : "log");
        while (!uploading.isEmpty() && uploading.getFirst().stored) {
            Slot done = uploading.removeFirst();
            synchronized (this) {
                length.onStored(done.bytes);
            }
            storedSlots = done.nextNumber();
            if (!done.items.isEmpty()) receipts.tell(storedSlots);
            awaitingReceipts.add(done);
            slotStored.raise();
        }
        wake.raise();
        shrunk.announce();
    }

    /** The fiber that confirms stored slots to their callers, in order. */
    void acknowledge(Runnable onHeadNeeded) {
        while (!isEnded()) {
            if (awaitingReceipts.isEmpty()) {
                slotStored.await(Fibers.FOREVER);
                continue;
            }
            receipts.await(awaitingReceipts.getFirst().nextNumber(), onHeadNeeded, this::tryEndIfSealed);
            Slot done = awaitingReceipts.removeFirst();
            synchronized (this) {
                if (ended) return;
                confirmedSlots = done.nextNumber();
                if (awaitingReceipts.isEmpty() && uploading.isEmpty() && closed.isEmpty() && !open.needed)
                    callers.onIdle();
            }
            Trace.LOG_CONFIRM.tookMillis(node.now() - done.answeredAt);
            done.onConfirmed.forEach(listener -> listener.accept(done.number));
            done.confirmed.complete(null);
        }
    }

    private boolean tryEndIfSealed() {
        long deadline = node.now() + READ_PATIENCE_MILLIS;
        try {
            if (!isHeadUnsealed(reads.givingUp((_, _) -> node.now() >= deadline))) onSealed.accept("head");
            return true;
        } catch (BlobException _) {
            return false;
        }
    }

    private boolean isHeadUnsealed(Requests requests) {
        try {
            return !Stored.head(requests, writer).value().sealed();
        } catch (CorruptDataException _) {
            // A head that is missing or damaged proves nothing, and cannot be replaced on its condition either.
            return false;
        }
    }

    private boolean upload(Slot slot) {
        String key = Keys.log(writer, slot.number);
        LogSlot content = new LogSlot(false, slot.items, storedSlots);
        byte[] bytes = node.fibers().call(() -> content.encodeFor(key));
        return writes.write(key, bytes, BlobStore.Condition.ABSENT) instanceof Requests.Outcome.Won;
    }
}
