package io.sluice.index.writer;

import io.sluice.index.codec.SluiceCodec;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.folder.DiskHeadroom;
import io.sluice.index.folder.FileAudit;
import io.sluice.index.reader.SegmentMemory;
import io.sluice.shard.Crowding;
import io.sluice.shard.PrimaryLink;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Lucene's writer with its merges, and what becomes of them when something fails. Any thread may call it. */
final class GuardedWriter implements Closeable {
    /** Only a backstop: the caller flushes sooner, by what all of its shards hold. */
    private static final double RAM_BUFFER_MB = 256;

    final IndexWriter writer;
    final ShardMerges merges;
    final ShardMergePolicy tiers;
    /** Set when a merge finishes. */
    volatile boolean merged;

    private final WriterDirectory directory;
    private final PrimaryLink link;
    private final FileAudit audit;
    private final MergeRoom room;
    private final DiskHeadroom.Share headroom;
    private final FoldingMergePolicy folding;
    private final AtomicBoolean ended = new AtomicBoolean();
    private final Object reportLock = new Object();
    private volatile Load load = Load.NONE;
    private volatile boolean reclaimingAll;

    GuardedWriter(
            WriterDirectory directory,
            Analyzer analyzer,
            Amender amender,
            IdFilters filters,
            PrimaryLink link,
            ShardWriter.Home home)
            throws IOException {
        this.directory = directory;
        this.link = link;
        this.audit = home.audit();
        this.headroom = home.headroom();
        this.room = new MergeRoom(home.room(), home.folder(), this::planMerges);
        this.merges = new ShardMerges(home, directory, room, filters, link, this::fail);
        this.tiers = new ShardMergePolicy(home.maxSegmentBytes(), this::docsInShard);
        this.folding = new FoldingMergePolicy(
                new CrowdingMergePolicy(
                        new LoadMergePolicy(tiers, home.maxSegmentBytes(), () -> load),
                        home.cores().memory()::pressure,
                        home.cores().memory()::isNodeFull),
                amender);
        this.writer = new Writer(configure(analyzer, amender, home.cores().memory()));
    }

    private IndexWriterConfig configure(Analyzer analyzer, Amender amender, SegmentMemory.Share memory) {
        IndexWriterConfig config = new IndexWriterConfig(analyzer)
                .setOpenMode(IndexWriterConfig.OpenMode.APPEND)
                .setIndexDeletionPolicy(Promotion.KEEP_NO_COMMIT)
                .setCommitOnClose(false)
                .setCodec(new SluiceCodec(this::docsInShard, memory::onWritingVectors))
                .setIndexSort(RootlessFirst.in(MetadataFields.ORDER))
                .setParentField(MetadataFields.PARENT)
                .setUseCompoundFile(true)
                .setRAMBufferSizeMB(RAM_BUFFER_MB)
                .setMergePolicy(ShardMerges.policy(
                        new ReclaimingMergePolicy(room.filter(folding), this::leastDeletedToReclaim, room::fits),
                        amender,
                        directory))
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

    /** How near the shard is to the end of a copy's disk, or to the limit on documents. */
    Crowding fullness() {
        Crowding ofDisk = headroom.pressure();
        Crowding ofDocs = DocumentLimit.pressureAt(docsInShard());
        return ofDisk.compareTo(ofDocs) > 0 ? ofDisk : ofDocs;
    }

    private double leastDeletedToReclaim() {
        return reclaimingAll && docsInShard() > DocumentLimit.forWrites()
                ? Double.MIN_VALUE
                : ReclaimingMergePolicy.leastDeletedAt(fullness());
    }

    /** Drops deleted documents, however few a segment has, until the shard is within the limit for writes or has none. For a replay. */
    void reclaimAll() throws IOException {
        reclaimingAll = true;
        try {
            merges.stopHolding();
            change(writer::maybeMerge);
            merges.awaitIdle();
        } finally {
            reclaimingAll = false;
        }
    }

    /** For a change that Lucene may refuse and go on. */
    void change(IORunnable change) throws IOException {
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

    /** For work that leaves the index broken if it fails in any way. */
    <T extends @Nullable Object> T callOrFail(IOSupplier<T> work) throws IOException {
        try {
            return work.get();
        } catch (IOException | RuntimeException | Error e) {
            fail(e);
            throw e;
        }
    }

    void runOrFail(IORunnable work) throws IOException {
        callOrFail(() -> {
            work.run();
            return true;
        });
    }

    boolean isLoading() {
        return load != Load.NONE;
    }

    void setLoad(Load now) throws IOException {
        boolean ends = isLoading() && now == Load.NONE;
        load = now;
        tiers.setLoading(isLoading());
        if (ends) change(writer::maybeMerge);
    }

    void mergeNow(IORunnable merge) throws IOException {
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
        merged = true;
        room.requireNoRefusalSince(refusalsBefore);
        if (merges.stats().dropped() > droppedBefore) {
            throw new IOException("a merged segment could not be stored, so the merge was dropped");
        }
    }

    void foldAmendments() {
        folding.want();
        planMerges();
    }

    void planMerges() {
        if (ended.get()) return;
        try {
            writer.maybeMerge();
        } catch (IOException | RuntimeException e) {
            fail(e);
        }
    }

    void fail(Throwable cause) {
        // A merge may meet the same failure first. No caller returns until the first has reported it.
        synchronized (reportLock) {
            if (ended.getAndSet(true)) return;
            audit.doubtAll(cause);
            link.fail(cause);
        }
        abandonMerges();
    }

    void ensureOpen() throws IOException {
        if (ended.get()) throw new IOException("the shard's writer is closed", writer.getTragicException());
    }

    void abandonMerges() {
        // In this order: Lucene passes over a failed write only in a merge that is marked as aborted.
        merges.cancel();
        directory.abandon();
        room.close();
    }

    /** Refuses further work and aborts the merges, without waiting. */
    void end() {
        ended.set(true);
        merges.cancel();
    }

    @Override
    public void close() throws IOException {
        abandonMerges();
        writer.rollback();
    }

    private final class Writer extends IndexWriter {
        Writer(IndexWriterConfig config) throws IOException {
            super(GuardedWriter.this.directory, config);
        }

        @Override
        protected void mergeSuccess(MergePolicy.OneMerge merge) {
            if (!merge.isAborted()) merged = true;
        }
    }
}
