package io.sluice.write.primary;

import io.sluice.binary.CorruptDataException;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.Definition;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.index.LuceneStorage;
import io.sluice.index.folder.DiskHeadroom;
import io.sluice.index.writer.ShardWriter;
import io.sluice.mapping.analysis.Analyzers;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Scheduler;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.Primary;
import io.sluice.shard.PrimaryLink;
import io.sluice.write.FirstSeqNo;
import io.sluice.write.JobTally;
import io.sluice.write.LastCopies;
import io.sluice.write.Lineage;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.message.Addressing;
import io.sluice.write.message.CopyStep;
import io.sluice.write.message.JobStep;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * One shard's primary for one term: it applies batches, logs their results, and captures commit points between them.
 *
 * <p>{@link #write}, {@link #expire} and reads run one at a time, in the turns of a {@link ShardQueue}. Only they
 * change the documents and the ledger, so they read both without the lock, and take it just to keep a change apart from
 * {@link #capture} and {@link #stop}. No answer leaves before the log proves that this was still the primary.
 */
final class PrimaryShard implements Primary {
    private static final long SEAL_CHECK_MILLIS = 2_000;
    private static final long DISK_POLL_MILLIS = 250;

    /** After that long without a capture, a load may have left more than writes should wait for. */
    private static final long PILED_UP_MILLIS = 2_000;

    private final long term;
    private final LuceneStorage storage;
    private final ShardWriter writer;
    private final PrimaryLink link;
    private final Host host;
    private final ShardDocuments documents;
    private final WriteLedger ledger;
    private final ShardSpace space;
    private final ReplayDisk replayDisk;
    private final WriteLoadDetector writeLoad = new WriteLoadDetector();
    private final WriteTimes writeTimes;
    private final MemoryBudget markerBudget;
    private final MemoryClaim markerMemory;
    private long countedReceiptBytes;
    private final HeldChoices choices;
    private final SwitchHold hold;
    private final ShardCounts counts = new ShardCounts();

    /** Fair, so that a shard which applies one batch after another cannot keep a capture waiting. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private volatile State state = State.PROMOTED;
    private volatile boolean dirty = true;
    private volatile long maxSeqNo;
    private volatile long capturedAtMillis;
    /** Part of a batch is in the index and not in the log. */
    private boolean torn;

    private long lastInheritedSeqNo;
    private @Nullable ChangeTail tail;

    private enum State {
        PROMOTED,
        /** Its first checkpoint is on its way. */
        TAKING_WRITES,
        ACTIVE,
        STOPPED
    }

    /**
     * What a primary has from its node. The listener hears of its start and its stop.
     *
     * @param lastSwitch as {@link LastSwitches} gives it for this index
     */
    record Host(
            Mappings mappings,
            int shard,
            Function<Catalog, LastCopies> lastSwitch,
            PrimaryMemory memory,
            MemoryBudget budget,
            WriteHelpers helpers,
            Scheduler scheduler,
            Consumer<PrimaryShard> listener) {}

    private PrimaryShard(
            long term, LuceneStorage storage, ShardWriter writer, WriteLedger ledger, PrimaryLink link, Host host) {
        this.term = term;
        this.storage = storage;
        this.writer = writer;
        this.link = link;
        this.host = host;
        this.documents =
                new ShardDocuments(writer, () -> host.helpers().forShard(writeLoad.isBusy()), host.memory()::fedBytes);
        this.ledger = ledger;
        // That is 1/32 of the heap.
        this.markerBudget = host.budget().beside("writes.markers", host.budget().limitBytes() / 12);
        this.markerMemory = markerBudget.open();
        this.space = new ShardSpace(storage, writer);
        this.replayDisk = new ReplayDisk(storage, documents);
        this.hold = host.mappings().switchHold(host.scheduler());
        this.choices = new HeldChoices(host.budget(), host.scheduler());
        this.writeTimes = new WriteTimes(host.scheduler().millis(), new SendTimeClock(host.scheduler())::aheadMillis);
    }

    static PrimaryShard open(long term, LuceneStorage storage, @Nullable CommitPoint base, PrimaryLink link, Host host)
            throws IOException {
        Mappings mappings = host.mappings();
        // It is needed for the first write, and is read while the log is replayed.
        var _ = mappings.refresh();
        WriteLedger ledger = new WriteLedger(base, host.scheduler().millis());
        IndexMetadata index = mappings.index();
        String damage = index == null ? null : index.definition().damage();
        // It could take no write here, and another node may still have the definition.
        if (damage != null) throw new CorruptDataException(damage);
        if (index != null) ledger.usedMapping(index.mappingVersion());
        ShardWriter writer = storage.openWriter(term, base, Analyzers.KEYWORD, link);
        PrimaryShard primary = new PrimaryShard(term, storage, writer, ledger, link, host);
        try {
            ledger.markers().open(writer.markerFiles());
        } catch (IOException | RuntimeException e) {
            writer.fail(e);
            IOUtils.closeWhileHandlingException(writer);
            throw e;
        }
        host.memory().add(primary.documents);
        primary.maxSeqNo = ledger.maxSeqNo();
        return primary;
    }

    @Override
    public void replay(List<byte[]> records) throws IOException {
        Replay.run(records, host.mappings(), documents, ledger, host.memory(), host.budget(), replayDisk, now());
        maxSeqNo = ledger.maxSeqNo();
    }

    @Override
    public void beginRewind() throws IOException {
        replayDisk.beginRewind();
    }

    @Override
    public void allowGap() {
        ledger.allowGap();
        maxSeqNo = ledger.maxSeqNo();
    }

    PrimaryRequests requests() {
        return new PrimaryRequests(this, storage, writer, documents, host.mappings(), link, counts, choices);
    }

    long maxSeqNo() {
        return maxSeqNo;
    }

    WriteTimes writeTimes() {
        return writeTimes;
    }

    SwitchHold hold() {
        return hold;
    }

    /** Like the next two, it is for a turn. */
    DeleteMarkers markers() {
        return ledger.markers();
    }

    ChangeTail tail() {
        return Objects.requireNonNull(tail);
    }

    void keepTail(@Nullable ChangeTail next) {
        tail = next;
    }

    /** As {@link ShardWriter#docsInShard}. */
    long docsInShard() {
        return writer.docsInShard();
    }

    long indexedBytes() {
        return documents.pace().indexedBytes();
    }

    boolean isActive() {
        State now = state;
        return now == State.ACTIVE || now == State.TAKING_WRITES;
    }

    /** Only a client's writes need nothing of a published checkpoint. */
    boolean takes(ShardRequest request) {
        return state != State.TAKING_WRITES
                || (request instanceof ShardRequest.Writes writes
                        && writes.step() == null
                        && writes.addressing().copy() == null);
    }

    Turn write(
            ShardRequest.Writes request,
            boolean inDoubt,
            boolean mayWait,
            Map<Integer, SluiceException> failed,
            LogRoom.Inseparable inseparable)
            throws IOException {
        if (!isActive()) return Turn.answered(new ShardReply.NotHere());
        JobStep step = request.step();
        if (step != null && !step.advances(ledger.tallyOf(step)))
            return new Turn.Answered(after(link.confirmWrites(), new ShardReply.Tallied(ledger.tallyOf(step))));
        CopyStep copy = request.addressing().copy();
        if (copy != null && ledger.hasLaterCopies(copy))
            return Turn.answered(new ShardReply.Refused("the shard has later copies"));
        List<Outcome> earlier = ledger.receipts().find(request.stamp());
        if (earlier != null)
            return new Turn.Answered(
                    after(link.confirmWrites(), Reads.withSources(request.operations(), earlier, documents)));
        if (ledger.receipts().isFinished(request.stamp())) {
            return Turn.answered(new ShardReply.Unknown("the batch came after its receipt was dropped"));
        }
        try {
            if (step == null && copy == null)
                host.memory().requireRoomForReceipt(request.operations().size());
            // A delete makes no segment.
            if (!request.operations().stream().allMatch(operation -> operation.action() instanceof Operation.Delete))
                writer.requireRoomForSegments(host.mappings().width());
        } catch (SluiceException stalled) {
            return new Turn.Answered(refuseUnlessDeposed(stalled));
        }
        try (LogRoom room = new LogRoom(link, request, mayWait, inseparable)) {
            Turn without = reserve(room, 0);
            return without != null ? without : writeAdmitted(request, inDoubt, failed, room);
        }
    }

    /** Null if the log has room. Otherwise the batch waits or is refused. */
    private @Nullable Turn reserve(LogRoom room, long growth) {
        try {
            CompletableFuture<Void> later = room.reserveAnew(growth);
            return later == null ? null : new Turn.NeedsRoom(later);
        } catch (SluiceException stalled) {
            return new Turn.Answered(refuseUnlessDeposed(stalled));
        }
    }

    private Turn writeAdmitted(
            ShardRequest.Writes request, boolean inDoubt, Map<Integer, SluiceException> failed, LogRoom room)
            throws IOException {
        writeLoad.onWrites(request.costBytes());
        Catalog catalog = host.mappings().forWrites();
        if (catalog == null) return new Turn.NeedsMapping(Map.of());
        boolean knowsAsMuch = catalog.version() >= request.addressing().catalogVersion();
        IndexMetadata index = catalog.byUuid(host.mappings().indexUuid());
        if (index == null)
            return knowsAsMuch ? Turn.answered(new ShardReply.NotHere()) : new Turn.NeedsMapping(Map.of());
        CompletableFuture<Void> switched = hold.endUnder(catalog);
        if (switched != null) return new Turn.NeedsRoom(switched);
        LastCopies lastSwitch = host.lastSwitch().apply(catalog);
        SluiceException forbidden = request.addressing().refusalSince(lastSwitch.catalogVersion(), catalog);
        if (forbidden == null) forbidden = request.addressing().refusalBy(catalog, index.uuid());
        SincePromotion sincePromotion = SincePromotion.of(index, host.shard(), catalog);
        if (forbidden == null) forbidden = sincePromotion.refusalOf(request.operations(), index, catalog);
        if (forbidden != null && !knowsAsMuch) return new Turn.NeedsMapping(Map.of());
        if (forbidden != null && request.step() != null && !request.operations().isEmpty())
            return new Turn.Answered(after(link.confirm(), List.of(new Outcome.Failed(forbidden))));
        // With no earlier attempt to account for, it can go to its new index at once.
        if (forbidden != null
                && !inDoubt
                && request.step() == null
                && forbidden.type().equals(Addressing.ALIAS_CHANGED))
            return Turn.answered(ShardReply.Done.refusing(request.operations(), forbidden));
        Mappings.Versioned mapping =
                host.mappings().atLeast(Math.max(request.mappingVersion(), ledger.mappingVersion()));
        if (mapping == null) return new Turn.NeedsMapping(Map.of());
        ledger.startSeqNosAt(FirstSeqNo.of(index));
        Lineage lineage = Lineage.of(index);
        Decider decider = new Decider(
                mapping.schema(),
                mapping.version(),
                host.memory().hasRoomToAmend() && writer.takesAmendments(),
                lineage,
                CopyRules.of(request.addressing().copy(), catalog, lineage),
                sincePromotion);
        try {
            return writeWhatFits(
                    request,
                    inDoubt,
                    leftOut(request, failed, forbidden),
                    decider,
                    mapping.id(),
                    lastSwitch.inSourceShard(host.shard()),
                    room);
        } catch (IOException | RuntimeException e) {
            writer.failIfDamaged(e);
            throw e;
        }
    }

    /** The router sends again the operations that the reply has no outcome for. */
    private Turn writeWhatFits(
            ShardRequest.Writes request,
            boolean inDoubt,
            Map<Integer, SluiceException> leftOut,
            Decider decider,
            Definition.Id definition,
            long lastOriginal,
            LogRoom room)
            throws IOException {
        for (List<Operation> operations = request.operations(); ; ) {
            try (MemoryClaim claim = host.budget().open();
                    ShardSpace.Claim taken = space.claim(request.addressing().copy() != null)) {
                WriteMemory memory = new WriteMemory(
                        claim,
                        host.memory().trustedCharacters(documents),
                        () -> TimeUnit.MILLISECONDS.toNanos(host.scheduler().millis()));
                Batch batch = new Batch(
                        operations,
                        leftOut,
                        decider,
                        documents,
                        ledger,
                        new OriginalsMet(lastOriginal, request.step()),
                        memory,
                        room,
                        taken,
                        host.memory().threadsFor(documents));
                Map<Integer, Mappings.Need> additions =
                        batch.prepare(term, host.memory().decidersFor(documents));
                int length = batch.fairLength();
                JobStep step = request.step();
                if (step != null) length = step.allowed(ledger.tallyOf(step), length, batch::foreseen);
                if (length >= operations.size()) {
                    DiskHeadroom.Shortage shortage = batch.reserveDisk();
                    if (shortage != null) length = batch.lengthBeforeGrowth();
                    if (shortage != null && length == 0) return withoutDisk(shortage, room.mayWait());
                }
                if (length >= operations.size()) {
                    long least = batch.growthOfInseparable();
                    Turn without = room.tryCover(least) ? null : reserve(room, least);
                    if (without != null) return without;
                    length = batch.reserveLog();
                }
                if (length < operations.size()) {
                    operations = operations.subList(0, length);
                    continue;
                }
                Turn turn = additions.isEmpty()
                        ? applyIfActive(batch, request, inDoubt, definition)
                        : new Turn.NeedsMapping(additions, batch.growthThroughNewFields());
                // Lucene's buffer stays claimed until the node is within its limit again.
                if (memory.isHeavy()) relieveMemory();
                return turn;
            }
        }
    }

    /** A load on a small disk is slowed to the pace of its checkpoints, and is refused only once the disk is really full. */
    private Turn withoutDisk(DiskHeadroom.Shortage shortage, boolean mayWait) {
        if (!shortage.passing() || !mayWait)
            return new Turn.Answered(refuseUnlessDeposed(ShardSpace.refusalFor(shortage)));
        if (storage.headroom().holdsRoom()) link.awaitVisible(maxSeqNo, true);
        return new Turn.NeedsRoom(host.scheduler()
                .completeOnTimeout(new CompletableFuture<>(), true, DISK_POLL_MILLIS)
                .thenAccept(_ -> {}));
    }

    /**
     * The operations not to apply. Forbidden ones go through a batch all the same, so that an attempt in doubt gets a receipt. So do
     * those that a job's tally has passed, whose outcomes nobody reads.
     */
    private Map<Integer, SluiceException> leftOut(
            ShardRequest.Writes request, Map<Integer, SluiceException> failed, @Nullable SluiceException forbidden) {
        JobStep step = request.step();
        int first = forbidden != null
                ? request.operations().size()
                : step == null ? 0 : step.passedBy(ledger.tallyOf(step));
        if (first == 0) return failed;
        SluiceException cause = forbidden != null ? forbidden : SluiceException.illegalArgument("applied before");
        Map<Integer, SluiceException> all = new HashMap<>(failed);
        for (int i = 0; i < first; i++) all.put(i, cause);
        return all;
    }

    /** Answers once all that it has applied is in the log, and any successor must have begun after this call. */
    CompletableFuture<ShardReply> confirm() {
        return isActive()
                ? after(link.confirm(), List.of())
                : CompletableFuture.completedFuture(new ShardReply.NotHere());
    }

    private Turn applyIfActive(Batch batch, ShardRequest.Writes request, boolean inDoubt, Definition.Id definition)
            throws IOException {
        lock.lock();
        try {
            if (!isActive()) return Turn.answered(new ShardReply.NotHere());
            CompletableFuture<Void> stored = apply(batch, request, inDoubt, definition);
            JobStep step = request.step();
            return new Turn.Answered(
                    step == null
                            ? after(stored, batch.outcomes())
                            : after(stored, new ShardReply.Tallied(ledger.tallyOf(step))));
        } finally {
            lock.unlock();
        }
    }

    /** A primary that wakes from a pause looks stalled too. If it has a successor, the write should go there instead. */
    CompletableFuture<ShardReply> refuseUnlessDeposed(SluiceException stalled) {
        return host.scheduler()
                .completeOnTimeout(link.confirm().thenApply(_ -> true), true, SEAL_CHECK_MILLIS)
                .handle((_, deposed) ->
                        deposed == null ? new ShardReply.Refused(stalled.reason()) : new ShardReply.NotHere());
    }

    private CompletableFuture<Void> apply(
            Batch batch, ShardRequest.Writes request, boolean inDoubt, Definition.Id definition) throws IOException {
        try {
            writeTimes.onWrite(now());
            batch.apply(term);
            counts.add(batch.outcomes());
            JobTally tally = tallyAfter(request, batch.outcomes());
            // An earlier attempt still on its way must find a receipt, or a "conflict" could be applied after all.
            if (batch.written().isEmpty() && !inDoubt && tally == null) return link.confirmWrites();
            byte[] receipt = BatchOutcomes.receipt(tally == null ? batch.outcomes() : List.of());
            LogRecord record = new LogRecord(
                    ledger.lastRecord() + 1, definition, request.stamp(), receipt, batch.written(), tally);
            ledger.record(record, now());
            relieveMarkers();
            countLedger();
            dirty = true;
            CompletableFuture<Void> stored = link.append(record.toBytes(), ledger.maxSeqNo());
            if (tail != null) tail.add(batch.written(), stored);
            maxSeqNo = ledger.maxSeqNo();
            return stored;
        } catch (IOException | RuntimeException | Error e) {
            torn = true;
            stop();
            writer.fail(e);
            throw new IOException("the primary failed while it applied a batch: " + e, e);
        }
    }

    private @Nullable JobTally tallyAfter(ShardRequest.Writes request, List<Outcome> outcomes) {
        JobStep step = request.step();
        if (step != null) return step.count(ledger.tallyOf(step), request.operations(), outcomes);
        CopyStep copy = request.addressing().copy();
        return copy == null ? null : copy.tally();
    }

    /** Flushes what takes too much memory. It comes after a turn's answer is on its way, and before the next turn. */
    void relieveMemory() {
        host.memory().relieve(documents, isBusy());
    }

    void expire() {
        choices.expire();
        IndexMetadata index = host.mappings().index();
        lock.lock();
        try {
            if (index == null || index.definition().damage() != null || !isActive()) return;
            documents.tick();
            if (changed()) space.publishIfFull(link, maxSeqNo);
            writeLoad.tick();
            Catalog catalog = host.mappings().forWrites();
            ledger.markers().hold(catalog == null || needsEveryMarker(catalog, index.uuid()));
            boolean isReplaced =
                    catalog != null && host.lastSwitch().apply(catalog).inSourceShard(host.shard()) >= 0;
            ledger.markers().holdFor(isReplaced ? OriginalsMet.KEEP_MILLIS : 0);
            if (catalog != null && catalog.rebuildInto(index.uuid()) == null) ledger.forgetCopies();
            if (ledger.expire(now(), index.keepDeletes().toMillis())) dirty = true;
            countLedger();
            // A quiet shard too must say when it is done with older mappings, or cleanup would have to keep them all.
            if (index.mappingVersion() > ledger.mappingVersion()) dirty = true;
            ledger.usedMapping(index.mappingVersion());
        } catch (IOException e) {
            writer.fail(e);
        } finally {
            lock.unlock();
        }
    }

    private static boolean needsEveryMarker(Catalog catalog, String uuid) {
        IndexMetadata index = catalog.byUuid(uuid);
        return catalog.rebuildFrom(uuid) != null || (index != null && Region.needsEveryDelete(index, catalog));
    }

    /** The reply, once the proof is there. */
    CompletableFuture<ShardReply> after(CompletableFuture<Void> proof, List<Outcome> outcomes) {
        return after(proof, new ShardReply.Done(outcomes, maxSeqNo));
    }

    private static CompletableFuture<ShardReply> after(CompletableFuture<Void> proof, ShardReply done) {
        // Whatever the link's failure is, a batch may be in the log by now.
        return proof.handle((_, failure) -> failure == null
                ? done
                : new ShardReply.Unknown(String.valueOf(Failures.unwrap(failure).getMessage()), List.of()));
    }

    long now() {
        return host.scheduler().millis();
    }

    @Override
    public void startWrites() {
        synchronized (this) {
            if (state != State.PROMOTED) return;
            lastInheritedSeqNo = maxSeqNo;
            state = State.TAKING_WRITES;
        }
        host.listener().accept(this);
    }

    @Override
    public void start() {
        synchronized (this) {
            if (state != State.PROMOTED && state != State.TAKING_WRITES) return;
            writeTimes.onTakenOver(state == State.PROMOTED ? maxSeqNo : lastInheritedSeqNo, now());
            state = State.ACTIVE;
        }
        host.listener().accept(this);
    }

    @Override
    public boolean changed() {
        return dirty || writer.changedByMerges();
    }

    @Override
    public boolean isBusy() {
        return writeLoad.isBusy();
    }

    @Override
    public Capture capture() throws IOException {
        return isBusy() ? WriteLoadDetector.yielding(host.scheduler(), this::captureHere) : captureHere();
    }

    /** Writes wait only until the capture's content is settled, and go on while it is flushed. */
    private Capture captureHere() throws IOException {
        if (now() - capturedAtMillis > PILED_UP_MILLIS) documents.flushBuffers();
        capturedAtMillis = now();
        lock.lock();
        try {
            if (torn) throw new IOException("the index holds part of a batch that is not in the log");
            dirty = false;
            relieveMarkers();
            byte[] writerState = ledger.writerState(now());
            countLedger();
            long lastSeqNo = ledger.maxSeqNo();
            writeTimes.onCaptured(lastSeqNo);
            replayDisk.keepUntilServed(lastSeqNo);
            long mappingVersion = ledger.mappingVersion();
            ShardWriter.Capture files = writer.markerFiles().alongWith(() -> documents.capture(this::unlockIfHeld));
            return new Capture(
                    new CommitPoint(files.files(), files.readerState(), writerState, lastSeqNo, mappingVersion),
                    files.release());
        } finally {
            unlockIfHeld();
        }
    }

    @Override
    public void onPublishing() {
        writeTimes.onPublishing(now());
    }

    /** Call it with the lock. */
    private void countLedger() {
        long bytes = state == State.STOPPED ? 0 : ledger.receipts().heapBytes();
        host.memory().countReceipts(bytes - countedReceiptBytes);
        countedReceiptBytes = bytes;
        long more = (state == State.STOPPED ? 0 : ledger.markers().heapBytes()) - markerMemory.bytes();
        if (more != 0) markerMemory.force(more);
    }

    /** A node with a thousand shards has no heap for all that each could keep. Call it with the lock. */
    private void relieveMarkers() throws IOException {
        if (markerBudget.usedBytes() > markerBudget.limitBytes())
            ledger.markers().fileEarly();
    }

    private void unlockIfHeld() {
        if (lock.isHeldByCurrentThread()) lock.unlock();
    }

    @Override
    public void stop() {
        lock.lock();
        try {
            synchronized (this) {
                state = State.STOPPED;
            }
            countLedger();
        } finally {
            lock.unlock();
        }
        host.listener().accept(this);
    }

    @Override
    public void close() throws IOException {
        stop();
        choices.close();
        host.memory().remove(documents);
        replayDisk.keepUntilServed(Long.MAX_VALUE);
        storage.headroom().releaseAll();
        writer.close();
    }
}
