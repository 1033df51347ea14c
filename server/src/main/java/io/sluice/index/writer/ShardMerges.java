package io.sluice.index.writer;

import io.sluice.error.Failures;
import io.sluice.index.folder.SegmentFiles;
import io.sluice.shard.IndexFile;
import io.sluice.shard.PrimaryLink;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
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
    private static final ThreadLocal<Job> RUNNING_HERE = new ThreadLocal<>();

    private final ShardWriter.Home home;
    private final PrimaryLink link;
    private final Consumer<Throwable> onFailure;
    private final Set<Job> jobs = new HashSet<>();
    private boolean cancelled;
    private int held;
    private long total;
    private long dropped;

    ShardMerges(ShardWriter.Home home, PrimaryLink link, Consumer<Throwable> onFailure) {
        this.home = home;
        this.link = link;
        this.onFailure = onFailure;
    }

    static MergePolicy policy(long maxSegmentBytes) {
        return new OneMergeWrappingMergePolicy(new ShardMergePolicy(maxSegmentBytes), WatchedMerge::new);
    }

    @Override
    public void merge(MergeSource source, MergeTrigger trigger) {
        for (MergePolicy.OneMerge merge = source.getNextMerge(); merge != null; merge = source.getNextMerge()) {
            submit(source, (WatchedMerge) merge);
        }
    }

    private synchronized void submit(MergeSource source, WatchedMerge merge) {
        Job job = new Job(source, merge);
        jobs.add(job);
        job.ticket = home.mergeLanes().submit(merge.estimatedMergeBytes, job);
        merge.aborted.thenRun(job.ticket::skipQueue);
        if (cancelled) merge.setAborted();
    }

    /** Lucene calls this on the merge's thread once the segment's files are final, and before any reader sees it. */
    @Override
    public void warm(LeafReader reader) throws IOException {
        Job job = RUNNING_HERE.get();
        SegmentReader segment = (SegmentReader) reader;
        List<IndexFile> files = new ArrayList<>();
        for (String name : SegmentFiles.of(segment.getSegmentName()))
            files.add(home.folder().require(name).file);
        home.cores().offer(List.of(segment));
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

        WatchedMerge(MergePolicy.OneMerge planned) {
            super(planned.segments);
        }

        @Override
        public void setAborted() {
            super.setAborted();
            aborted.complete(null);
        }
    }

    private final class Job implements Runnable {
        private final MergeSource source;
        private final WatchedMerge merge;
        private MergeLanes.@Nullable Ticket ticket;

        Job(MergeSource source, WatchedMerge merge) {
            this.source = source;
            this.merge = merge;
        }

        @Override
        public void run() {
            RUNNING_HERE.set(this);
            try {
                source.merge(merge);
                merge(source, MergeTrigger.MERGE_FINISHED);
            } catch (IOException | RuntimeException | Error e) {
                merge.setAborted();
                onFailure.accept(e);
            } finally {
                RUNNING_HERE.remove();
                finish(this);
            }
        }
    }
}
