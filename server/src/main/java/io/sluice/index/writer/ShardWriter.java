package io.sluice.index.writer;

import io.sluice.index.codec.SluiceCodec;
import io.sluice.index.document.Amendment;
import io.sluice.index.document.IndexedBy;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.folder.DiskRoom;
import io.sluice.index.folder.FileAudit;
import io.sluice.index.folder.ShardFolder;
import io.sluice.index.reader.CheckpointReader;
import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.SegmentCores;
import io.sluice.shard.IndexFile;
import io.sluice.shard.PrimaryLink;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The index of one primary for one term. It knows documents and files; versions, the log and the documents written
 * since the last flush are its caller's. Any thread may call it. A failure that breaks the index is thrown and also
 * reported to {@link PrimaryLink#fail}.
 */
public final class ShardWriter implements Closeable {
    /** Only a backstop: the caller flushes sooner, by what all of its shards hold. */
    private static final double RAM_BUFFER_MB = 256;

    private final Home home;
    private final PrimaryLink link;
    private final WriterDirectory directory;
    private final MergeRoom room;
    private final ShardMerges merges;
    private final Captures captures;
    private final MarkerFiles markerFiles;
    private final Amender amender;
    private final FoldingMergePolicy folding;
    private final IndexWriter writer;
    private final AtomicBoolean ended = new AtomicBoolean();
    private final Object reportLock = new Object();
    private volatile boolean mergedSinceCapture;

    private volatile boolean loading;
    private final IdLookups lookups = new IdLookups();

    private DirectoryReader reader;

    private boolean closed;

    /** What a writer shares with its storage. */
    public record Home(
            ShardFolder folder,
            SegmentCores cores,
            FileAudit audit,
            MergeLanes mergeLanes,
            DiskRoom room,
            long maxSegmentBytes) {}

    /** Everything written before it was taken. Its files stay readable until it is released. */
    public record Capture(List<IndexFile> files, byte[] readerState, Runnable release) {}

    /**
     * A document as of a flush, with its amendments applied.
     *
     * @param values those of the fields that were asked for, up to the first in which it has none or several
     */
    public record Found(StoredDocument document, Place place, List<Long> values) {}

    public ShardWriter(long term, CheckpointReader base, Analyzer analyzer, PrimaryLink link, Home home)
            throws IOException {
        this.home = home;
        this.link = link;
        this.directory = new WriterDirectory(home.folder());
        this.room = new MergeRoom(home.room(), home.folder(), this::planMerges);
        this.merges = new ShardMerges(home, directory, room, link, this::fail);
        this.captures = new Captures(home.folder(), directory, term, base.segments());
        this.markerFiles = new MarkerFiles(directory, term);
        this.amender = new Amender(base.segments());
        this.folding = new FoldingMergePolicy(
                new LoadMergePolicy(
                        new ShardMergePolicy(home.maxSegmentBytes()), home.maxSegmentBytes(), () -> loading),
                amender);
        IndexWriter opened = null;
        try {
            Promotion.commit(term, base.segments(), directory);
            opened = new Writer(configure(analyzer));
            this.writer = opened;
            // Only now, or Lucene would delete them as files that it has lost track of.
            for (LiveSegment segment : base.segments())
                segment.state().sideFiles().forEach(directory::adopt);
            // Deletes are applied but not written: they leave as doc ids.
            this.reader = DirectoryReader.open(writer, true, false);
            lookups.show(segmentsOf(reader), amender.bySegment());
        } catch (IOException | RuntimeException e) {
            abandonMerges();
            IOUtils.closeWhileHandlingException(opened, directory);
            throw e;
        }
    }

    private IndexWriterConfig configure(Analyzer analyzer) {
        IndexWriterConfig config = new IndexWriterConfig(analyzer)
                .setOpenMode(IndexWriterConfig.OpenMode.APPEND)
                .setIndexDeletionPolicy(Promotion.KEEP_NO_COMMIT)
                .setCommitOnClose(false)
                .setCodec(new SluiceCodec(this::docsInShard))
                .setIndexSort(MetadataFields.ORDER)
                .setUseCompoundFile(true)
                .setRAMBufferSizeMB(RAM_BUFFER_MB)
                .setMergePolicy(room.filter(ShardMerges.policy(folding, amender)))
                .setMergeScheduler(merges)
                .setMaxFullFlushMergeWaitMillis(0);
        // Or a write that comes during a flush could be handed that flush.
        config.setCheckPendingFlushUpdate(false);
        return config.setMergedSegmentWarmer(merges);
    }

    /** Only flushes and merges ask, and none runs before the writer is open. */
    private long docsInShard() {
        return writer.getPendingNumDocs();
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
        Term replaced = knownNew ? null : new Term(MetadataFields.ID, document.id());
        change(() -> writer.updateDocument(replaced, MetadataFields.withMetadata(document, fields)));
    }

    /** The same, for a document that no mapping has made. */
    public void put(
            String id,
            @Nullable String routing,
            long version,
            long seqNo,
            long primaryTerm,
            byte[] source,
            List<? extends IndexableField> fields,
            boolean knownNew)
            throws IOException {
        var document = new StoredDocument(id, routing, version, seqNo, primaryTerm, IndexedBy.UNKNOWN, source);
        put(document, fields, knownNew);
    }

    /**
     * Changes the document with this id in place. It must have exactly one value in each edited field. Calls come in the
     * order of their sequence numbers.
     *
     * @param place where {@link #find} found it, which saves a search, or null if it may have been put again since
     */
    public void amend(String id, @Nullable Place place, Amendment amendment) throws IOException {
        ensureOpen();
        amender.add(new Amender.Waiting(id, place, amendment));
    }

    public void delete(String id) throws IOException {
        change(() -> writer.deleteDocuments(new Term(MetadataFields.ID, id)));
    }

    private void change(IORunnable change) throws IOException {
        ensureOpen();
        try {
            change.run();
        } catch (IOException | RuntimeException | Error e) {
            Throwable tragedy = writer.getTragicException();
            if (tragedy == null) throw e;
            fail(tragedy);
            // Whatever its type, this must not pass for the refusal of one document.
            throw new IOException("the shard's writer failed", e);
        }
    }

    /** The document as of the last flush or capture, or null if there was none. It does not wait for one under way. */
    public @Nullable StoredDocument lookup(String id, boolean withSource) throws IOException {
        Found found = find(id, withSource, List.of());
        return found == null ? null : found.document();
    }

    /** The same, with its place and the doc values of some numeric fields. */
    public @Nullable Found find(String id, boolean withSource, List<String> fields) throws IOException {
        ensureOpen();
        try {
            return lookups.find(id, withSource, fields);
        } catch (IOException | RuntimeException | Error e) {
            fail(e);
            throw e;
        }
    }

    /**
     * Writes out the buffers that several threads have filled, ahead of a flush, which would take them one after another.
     * It must not overlap a capture, or it could bring in documents from after the cut.
     *
     * @param sideBySide runs its argument once for each buffer, on as many threads
     */
    public synchronized void flushBuffers(IOConsumer<IORunnable> sideBySide) throws IOException {
        try {
            sideBySide.accept(() -> change(writer::flushNextBuffer));
        } catch (IOException | RuntimeException | Error e) {
            fail(e);
            throw e;
        }
    }

    /** While a shard is being loaded its small segments are left to pile up, and are then merged many at once. */
    public void setLoading(boolean now) throws IOException {
        boolean ends = loading && !now;
        loading = now;
        if (ends) change(writer::maybeMerge);
    }

    /** Shows everything written so far to {@link #lookup}, and frees the memory that it took. */
    public synchronized void flush() throws IOException {
        flush(() -> {});
    }

    private void flush(Runnable onCut) throws IOException {
        ensureOpen();
        try {
            List<Amender.Waiting> amended = amender.takeWaiting();
            DirectoryReader next = DirectoryReader.openIfChanged(reader, writer, true);
            onCut.run();
            if (next == null && amended.isEmpty()) return;
            DirectoryReader old = reader;
            if (next != null) reader = next;
            try (DirectoryReader _ = next == null ? null : old) {
                amender.flushed(segmentsOf(old), segmentsOf(reader), amended);
                lookups.show(segmentsOf(reader), amender.bySegment());
            }
        } catch (IOException | RuntimeException | Error e) {
            fail(e);
            throw e;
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
        mergedSinceCapture = false;
        // Lucene sets aside all the buffered documents and deletes before it writes the first file of a flush.
        directory.watchCreations(onCut, () -> flush(onCut));
        try {
            List<SegmentReader> segments = segmentsOf(reader);
            home.cores().offer(segments);
            return captures.describe(segments, amender.bySegment());
        } catch (IOException | RuntimeException | Error e) {
            fail(e);
            throw e;
        }
    }

    /** Whether a merge has finished since the last capture began. It does not block. */
    public boolean changedByMerges() {
        return mergedSinceCapture;
    }

    /** The heap that unflushed documents, deletes and amendments take. */
    public long ramBytesUsed() {
        return writer.ramBytesUsed() + amender.waitingBytes();
    }

    /** The heap that flushed amendments take. */
    public long amendedBytes() {
        return amender.heapBytes();
    }

    /** Returns once the segments so far are merged into at most this many, and admitted. Other calls go on meanwhile. */
    public void forceMerge(int maxSegments) throws IOException {
        mergeNow(() -> writer.forceMerge(maxSegments, true));
    }

    /** Like {@link #forceMerge}, for the segments that have over a tenth of their documents deleted. */
    public void expungeDeletes() throws IOException {
        mergeNow(() -> writer.forceMergeDeletes(true));
    }

    private void mergeNow(IORunnable merge) throws IOException {
        long droppedBefore = merges.stats().dropped();
        long refusalsBefore = room.refusals();
        try {
            change(merge);
        } catch (IOException e) {
            if (!ended.get()) room.requireNoRefusalSince(refusalsBefore);
            throw e;
        }
        ensureOpen();
        // Lucene can wake the caller a moment before it reports the merge's success.
        mergedSinceCapture = true;
        room.requireNoRefusalSince(refusalsBefore);
        if (merges.stats().dropped() > droppedBefore) {
            throw new IOException("a merged segment could not be stored, so the merge was dropped");
        }
    }

    public MarkerFiles markerFiles() {
        return markerFiles;
    }

    /** Starts a merge that frees the heap of some amendments, unless one is under way. It does not wait. */
    public void foldAmendments() {
        folding.want();
        if (!ended.get()) planMerges();
    }

    private void planMerges() {
        try {
            writer.maybeMerge();
        } catch (IOException | RuntimeException e) {
            fail(e);
        }
    }

    public MergeStats mergeStats() {
        return merges.stats();
    }

    /** Reports the first failure that breaks the index. It does not block. */
    public void fail(Throwable cause) {
        // A merge may meet the same failure first. No caller returns until the first has reported it.
        synchronized (reportLock) {
            if (ended.getAndSet(true)) return;
            home.audit().doubtAll();
            link.fail(cause);
        }
        abandonMerges();
    }

    private void ensureOpen() throws IOException {
        if (ended.get()) throw new IOException("the shard's writer is closed", writer.getTragicException());
    }

    private void abandonMerges() {
        // In this order: Lucene passes over a failed write only in a merge that is marked as aborted.
        merges.cancel();
        directory.abandon();
        room.close();
    }

    /** Abandons merges, and drops every file that no capture, reader or {@code keepOnly} holds. */
    @Override
    public void close() throws IOException {
        ended.set(true);
        merges.cancel();
        synchronized (this) {
            if (closed) return;
            closed = true;
            abandonMerges();
            lookups.close();
            IOUtils.close(reader, markerFiles::close, writer::rollback, directory, captures::close);
        }
    }

    private final class Writer extends IndexWriter {
        Writer(IndexWriterConfig config) throws IOException {
            super(ShardWriter.this.directory, config);
        }

        @Override
        protected void mergeSuccess(MergePolicy.OneMerge merge) {
            if (!merge.isAborted()) mergedSinceCapture = true;
        }
    }
}
