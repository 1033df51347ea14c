package io.sluice.write.primary;

import io.sluice.error.SluiceException;
import io.sluice.index.document.Amendment;
import io.sluice.index.folder.DiskHeadroom;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.write.Document;
import io.sluice.write.LeftOut;
import io.sluice.write.MarkerKey;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import io.sluice.write.Revision;
import io.sluice.write.StoredValues;
import io.sluice.write.WriteCondition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One pass over a batch of writes, in its shard's turn. {@link #prepare} does the reading and parsing and changes
 * nothing that shows, so it needs no lock; {@link #apply} changes the index.
 */
final class Batch {
    /** A small update can stand for a large document, so the request's own size does not bound a batch's. */
    static final long MAX_DOCUMENT_BYTES = 32 << 20;
    /** So few take about as much heap as their operation, which its request has claimed. */
    private static final int UNCLAIMED_EDITS = 4;

    /** A rebuild should not fail on a document that a faster machine accepted. */
    private static final Duration TIME_TO_ANALYZE_A_COPY = Duration.ofSeconds(20);

    /** Writes whose new fields are stored go into the log together with all before them, so a batch with new fields ends at this growth. */
    private static final long MAX_GROWTH_WITH_NEW_FIELDS = 3 << 20;

    /** What a delete marker or a row of edits takes on disk beside its id, as a rule. */
    static final int DISK_BYTES_FOR_ANY_WRITE = 64;

    /** A flush writes its files, and then copies them into one. */
    static final int DISK_COPIES = 2;

    private static final Logger LOG = LoggerFactory.getLogger(Batch.class);

    private final List<Operation> operations;
    private final Map<Integer, SluiceException> failed;
    private final Decider decider;
    private final ShardDocuments documents;
    private final WriteLedger ledger;
    private final OriginalsMet originals;
    private final @Nullable Decision[] prepared;

    private final List<Outcome> outcomes = new ArrayList<>();
    /** What the index does not show: writes that are only rehearsed, and deletes, whose markers come with the record. */
    private final Map<MarkerKey, IOSupplier<Document>> latest = new HashMap<>();

    private final List<Logged> written = new ArrayList<>();
    private final WriteMemory memory;
    private final LogRoom room;
    private final ShardSpace.Claim space;
    private final int threads;
    private final IndexedAhead ahead;
    private final AtomicLong loadedBytes = new AtomicLong();
    private final long bufferedBefore;

    /** How many of the operations are applied; see {@link IgnoredValues} and {@link #cutIfPassIsOver}. */
    private int length;

    /** Of the writes that are decided; see {@link LogRoom}. */
    private long growth;

    /** Of all its writes, if it was rehearsed. */
    private long rehearsedGrowth;

    /** What {@link #reserveDisk} has reckoned for the writes beside their claims of memory. */
    private long diskBytesOfIds;

    /** The operations at the positions in {@code failed} are known to fail, since their new fields were refused. Those for which {@code memory} has no room are refused. */
    Batch(
            List<Operation> operations,
            Map<Integer, SluiceException> failed,
            Decider decider,
            ShardDocuments documents,
            WriteLedger ledger,
            OriginalsMet originals,
            WriteMemory memory,
            LogRoom room,
            ShardSpace.Claim space,
            int threads) {
        this.space = space;
        this.memory = memory;
        this.room = room;
        this.threads = threads;
        this.ahead = new IndexedAhead(operations, documents);
        this.operations = operations;
        this.failed = failed;
        this.decider = decider;
        this.documents = documents;
        this.ledger = ledger;
        this.originals = originals;
        this.prepared = new Decision[operations.size()];
        this.length = operations.size();
        this.bufferedBefore = documents.unflushedBytes();
    }

    /**
     * Decides the first operation on each id. A later one depends on whether Lucene takes the earlier, so it is only
     * searched for new fields.
     *
     * @return the writes to take through the catalog before the batch can be applied, by position; none if no field is new
     */
    Map<Integer, Mappings.Need> prepare(long term, int deciders) throws IOException {
        Set<MarkerKey> keys = new HashSet<>();
        int[] firsts = IntStream.range(0, prepared.length)
                .filter(i ->
                        !failed.containsKey(i) && keys.add(operations.get(i).key()))
                .toArray();
        failed.forEach((i, failure) -> {
            if (i < length) prepared[i] = new Decision.Answer(new Outcome.Failed(failure));
        });
        documents
                .helpers()
                .forEach(
                        Math.ceilDiv(firsts.length, IndexedAhead.DOCUMENTS_FOR_A_THREAD),
                        Math.min(deciders, firsts.length / IndexedAhead.DOCUMENTS_FOR_A_THREAD),
                        piece -> decideAndDraft(firsts, piece * IndexedAhead.DOCUMENTS_FOR_A_THREAD));
        documents.measureBuffers();
        documents.pace().onRead(loadedBytes.get());
        for (int position : firsts)
            prepared[position] = withinDocumentLimit(Objects.requireNonNull(prepared[position]));
        Map<Integer, Mappings.Need> needs = new LinkedHashMap<>();
        memory.beginLookingAhead();
        for (int i = 0; i < prepared.length && !endsBatch(prepared[i]); i++) {
            Decision decision = prepared[i] != null ? prepared[i] : newFieldsOf(operations.get(i));
            if (cutIfPassIsOver(i, decision)) break;
            if (decision instanceof Decision.Unsettled write)
                needs.put(i, new Mappings.Need(write, write instanceof Decision.NeedsMapping));
        }
        if (hasNewFields(needs)
                && (needs.keySet().stream().anyMatch(i -> prepared[i] == null)
                        || IntStream.range(0, length).anyMatch(this::isLaterChange)
                        || growthOfFirst(length) > MAX_GROWTH_WITH_NEW_FIELDS
                        || needs.values().stream().anyMatch(need -> need.costlyRefusal() != null)
                        || decider.schema().mayMapIgnoredValues())) needs = rehearse(term);
        return hasNewFields(needs) ? needs : Map.of();
    }

    private void decideAndDraft(int[] firsts, int from) throws IOException {
        int[] positions =
                Arrays.copyOfRange(firsts, from, Math.min(firsts.length, from + IndexedAhead.DOCUMENTS_FOR_A_THREAD));
        for (int position : positions) prepared[position] = decide(operations.get(position));
        if (!memory.isHeavy()) ahead.draft(positions, prepared);
    }

    /** Ends the batch ahead of a later write that there was no time to look over. The router sends the rest again. */
    private boolean cutIfPassIsOver(int position, @Nullable Decision decision) {
        if (prepared[position] != null || !endsBatch(decision) || !memory.isPassOver()) return false;
        cutTo(position);
        return true;
    }

    private void cutTo(int newLength) {
        length = newLength;
        Arrays.fill(prepared, length, prepared.length, null);
    }

    /**
     * After {@link #prepare}: to how many operations it should be cut. If the first ones on each id have used up the room, the earliest
     * later one would be refused, and all after it, at every try.
     */
    int fairLength() {
        int decided = 0;
        for (int i = 0; i < prepared.length; i++) {
            if (endsBatch(prepared[i])) return decided < i ? decided : prepared.length;
            if (prepared[i] != null) decided++;
        }
        return prepared.length;
    }

    /** After {@link #prepare}: the growth without which it cannot begin. */
    long growthOfInseparable() {
        return Math.max(
                room.inseparable().growth(), growthOfFirst(room.inseparable().writes()));
    }

    /** After {@link #prepare} has found new fields: the growth of the writes that will then be inseparable, or more. */
    long growthThroughNewFields() {
        return Math.max(rehearsedGrowth, growthOfFirst(length));
    }

    private long growthOfFirst(int count) {
        long sum = 0;
        for (int i = 0; i < Math.min(count, length); i++) sum += growthOf(i, prepared[i]);
        return sum;
    }

    /** After {@link #prepare}: reserves what the decided writes will log, and returns to how many operations it should be cut. */
    int reserveLog() {
        for (int i = 0; i < length; i++) {
            if (!tryReserve(i, prepared[i])) return i;
        }
        return prepared.length;
    }

    private boolean tryReserve(int position, @Nullable Decision decision) {
        growth += growthOf(position, decision);
        return room.tryCover(growth) || position < room.inseparable().writes();
    }

    private long growthOf(int position, @Nullable Decision decision) {
        return LogRoom.growthOf(
                operations.get(position), position == 0 ? null : operations.get(position - 1), decision);
    }

    /** After {@link #prepare}: reserves disk for the decided writes, or says why it cannot. */
    DiskHeadroom.@Nullable Shortage reserveDisk() {
        for (int i = 0; i < length; i++) {
            if (!(prepared[i] instanceof Decision.Answer))
                diskBytesOfIds +=
                        DISK_BYTES_FOR_ANY_WRITE + operations.get(i).id().length();
        }
        if (diskBytesOfIds == 0) return null;
        boolean makesRoom = firstGrowing() < 0 && (findsAnyDocument() || space.allowsIdleMarkers(diskBytesOfIds));
        return space.tryCoverDisk(diskBytes(), makesRoom);
    }

    /** A delete that finds nothing leaves a marker, and frees nothing. */
    private boolean findsAnyDocument() {
        return Arrays.stream(prepared, 0, length)
                .anyMatch(decision -> decision instanceof Decision.Write write && !write.findsNothing());
    }

    private long diskBytes() {
        return DISK_COPIES * (diskBytesOfIds + memory.claimedBytes());
    }

    /** After {@link #prepare}: how many of the first operations a full disk does not stop, if it stops any. */
    int lengthBeforeGrowth() {
        return Math.max(0, firstGrowing());
    }

    /** The position of the first write that may add to the index, or -1. */
    private int firstGrowing() {
        for (int i = 0; i < length; i++) {
            if (mayGrow(i, prepared[i])) return i;
        }
        return -1;
    }

    private boolean mayGrow(int position, @Nullable Decision decision) {
        return switch (decision) {
            case Decision.Write write -> write.source() != null;
            case Decision.Amend _, Decision.NeedsMapping _ -> true;
            case Decision.Answer _, Decision.Unfit _ -> false;
            case null -> !(operations.get(position).action() instanceof Operation.Delete);
        };
    }

    /** For a write that is decided only as the batch is applied. */
    private boolean tryReserveLater(int position, @Nullable Decision decision) {
        return tryReserve(position, decision)
                && (!mayGrow(position, decision) || space.tryCoverDisk(diskBytes(), false) == null);
    }

    /** The decision, or its refusal. How many nested objects a write has is known only once its fields are mapped. */
    private Decision withinDocumentLimit(Decision decision) {
        SluiceException refusal = switch (decision) {
            case Decision.Write write when write.source() != null -> space.tryAddDocs(write.docs());
            case Decision.NeedsMapping _ -> space.tryAddDocs(1);
            default -> null;
        };
        return refusal == null ? decision : new Decision.Answer(new Outcome.Failed(refusal));
    }

    /** After {@link #prepare}: the operation's outcome, if it is sure to change nothing. */
    @Nullable
    Outcome foreseen(int position) {
        return prepared[position] instanceof Decision.Answer answer ? answer.outcome() : null;
    }

    /** Its new fields cannot be told without the source that the writes before it leave. */
    private boolean isLaterScript(int position) {
        return prepared[position] == null && operations.get(position).action() instanceof Operation.Scripted;
    }

    /** Nor can its size. */
    private boolean isLaterChange(int position) {
        return prepared[position] == null && operations.get(position).action() instanceof Operation.Change;
    }

    private static boolean hasNewFields(Map<Integer, Mappings.Need> needs) {
        return needs.values().stream().anyMatch(need -> need.write() instanceof Decision.NeedsMapping);
    }

    /**
     * Goes through the batch as if Lucene took every write that fits the fields before it. So a later one that would conflict adds
     * no field, and none builds on a source that will be refused.
     */
    private Map<Integer, Mappings.Need> rehearse(long term) throws IOException {
        Map<Integer, Mappings.Need> needs = new LinkedHashMap<>();
        GrowingSchema schema = new GrowingSchema(decider.schema());
        IgnoredValues ignored = new IgnoredValues(decider.schema());
        long loadedBefore = loadedBytes.get();
        long seqNo = ledger.nextSeqNo() - 1;
        memory.beginLookingAhead();
        for (int i = 0; i < length; i++) {
            String id = operations.get(i).id();
            Decision decision = prepared[i] != null ? prepared[i] : decide(operations.get(i));
            if (cutIfPassIsOver(i, decision) || endsBatch(decision)) break;
            long grown = rehearsedGrowth + growthOf(i, decision);
            if (grown > Math.max(rehearsedGrowth, MAX_GROWTH_WITH_NEW_FIELDS)
                    && i >= room.inseparable().writes()) {
                cutTo(i);
                break;
            }
            rehearsedGrowth = grown;
            long nextSeqNo = seqNo + 1;
            IOSupplier<Document> document;
            boolean addsFields = false;
            if (decision instanceof Decision.Write write) {
                document = known(new Document(
                        id, new Revision(write.version(), nextSeqNo, term), write.routing(), write.source()));
            } else if (decision instanceof Decision.Amend amend) {
                // Nothing bounds the sources behind a batch's amendments, so each is read when it is needed, and not
                // kept.
                document = () -> amended(id, amend, new Revision(amend.version(), nextSeqNo, term));
            } else if (decision instanceof Decision.Unsettled write) {
                GrowingSchema.Verdict verdict = schema.offer(write);
                needs.put(i, new Mappings.Need(write, verdict.fits()));
                if (!verdict.fits()) continue;
                addsFields = verdict.addsFields();
                document = known(new Document(
                        id, new Revision(write.version(), nextSeqNo, term), write.routing(), write.source()));
            } else {
                continue;
            }
            if (!ignored.accept(i, document, schema.current(), addsFields)) continue;
            seqNo++;
            latest.put(operations.get(i).key(), document);
        }
        cutTo(ignored.writesThatGoTogether(schema.current(), length));
        needs.keySet().removeIf(position -> position >= length);
        latest.clear();
        loadedBytes.set(loadedBefore);
        return needs;
    }

    private static IOSupplier<Document> known(Document document) {
        return () -> document;
    }

    private Document amended(String id, Decision.Amend amend, Revision revision) throws IOException {
        Document old = Objects.requireNonNull(documents.find(id, true));
        byte[] source = Amendment.edited(Objects.requireNonNull(old.source()), amend.edits());
        return new Document(id, revision, old.routing(), source);
    }

    /** The writes after a refusal for overload are refused too, so they must add no field. */
    private static boolean endsBatch(@Nullable Decision decision) {
        return decision instanceof Decision.Answer answer && answer.outcome().isRefusal();
    }

    private @Nullable Decision newFieldsOf(Operation operation) {
        return switch (operation.action()) {
            case Operation.Index index -> newFieldsOf(operation, index.source());
            case Operation.Update update -> {
                Decision decision = newFieldsOf(operation, update.changes());
                byte[] upsert = update.upsert();
                if (decision instanceof Decision.NeedsMapping || upsert == null) yield decision;
                Decision ifAbsent = newFieldsOf(operation, upsert);
                yield ifAbsent instanceof Decision.Unsettled ? ifAbsent : decision;
            }
            case Operation.Scripted _, Operation.Delete _, Operation.Get _ -> null;
        };
    }

    private Decision newFieldsOf(Operation operation, byte[] source) {
        return decide(new Operation(operation.id(), null, WriteCondition.NONE, new Operation.Index(source)), null);
    }

    void apply(long term) throws IOException {
        applyOperations(term);
        if (written.isEmpty()) return;
        // Lucene's buffer shows what the claims of memory miss, such as one text that many fields index.
        space.onApplied(
                written.getLast().document().revision().seqNo(),
                DISK_COPIES * (documents.unflushedBytes() - bufferedBefore));
        written.addAll(originals.markersAfter(written));
    }

    /** After one operation is refused for overload so are the rest, or they would overtake the client's retry of it. */
    private void applyOperations(long term) throws IOException {
        memory.beginApplying();
        Outcome refusal = null;
        int indexers = memory.isHeavy() ? 1 : threads;
        for (int i = 0; i < length; i++) {
            Operation operation = operations.get(i);
            if (refusal == null) ahead.from(i, prepared, ledger.nextSeqNo() + written.size(), term, indexers);
            boolean isLater = prepared[i] == null;
            boolean isLaterScript = isLaterScript(i);
            Decision decision =
                    prepared[i] != null || refusal != null ? prepared[i] : withinDocumentLimit(decide(operation));
            prepared[i] = null;
            // The router sends the rest again, and there this write is the first on its id.
            if (isLaterScript && decision instanceof Decision.NeedsMapping) return;
            // It does so here too, behind the writes that have been waiting.
            if (i > 0 && refusal == null && WriteMemory.isForNextTurn(decision)) return;
            if (isLater && refusal == null && !tryReserveLater(i, decision)) return;
            Outcome outcome = refusal != null
                    ? refusal
                    : switch (Objects.requireNonNull(decision)) {
                        case Decision.Answer answer -> answer.outcome();
                        case Decision.Unfit unfit -> new Outcome.Failed(unfit.cause());
                        case Decision.NeedsMapping _ ->
                            refused("the mapping changed while the write was being applied");

                        case Decision.Write write -> store(i, write, term);
                        case Decision.Amend amend -> amend(operation, amend, term);
                    };
            if (outcome.isRefusal()) refusal = outcome;
            outcomes.add(outcome);
        }
    }

    List<Outcome> outcomes() {
        return outcomes;
    }

    List<Logged> written() {
        return written;
    }

    static Outcome tooManyBytes() {
        return refused(
                "the documents that this request reads from one shard come to over " + MAX_DOCUMENT_BYTES + " bytes");
    }

    private static Outcome refused(String reason) {
        return new Outcome.Failed(SluiceException.rejected(reason + ". This item was not applied; send it again"));
    }

    private Decision decide(Operation operation) throws IOException {
        boolean isUpdate = operation.action() instanceof Operation.Change;
        if (isUpdate && loadedBytes.get() > MAX_DOCUMENT_BYTES) return new Decision.Answer(tooManyBytes());
        MarkerKey key = operation.key();
        IOSupplier<Document> unindexed = latest.get(key);
        Document earlier = unindexed == null ? null : unindexed.get();
        if (isUpdate && earlier != null) loadedBytes.addAndGet(earlier.sourceBytes());
        if (earlier != null) return decide(operation, orCarriedMarker(operation, LatestDocument.unindexed(earlier)));
        if (!key.isDocument())
            return decide(operation, LatestDocument.unindexed(ledger.markers().find(key)));
        List<Amendment.Edit> edits = decider.plainEditsOf(operation);
        LatestDocument changed = edits == null ? null : documents.findChangedBy(operation.id(), edits);
        originals.onMet(operation, changed);
        if (edits != null && changed != null && decider.isCurrent(changed))
            return edits.size() <= UNCLAIMED_EDITS
                    ? decider.amend(operation, changed, edits)
                    : memory.decide(operation, null, _ -> decider.amend(operation, changed, edits));
        boolean wanted = decider.wantsSource(operation);
        if (!wanted || isUpdate || decider.copies() != null || !documents.isLoading())
            return decideByHeld(operation, wanted);
        boolean compares = documents.resends().areWorthAComparison();
        Decision decision = decideByHeld(operation, compares);
        // The old source may excuse what a new document is refused for; see CutInput.
        if (!compares && decision instanceof Decision.Answer(Outcome.Failed(var cause)) && cause.status() == 400)
            return decideByHeld(operation, true);
        if (decision instanceof Decision.Amend) documents.resends().onReplaced(true);
        if (decision instanceof Decision.Write write && write.result() == Outcome.Result.UPDATED)
            documents.resends().onReplaced(false);
        return decision;
    }

    private Decision decideByHeld(Operation operation, boolean withSource) throws IOException {
        LatestDocument current = documents.findHeld(operation.id(), withSource);
        originals.onMet(operation, current);
        if (current == null) current = LatestDocument.unindexed(markerFor(operation));
        if (operation.action() instanceof Operation.Change && current != null)
            loadedBytes.addAndGet(current.document().sourceBytes());
        return decide(operation, orCarriedMarker(operation, current));
    }

    private @Nullable Document markerFor(Operation operation) throws IOException {
        if (!operation.condition().isUntouchedSince()) return ledger.markers().find(operation.key());
        Revision held = ledger.markers().findHeld(operation.key());
        return held == null ? null : new Document(operation.id(), held, null, null);
    }

    private @Nullable LatestDocument orCarriedMarker(Operation operation, @Nullable LatestDocument current)
            throws IOException {
        if (decider.copies() != null) return current;
        Document marker = LeftOut.markerAgainst(
                decider.lineage(), operation, current == null ? null : current.document(), ledger.markers()::find);
        return marker == null ? current : LatestDocument.unindexed(marker);
    }

    private Decision decide(Operation operation, @Nullable LatestDocument current) {
        try {
            byte[] old = current == null ? null : current.document().source();
            Decision decision = memory.decide(
                    operation,
                    old,
                    decider.copies() == null ? AnalysisMeter.MAX_TIME : TIME_TO_ANALYZE_A_COPY,
                    scripts -> decider.decide(operation, current, scripts));
            if (operation.action() instanceof Operation.Scripted)
                loadedBytes.addAndGet(Math.max(0, decision.sourceBytes() - (old == null ? 0 : old.length)));
            return decision;
        } catch (RuntimeException e) {
            LOG.error("a document could not be parsed", StoredValues.traceOf(e));
            return new Decision.Answer(new Outcome.Failed(SluiceException.mapping("failed to parse: " + e)));
        }
    }

    private Outcome store(int position, Decision.Write write, long term) throws IOException {
        Operation operation = operations.get(position);
        Document document =
                new Document(operation.id(), nextRevision(write.version(), term), write.routing(), write.source());
        MarkerKey key = operation.key();
        try {
            if (key.isDocument()) ahead.store(position, document, write);
        } catch (AlreadyClosedException e) {
            throw new IOException(e);
        } catch (RuntimeException e) {
            return new Outcome.Failed(
                    SluiceException.illegalArgument(Objects.requireNonNullElseGet(e.getMessage(), e::toString)));
        }
        if (document.deleted()) latest.put(key, known(document));
        else latest.remove(key);
        written.add(key.isDocument() ? Logged.whole(document, write.reroutes()) : Logged.marker(key.scope(), document));
        return outcome(operation, write.result(), document.revision(), write.source());
    }

    private Outcome amend(Operation operation, Decision.Amend amend, long term) throws IOException {
        Revision revision = nextRevision(amend.version(), term);
        documents.amend(operation.id(), amend.place(), revision, amend.edits());
        written.add(Logged.amended(operation.id(), revision, amend.edits(), amend.editedSeqNo()));
        return outcome(operation, Outcome.Result.UPDATED, revision, amend.source());
    }

    private Revision nextRevision(long version, long term) {
        return new Revision(version, ledger.nextSeqNo() + written.size(), term);
    }

    private static Outcome outcome(
            Operation operation, Outcome.Result result, Revision revision, byte @Nullable [] source) {
        boolean returnSource = operation.action() instanceof Operation.Change change && change.returnSource();
        return new Outcome.Written(result, revision, returnSource ? source : null);
    }
}
