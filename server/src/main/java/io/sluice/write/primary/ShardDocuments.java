package io.sluice.write.primary;

import io.sluice.index.document.Amendment;
import io.sluice.index.document.IndexedBy;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.writer.DocLocation;
import io.sluice.index.writer.Drafts;
import io.sluice.index.writer.Load;
import io.sluice.index.writer.ShardWriter;
import io.sluice.runtime.HelperPool;
import io.sluice.write.Document;
import io.sluice.write.Outcome;
import io.sluice.write.Revision;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.lucene.index.IndexableField;
import org.jspecify.annotations.Nullable;

/**
 * A primary's documents as of its latest write: the index, and in memory those that its reader does not show yet. One
 * thread at a time stores, and may have others find and {@link #index} for it. Any other may flush meanwhile.
 */
final class ShardDocuments {
    private final ShardWriter writer;
    private final Unflushed unflushed = new Unflushed();
    private final Supplier<HelperPool> helpers;
    private final LongSupplier fedTogether;
    private final LoadPace pace = new LoadPace();
    private final ResendOdds resends = new ResendOdds();

    /** How many threads have indexed at once since the last flush, each into a buffer of its own. */
    private final AtomicInteger buffers = new AtomicInteger();

    private volatile long lastSeqNo = -1;
    private volatile long writerBytes;

    /** @param fedTogether as in {@link LoadPace#load} */
    ShardDocuments(ShardWriter writer, Supplier<HelperPool> helpers, LongSupplier fedTogether) {
        this.fedTogether = fedTogether;
        this.helpers = helpers;
        this.writer = writer;
        writer.flushWith((times, work) -> helpers().forEach(times, helpers().size(), _ -> work.run()));
    }

    /** Null if there is none. Without {@code withSource}, the source of one that exists may be empty. */
    @Nullable
    Document find(String id, boolean withSource) throws IOException {
        LatestDocument held = findHeld(id, withSource);
        return held == null ? null : held.document();
    }

    @Nullable
    LatestDocument findHeld(String id, boolean withSource) throws IOException {
        Amendment later = unflushed.amendment(id, withSource);
        LatestDocument recent = unflushed.whole(id);
        if (recent != null && recent.document().deleted()) return null;
        if (recent != null) return (withSource ? recent : recent.withoutSource()).amendedBy(later);
        ShardWriter.Found found = writer.find(id, withSource, List.of());
        return found == null ? null : held(found).amendedBy(later);
    }

    /**
     * The document without its source, which is most of the cost of finding it. Null unless it has been flushed, and has
     * exactly one value in each of the edited fields, and each edit gives it another.
     */
    @Nullable
    LatestDocument findChangedBy(String id, List<Amendment.Edit> edits) throws IOException {
        Amendment later = unflushed.amendment(id, false);
        if (unflushed.whole(id) != null) return null;
        List<String> fields = new ArrayList<>(edits.size());
        for (Amendment.Edit edit : edits) fields.add(edit.field());
        ShardWriter.Found found = writer.find(id, false, fields);
        if (found == null || found.values().size() < edits.size()) return null;
        for (int i = 0; i < edits.size(); i++) {
            long flushed = found.values().get(i);
            if (edits.get(i).value() == (later == null ? flushed : later.valueOf(fields.get(i), flushed))) return null;
        }
        return held(found).amendedBy(later);
    }

    private static LatestDocument held(ShardWriter.Found found) {
        return new LatestDocument(from(found.document()), found.document().indexedBy(), found.place());
    }

    static Document from(StoredDocument stored) {
        return new Document(
                stored.id(),
                new Revision(stored.version(), stored.seqNo(), stored.primaryTerm()),
                stored.routing(),
                stored.source());
    }

    /**
     * Applies a write.
     *
     * @throws IllegalArgumentException if Lucene refuses a field, in which case nothing has changed
     */
    void store(Document document, Decision.Write write, Drafts.@Nullable Pending drafted) throws IOException {
        if (drafted == null
                || !writer.confirm(
                        drafted, stored(document, write.indexedBy()), write.findsNothing(), write.replaced()))
            index(document, write);
        else if (write.result() == Outcome.Result.CREATED) pace.onCreated();
        remember(document, write.indexedBy());
    }

    boolean isLoading() {
        return writer.isLoading();
    }

    /** As {@link ShardWriter#draftAhead}. Several threads may call it at once. */
    Drafts.@Nullable Pending[] draftAhead(List<StoredDocument> unnumbered, List<List<IndexableField>> fields) {
        return writer.draftAhead(unnumbered, fields);
    }

    boolean holds(Drafts.Pending drafted) {
        return writer.holds(drafted);
    }

    /** The first half of {@link #store}. Several threads may call it at once, for different ids. */
    void index(Document document, Decision.Write write) throws IOException {
        index(document, write.fields(), write.indexedBy(), write.findsNothing(), write.replaced());
        if (write.result() == Outcome.Result.CREATED) pace.onCreated();
    }

    /** The same when nothing is known of what it replaces. */
    void index(Document document, List<IndexableField> fields, IndexedBy indexedBy) throws IOException {
        index(document, fields, indexedBy, false, null);
    }

    private void index(
            Document document,
            List<IndexableField> fields,
            IndexedBy indexedBy,
            boolean knownNew,
            @Nullable DocLocation replaced)
            throws IOException {
        if (!document.deleted()) writer.put(stored(document, indexedBy), fields, knownNew, replaced);
        else if (!knownNew) writer.delete(document.id());
    }

    private static StoredDocument stored(Document document, IndexedBy indexedBy) {
        Revision revision = document.revision();
        return new StoredDocument(
                document.id(),
                document.routing(),
                revision.version(),
                revision.seqNo(),
                revision.term(),
                indexedBy,
                Objects.requireNonNull(document.source()));
    }

    /** The second half, which is called in the order of sequence numbers. */
    void remember(Document document, IndexedBy indexedBy) {
        unflushed.add(new LatestDocument(document, indexedBy, null));
        if (!document.deleted()) pace.onIndexed(document.sourceBytes());
        applied(document.revision());
    }

    /** For pieces that call {@link #index}. */
    void indexSideBySide(int count, int threads, HelperPool.Pieces pieces) throws IOException {
        buffers.accumulateAndGet(threads, Math::max);
        helpers().forEach(count, threads, pieces);
    }

    HelperPool helpers() {
        return helpers.get();
    }

    ResendOdds resends() {
        return resends;
    }

    LoadPace pace() {
        return pace;
    }

    /** Call it once in each {@link LoadPace#PERIOD_MILLIS}. */
    void tick() throws IOException {
        pace.tick();
        writer.mergeIfCrowded();
        writer.setLoad(load());
    }

    /** @param place where it was found, if that is known */
    void amend(String id, @Nullable DocLocation place, Revision revision, List<Amendment.Edit> edits)
            throws IOException {
        Amendment amendment = new Amendment(revision.version(), revision.seqNo(), revision.term(), edits);
        writer.amend(id, place, amendment);
        unflushed.add(id, amendment);
        pace.onAmended();
        applied(revision);
    }

    private void applied(Revision revision) {
        measureBuffers();
        lastSeqNo = revision.seqNo();
    }

    /** Has {@link #unflushedBytes} count what was {@link #index indexed} and is not remembered yet. */
    void measureBuffers() {
        writerBytes = writer.ramBytesUsed();
    }

    /** Call it after a write. Drafts take only the fields that a flush has shown, and a load's first second would go without them. */
    void flushIfALoadBegins() throws IOException {
        if (!isLoading() && load() != Load.NONE) flush();
    }

    private Load load() {
        return pace.load(writer.docsInShard(), fedTogether);
    }

    /** Flushes, unless another thread's flush has meanwhile made that needless. */
    synchronized void flushIf(BooleanSupplier stillNeeded) throws IOException {
        if (stillNeeded.getAsBoolean()) flush();
    }

    void flush() throws IOException {
        long covered = lastSeqNo;
        flushBuffers();
        writer.flush();
        forgetThrough(covered);
    }

    /** Nothing may be stored until {@code onCut} runs; see {@link ShardWriter#capture(Runnable)}. */
    ShardWriter.Capture capture(Runnable onCut) throws IOException {
        long covered = lastSeqNo;
        flushBuffers();
        ShardWriter.Capture capture = writer.capture(onCut);
        forgetThrough(covered);
        return capture;
    }

    /** Writes out what several threads have indexed, which a capture would do before its cut. Writes may go on meanwhile. */
    void flushBuffers() throws IOException {
        writer.setLoad(load());
        int count = buffers.getAndSet(0);
        if (count > 1) writer.flushBuffers(count);
    }

    /** Only after the reader shows them, so that {@link #find} always has one or the other. */
    private void forgetThrough(long seqNo) {
        writerBytes = 0;
        unflushed.forgetThrough(seqNo);
    }

    /** The heap that a flush would free. */
    long unflushedBytes() {
        return unflushed.heapBytes() + writerBytes;
    }

    void requireRoomToGoOn() {
        writer.requireRoomToGoOn();
    }

    void foldAmendments() {
        writer.foldAmendments();
    }

    /** The heap that amendments take until merges fold them in. */
    long amendedBytes() {
        return writer.amendedBytes();
    }
}
