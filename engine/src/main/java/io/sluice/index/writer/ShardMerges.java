package io.sluice.index.writer;

import io.sluice.error.Failures;
import io.sluice.index.codec.stored.DictionaryFiles;
import io.sluice.index.folder.DiskHeadroom;
import io.sluice.index.folder.SegmentFiles;
import io.sluice.shard.IndexFile;
import io.sluice.shard.PrimaryLink;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.MergeScheduler;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.OneMergeWrappingMergePolicy;
import org.apache.lucene.index.SegmentReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one writer's merges on the node's lanes, and holds each merged segment back until replication admits it. Unlike
 * Lucene's scheduler it never makes a flush wait, however many merges are held.
 */
final class ShardMerges extends MergeScheduler implements IndexWriter.IndexReaderWarmer {
    private static final Logger LOG = LoggerFactory.getLogger(ShardMerges.class);
    private static final long CHECK_ROOM_EVERY_BYTES = 4 << 20;
    /** The ballast's cushion covers so few. */
    private static final long SLIGHT_ROW_BYTES = 16 << 10;

    private static final ThreadLocal<Job> RUNNING_HERE = new ThreadLocal<>();

    final LearnedOrder order = new LearnedOrder(LearnedOrder.LEAST_SHARD_DOCS);
    private final ShardWriter.Home home;
    private final WriterDirectory directory;
    private final MergeRoom room;
    private final IdFilters filters;
    private final PrimaryLink link;
    private final Consumer<Throwable> onFailure;
    private final Set<Job> jobs = new HashSet<>();
    private boolean cancelled;
    private boolean holding = true;
    private int held;
    private long total;
    private long dropped;

    ShardMerges(
            ShardWriter.Home home,
            WriterDirectory directory,
            MergeRoom room,
            IdFilters filters,
            PrimaryLink link,
            Consumer<Throwable> onFailure) {
        this.home = home;
        this.directory = directory;
        this.room = room;
        this.filters = filters;
        this.link = link;
        this.onFailure = onFailure;
    }

    static MergePolicy policy(MergePolicy planner, Amender amender, WriterDirectory directory) {
        return new OneMergeWrappingMergePolicy(planner, merge -> new WatchedMerge(merge, amender, directory));
    }

    @Override
    public void merge(MergeSource source, MergeTrigger trigger) throws IOException {
        for (MergePolicy.OneMerge merge = source.getNextMerge(); merge != null; merge = source.getNextMerge()) {
            // To Lucene, adding a draft is a merge. It is part of a flush, and is published with it.
            if (trigger == MergeTrigger.ADD_INDEXES) source.merge(merge);
            else submit(source, (WatchedMerge) merge);
        }
    }

    private synchronized void submit(MergeSource source, WatchedMerge merge) {
        Job job = new Job(source, merge, holding);
        jobs.add(job);
        MergeLanes.Ticket ticket = home.mergeLanes().submit(merge.estimatedMergeBytes, job);
        job.ticket = ticket;
        merge.aborted.thenRun(ticket::skipQueue);
        if (cancelled) merge.setAborted();
    }

    /** Lucene calls this on the merge's thread once the segment's files are final, and before any reader sees it. */
    @Override
    public void warm(LeafReader reader) throws IOException {
        Job job = RUNNING_HERE.get();
        SegmentReader segment = (SegmentReader) reader;
        List<IndexFile> files = new ArrayList<>();
        for (String name : SegmentFiles.of(segment.getSegmentInfo().info))
            files.add(home.folder().require(name).file);
        home.cores().offer(List.of(segment));
        job.onWritten(files);
        filters.onMerged(segment);
        order.learnFrom(segment);
        if (job.needsAdmission) awaitAdmission(job, segment, files);
        long rowBytes = job.merge.carryAmendmentsTo(segment);
        if (rowBytes < SLIGHT_ROW_BYTES || job.merge.isAborted()) return;
        if (home.headroom().tryReserve(rowBytes, DiskHeadroom.Use.DELETE) == null)
            home.headroom().releaseOnceCaptured(rowBytes);
        else room.onWriteFailed(job.merge, new IOException("the changes made meanwhile do not fit the disk"));
    }

    private void awaitAdmission(Job job, SegmentReader segment, List<IndexFile> files) {
        beginHold(job);
        try {
            CompletableFuture.anyOf(link.admitMerge(files), job.merge.aborted).join();
        } catch (RuntimeException e) {
            LOG.info(
                    "dropping merged segment {}: {}",
                    segment.getSegmentName(),
                    Failures.unwrap(e).toString());
            // Throwing from here would close the writer, or with Lucene's abort exception leak the segment.
            job.merge.setAborted();
        } finally {
            endHold(job);
        }
    }

    private synchronized void beginHold(Job job) {
        Objects.requireNonNull(job.ticket).freeSlot();
        held++;
    }

    private synchronized void endHold(Job job) {
        held--;
        if (job.merge.isAborted()) dropped++;
    }

    private synchronized void finish(Job job) {
        jobs.remove(job);
        if (!job.merge.isAborted()) total++;
        notifyAll();
    }

    /**
     * Returns once the merges that have been dropped so far have ended. A forced merge would wait for those instead of
     * merging their segments, and Lucene would then report success.
     */
    synchronized void awaitDropped() throws InterruptedIOException {
        awaitEnd(jobs.stream().filter(job -> job.merge.isAborted()).toList());
    }

    /** Returns once the merges that have begun so far have ended. */
    synchronized void awaitRunning() throws InterruptedIOException {
        awaitEnd(List.copyOf(jobs));
    }

    private synchronized void awaitEnd(List<Job> ending) throws InterruptedIOException {
        await(() -> ending.stream().noneMatch(jobs::contains));
    }

    /** Returns once no merge is under way, including those that others lead to. */
    synchronized void awaitIdle() throws InterruptedIOException {
        await(jobs::isEmpty);
    }

    /**
     * Lets new merges into the index without admission, until {@link #resumeHolding}, and drops those under way. Replicas hear of no
     * merge before a term's first checkpoint, so a replay that needs one would wait for ever. They get it with that checkpoint.
     */
    synchronized void stopHolding() throws InterruptedIOException {
        if (!holding) return;
        holding = false;
        for (Job job : jobs) job.merge.setAborted();
        awaitDropped();
    }

    synchronized void resumeHolding() {
        holding = true;
    }

    private synchronized void await(BooleanSupplier over) throws InterruptedIOException {
        try {
            while (!over.getAsBoolean()) wait();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while it waited for a merge to end");
        }
    }

    /** Aborts every merge, now and later, without waiting for any. */
    synchronized void cancel() {
        cancelled = true;
        for (Job job : jobs) job.merge.setAborted();
    }

    synchronized MergeStats stats() {
        return new MergeStats(jobs.size(), held, total, dropped);
    }

    /** A writer that closes, as it does by itself after a failure, aborts its merges and waits for each to end. */
    private static final class WatchedMerge extends MergePolicy.OneMerge {
        private final CompletableFuture<Void> aborted = new CompletableFuture<>();

        private final List<SegmentReader> sources = new ArrayList<>();
        private final Amender amender;
        private final WriterDirectory directory;

        WatchedMerge(MergePolicy.OneMerge planned, Amender amender, WriterDirectory directory) {
            super(planned.segments);
            this.amender = amender;
            this.directory = directory;
        }

        @Override
        public CodecReader wrapForMerge(CodecReader segment) throws IOException {
            directory.readAheadIn(((SegmentReader) segment).getSegmentName());
            sources.add((SegmentReader) segment);
            return amender.foldInto((SegmentReader) segment);
        }

        long carryAmendmentsTo(SegmentReader merged) throws IOException {
            return amender.carryAhead(merged, sources, this::isAborted);
        }

        @Override
        public void mergeFinished(boolean success, boolean segmentDropped) {
            boolean dropped = getMergeInfo() != null && (!success || segmentDropped);
            amender.onMergeEnded(sources, dropped ? getMergeInfo().info.name : null);
        }

        @Override
        public void setAborted() {
            super.setAborted();
            aborted.complete(null);
        }
    }

    private final class Job implements Runnable, WriterDirectory.Merging {
        private final MergeSource source;
        private final WatchedMerge merge;
        private final boolean needsAdmission;
        private final List<String> created = new ArrayList<>();
        private volatile MergeLanes.@Nullable Ticket ticket;
        private @Nullable Runnable giveRoomBack;
        private @Nullable List<IndexFile> written;
        private @Nullable MergeRests rests;
        private long bytesUnchecked;
        private boolean outOfRoom;

        Job(MergeSource source, WatchedMerge merge, boolean needsAdmission) {
            this.needsAdmission = needsAdmission;
            this.source = source;
            this.merge = merge;
        }

        @Override
        public void run() {
            RUNNING_HERE.set(this);
            try {
                if (!merge.isAborted()) giveRoomBack = room.claim(merge);
                rests = new MergeRests(System::nanoTime, LockSupport::parkNanos);
                directory.merge(this, () -> source.merge(merge));
                // Lucene leaves the files of a merge that was aborted halfway until the writer closes.
                if (outOfRoom) created.forEach(directory::deleteFile);
                if (written != null && needsAdmission) link.onMergeEnded(written);
                merge(source, MergeTrigger.MERGE_FINISHED);
            } catch (IOException | RuntimeException | Error e) {
                merge.setAborted();
                onFailure.accept(e);
            } finally {
                RUNNING_HERE.remove();
                giveRoomBack();
                finish(this);
            }
        }

        void onWritten(List<IndexFile> files) {
            written = files;
            room.onWritten(merge);
            giveRoomBack();
        }

        private void giveRoomBack() {
            if (giveRoomBack != null) giveRoomBack.run();
            giveRoomBack = null;
        }

        @Override
        public void beforeCreating(String name) {
            // A dictionary serves later segments too.
            if (written == null && !name.endsWith(DictionaryFiles.SUFFIX)) created.add(name);
        }

        @Override
        public void beforeWriting(int bytes) throws IOException {
            bytesUnchecked += bytes;
            if (bytesUnchecked < CHECK_ROOM_EVERY_BYTES) return;
            bytesUnchecked = 0;
            room.requireMargin(merge);
            // Once the segment is written, Lucene may hold the writer's lock.
            if (written == null) Objects.requireNonNull(rests).restWhile(this::givesWay);
        }

        private boolean givesWay() {
            MergeLanes.Ticket own = ticket;
            return own != null && own.givesWay() && !merge.isAborted();
        }

        /** Any other exception would close the writer, though no file that it uses is harmed. */
        @Override
        public IOException onWriteFailed(IOException cause) {
            if (written != null) return cause;
            if (!merge.isAborted()) room.onWriteFailed(merge, cause);
            outOfRoom = true;
            return new MergePolicy.MergeAbortedException(String.valueOf(cause.getMessage()));
        }
    }
}
