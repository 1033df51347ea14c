package io.sluice.index.writer;

import io.sluice.binary.CorruptDataException;
import io.sluice.index.document.Amendment;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.folder.Damage;
import io.sluice.index.folder.DiskHeadroom;
import io.sluice.index.folder.DiskRoom;
import io.sluice.index.folder.FileAudit;
import io.sluice.index.folder.ShardFolder;
import io.sluice.index.reader.CheckpointReader;
import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.SegmentCores;
import io.sluice.index.reader.SegmentMemory;
import io.sluice.shard.Crowding;
import io.sluice.shard.IndexFile;
import io.sluice.shard.PrimaryLink;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The index of one primary for one term. It knows documents and files; versions, the log and the documents written
 * since the last flush are its caller's. Any thread may call it. A failure that breaks the index is thrown and also
 * reported to {@link PrimaryLink#fail}.
 */
public final class ShardWriter implements Closeable {
    private final SegmentCores cores;
    private final WriterDirectory directory;
    private final Captures captures;
    private final MarkerFiles markerFiles;
    private final Amender amender;
    private final GuardedWriter lucene;
    private final IndexWriter writer;
    private final IdLookups lookups;
    private final Drafts drafts;
    private DirectoryReader reader;
    private volatile Crew crew = Crew.ALONE;
    private volatile SegmentMemory.Unflushed unflushed;

    private volatile boolean captured;
    private boolean closed;

    /** What a writer shares with its storage. */
    public record Home(
            ShardFolder folder,
            SegmentCores cores,
            FileAudit audit,
            MergeLanes mergeLanes,
            DiskRoom room,
            DiskHeadroom.Share headroom,
            long maxSegmentBytes) {}

    /** The threads that write out a load's buffers. */
    @FunctionalInterface
    public interface Crew {
        Crew ALONE = (times, work) -> {
            for (int done = 0; done < times; done++) work.run();
        };

        /** Runs the work that many times, and returns when all are over. */
        void runSideBySide(int times, IORunnable work) throws IOException;
    }

    /** Everything written before it was taken. Its files stay readable until it is released. */
    public record Capture(List<IndexFile> files, byte[] readerState, Runnable release) {}

    /**
     * A document as of a flush, with its amendments applied.
     *
     * @param values those of the fields that were asked for, up to the first in which it has none or several
     */
    public record Found(StoredDocument document, DocLocation place, List<Long> values) {}

    public ShardWriter(long term, CheckpointReader base, Analyzer analyzer, PrimaryLink link, Home home)
            throws IOException {
        this.cores = home.cores();
        this.unflushed = cores.memory().nextSegment();
        this.directory = new WriterDirectory(home.folder(), home.headroom());
        this.captures = new Captures(home.folder(), directory, term, base.segments());
        this.markerFiles = new MarkerFiles(directory, term);
        this.amender = new Amender(base.segments());
        IdFilters filters = new IdFilters(home.cores().memory().roomForIdFilters());
        this.lookups = new IdLookups(filters);
        GuardedWriter opened = null;
        DirectoryReader first = null;
        try {
            Promotion.commit(term, base.segments(), directory);
            opened = new GuardedWriter(directory, analyzer, amender, filters, link, home);
            this.lucene = opened;
            this.writer = opened.writer;
            this.drafts = new Drafts(opened, analyzer);
            // Only now, or Lucene would delete them as files that it has lost track of.
            for (LiveSegment segment : base.segments())
                segment.state().sideFiles().forEach(directory::adopt);
            // Deletes are applied but not written: they leave as doc ids.
            first = DirectoryReader.open(writer, true, false);
            this.reader = first;
            segmentsOf(reader).forEach(cores.memory()::count);
            for (SegmentReader segment : segmentsOf(reader)) lucene.merges.order.adopt(segment);
            requireRoomToGoOn();
            lookups.show(segmentsOf(reader), amender.bySegment());
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(lookups::close, first, opened, directory);
            throw e;
        }
    }

    private static List<SegmentReader> segmentsOf(DirectoryReader reader) {
        return reader.leaves().stream()
                .map(leaf -> (SegmentReader) leaf.reader())
                .toList();
    }

    /**
     * Adds a document in place of any with its id.
     *
     * @param knownNew whether the id is certainly absent, flushed or not, which saves a search of every segment
     * @throws IllegalArgumentException if Lucene refuses a field. The document before it stays.
     */
    public void put(StoredDocument document, List<? extends IndexableField> fields, boolean knownNew)
            throws IOException {
        put(document, fields, knownNew, null);
    }

    /** The same, given where {@link #find} found the id. That saves a search, and is null if it may have been put again since. */
    public void put(
            StoredDocument document,
            List<? extends IndexableField> fields,
            boolean knownNew,
            @Nullable DocLocation replaced)
            throws IOException {
        lucene.ensureOpen();
        List<List<IndexableField>> block = blockOf(document, fields);
        if (docsInShard() + block.size() <= DocumentLimit.forWrites()) add(document.id(), block, knownNew, replaced);
        else addNearLimit(document.id(), block, knownNew);
        unflushed.add(fields);
    }

    private List<List<IndexableField>> blockOf(StoredDocument document, List<? extends IndexableField> fields) {
        List<List<IndexableField>> block = MetadataFields.blockOf(document, fields);
        lucene.merges.order.addKeyTo(block.getLast());
        return block;
    }

    public boolean isLoading() {
        return lucene.isLoading();
    }

    /**
     * Does most of the work of {@link #put} for documents of a load that have just been parsed, while their fields are in this core's
     * cache. Their headers need not be right, and nothing shows of one unless it is {@linkplain #confirm confirmed}. The result is
     * null for those that must be put.
     */
    public Drafts.@Nullable Pending[] draftAhead(List<StoredDocument> documents, List<List<IndexableField>> fields) {
        List<String> ids = new ArrayList<>(documents.size());
        List<List<List<IndexableField>>> blocks = new ArrayList<>(documents.size());
        for (int i = 0; i < documents.size(); i++) {
            ids.add(documents.get(i).id());
            blocks.add(blockOf(documents.get(i), fields.get(i)));
            unflushed.add(fields.get(i));
        }
        return drafts.addPending(ids, blocks);
    }

    /** Whether it can probably still be confirmed. */
    public boolean holds(Drafts.Pending drafted) {
        return drafts.holds(drafted);
    }

    /** As {@link #put}. If it returns false nothing has changed, and the document must be put after all. */
    public boolean confirm(
            Drafts.Pending drafted, StoredDocument document, boolean knownNew, @Nullable DocLocation replaced)
            throws IOException {
        lucene.ensureOpen();
        return docsInShard() + drafted.docs <= DocumentLimit.forWrites()
                && drafts.confirm(drafted, document, knownNew, replaced);
    }

    /**
     * Lucene would refuse a draft only at the flush, which breaks the index. Release 0.5.0 acknowledged writes past the limit, so a
     * replay first drops what deleted documents it can.
     */
    private synchronized void addNearLimit(String id, List<List<IndexableField>> block, boolean knownNew)
            throws IOException {
        if (!captured && !hasRoomFor(block)) {
            flush();
            lucene.reclaimAll();
        }
        if (hasRoomFor(block)) {
            add(id, block, knownNew, null);
            return;
        }
        String limit =
                "a shard can hold at most %,d documents, nested ones included".formatted(DocumentLimit.ofLucene());
        throw captured
                ? new IllegalArgumentException(limit)
                : new CorruptDataException("its log does not fit, since " + limit
                        + ". Restore a snapshot, or load the documents into an index with more shards");
    }

    private boolean hasRoomFor(List<List<IndexableField>> block) {
        return docsInShard() + block.size() <= DocumentLimit.ofLucene();
    }

    private void add(String id, List<List<IndexableField>> block, boolean knownNew, @Nullable DocLocation place)
            throws IOException {
        if (!drafts.add(id, block, knownNew, place)) {
            Term replaced = knownNew ? null : new Term(MetadataFields.ID, id);
            drafts.changeInLucene(id, () -> {
                if (block.size() == 1) writer.updateDocument(replaced, block.getFirst());
                else writer.updateDocuments(replaced, block);
            });
        }
    }

    /**
     * Changes the document with this id in place. It must have exactly one value in each edited field. Calls come in the
     * order of their sequence numbers.
     *
     * @param place where {@link #find} found it, which saves a search, or null if it may have been put again since
     */
    public void amend(String id, @Nullable DocLocation place, Amendment amendment) throws IOException {
        lucene.ensureOpen();
        amender.add(new Amender.Waiting(id, place, amendment));
    }

    public void delete(String id) throws IOException {
        drafts.changeInLucene(id, () -> writer.deleteDocuments(new Term(MetadataFields.ID, id)));
    }

    /**
     * The document as of the last flush or capture, with its place and the doc values of some numeric fields, or null if
     * there was none. It does not wait for a flush under way.
     */
    public @Nullable Found find(String id, boolean withSource, List<String> fields) throws IOException {
        lucene.ensureOpen();
        return lucene.callOrFail(() -> lookups.find(id, withSource, fields));
    }

    /**
     * Writes out the buffers that several threads have filled, ahead of a flush, which would take them one after another.
     * It must not overlap a capture, or it could bring in documents from after the cut.
     */
    public synchronized void flushBuffers(int count) throws IOException {
        lucene.runOrFail(() -> crew.runSideBySide(count, () -> lucene.change(writer::flushNextBuffer)));
    }

    /** Until then, a flush has only the thread that asks for it. */
    public void flushWith(Crew threads) {
        crew = threads;
    }

    /** While a shard is being loaded its documents go to {@link Drafts}, and its small segments pile up, to be merged many at once. */
    public void setLoad(Load now) throws IOException {
        lucene.setLoad(now);
    }

    /** Shows everything written so far to {@link #find}, and frees the memory that it took. */
    public synchronized void flush() throws IOException {
        flush(() -> {});
    }

    private void flush(Runnable onCut) throws IOException {
        lucene.ensureOpen();
        lucene.runOrFail(() -> {
            List<Amender.Waiting> amended = amender.takeWaiting();
            drafts.flush(segmentsOf(reader), crew, onCut, () -> flushLucene(amended, onCut));
            drafts.learnFrom(segmentsOf(reader));
            lucene.merges.order.onShardSize(reader.maxDoc());
        });
    }

    private void flushLucene(List<Amender.Waiting> amended, Runnable onCut) throws IOException {
        DirectoryReader next = openFlushed();
        onCut.run();
        if (next == null && amended.isEmpty()) return;
        DirectoryReader old = reader;
        if (next != null) reader = next;
        try (DirectoryReader _ = next == null ? null : old) {
            amender.flushed(segmentsOf(old), segmentsOf(reader), amended);
            lookups.show(segmentsOf(reader), amender.bySegment());
        }
    }

    private @Nullable DirectoryReader openFlushed() throws IOException {
        try (SegmentMemory.Unflushed _ = unflushed) {
            unflushed = cores.memory().nextSegment();
            DirectoryReader next = DirectoryReader.openIfChanged(reader, writer, true);
            if (next != null) segmentsOf(next).forEach(cores.memory()::count);
            return next;
        }
    }

    /** Flushes, and describes the result. */
    public Capture capture() throws IOException {
        return capture(() -> {});
    }

    /**
     * The same, for a caller that holds writes back so as to know exactly what the capture has.
     *
     * @param onCut runs on this thread, once or more, when later writes can no longer get into the capture. That is
     *     before most of the flush.
     */
    public synchronized Capture capture(Runnable onCut) throws IOException {
        captured = true;
        lucene.merges.resumeHolding();
        lucene.merged = false;
        // Lucene sets aside all the buffered documents and deletes before it writes the first file of a flush.
        directory.watchCreations(onCut, () -> flush(onCut));
        return lucene.callOrFail(() -> {
            List<SegmentReader> segments = segmentsOf(reader);
            cores.offer(segments);
            return captures.describe(segments, amender.bySegment());
        });
    }

    /** Whether a merge has finished since the last capture began. It does not block. */
    public boolean changedByMerges() {
        return lucene.merged;
    }

    /** With those that are unflushed, and the deleted ones that no merge has dropped. It does not block. */
    public long docsInShard() {
        return drafts.docs() + writer.getPendingNumDocs();
    }

    /** The same without those that were deleted before the last flush. */
    public long liveDocs() {
        return drafts.docs() + writer.getDocStats().numDocs;
    }

    /** The heap that unflushed documents, deletes and amendments take. */
    public long ramBytesUsed() {
        return writer.ramBytesUsed() + drafts.heapBytes() + amender.waitingBytes();
    }

    /** As {@link Amender#takesMore}. It does not block. */
    public boolean takesAmendments() {
        return amender.takesMore();
    }

    /** The heap that flushed amendments take. */
    public long amendedBytes() {
        return amender.heapBytes();
    }

    /** Returns once the segments so far are merged into at most this many, and admitted. Other calls go on meanwhile. */
    public void forceMerge(int maxSegments) throws IOException {
        mergeNow(() -> writer.forceMerge(maxSegments, true));
    }

    /** Like {@link #forceMerge}, for the segments that have more than that percentage of their documents deleted. */
    public void expungeDeletes(double allowedPercent) throws IOException {
        mergeNow(() -> {
            // Lucene passes over segments that are being merged. A merge that began before a delete keeps the document.
            writer.flush();
            lucene.merges.awaitRunning();
            lucene.tiers.allowDeletes(allowedPercent);
            writer.forceMergeDeletes(true);
            lucene.merges.awaitRunning();
        });
    }

    private void mergeNow(IORunnable merge) throws IOException {
        handOverDrafts();
        lucene.mergeNow(() -> {
            lucene.merges.awaitDropped();
            merge.run();
        });
    }

    /** Lucene flushes its own buffer before a forced merge, but knows nothing of these. */
    private synchronized void handOverDrafts() throws IOException {
        lucene.ensureOpen();
        lucene.runOrFail(() -> drafts.flush(segmentsOf(reader), crew, () -> {}, () -> {}));
    }

    public MarkerFiles markerFiles() {
        return markerFiles;
    }

    /** Starts a merge that frees the heap of some amendments, unless one is under way. It does not wait. */
    public void foldAmendments() {
        lucene.foldAmendments();
    }

    /** Throws a 429 while open segments fill the node's heap, unless this shard's are slight, with one more of that many fields. */
    public void requireRoomForSegments(int fields) {
        cores.memory().requireRoomToWrite(fields);
    }

    /** Throws a 503 if the node has no room for this writer's segments, with what has been put. */
    public void requireRoomToGoOn() {
        cores.memory().requireRoomFor(unflushed);
    }

    /** Call it now and then, since a shard that takes no writes plans no merges. It does not wait. */
    public void mergeIfCrowded() {
        if (cores.memory().pressure() != Crowding.NONE || lucene.fullness() != Crowding.NONE) lucene.planMerges();
    }

    public MergeStats mergeStats() {
        return lucene.merges.stats();
    }

    /** Reports the first failure that breaks the index. It does not block. */
    public void fail(Throwable cause) {
        lucene.fail(cause);
    }

    /** If damage is behind the failure, it throws that, and gives up the shard to a copy that can answer. */
    public void failIfDamaged(Throwable failure) throws CorruptIndexException {
        CorruptIndexException damage = Damage.behind(failure);
        if (damage == null) return;
        fail(damage);
        throw damage;
    }

    /** Abandons merges, and drops every file that no capture, reader or {@code keepOnly} holds. */
    @Override
    public void close() throws IOException {
        lucene.end();
        synchronized (this) {
            if (closed) return;
            closed = true;
            unflushed.close();
            lucene.abandonMerges();
            lookups.close();
            IOUtils.close(reader, markerFiles::close, lucene, directory, captures::close);
        }
    }
}
