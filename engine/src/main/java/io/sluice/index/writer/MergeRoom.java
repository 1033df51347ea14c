package io.sluice.index.writer;

import io.sluice.error.SluiceException;
import io.sluice.index.folder.DiskRoom;
import io.sluice.index.folder.SegmentFiles;
import io.sluice.index.folder.ShardFolder;
import io.sluice.load.DiskReserve;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.FilterMergePolicy;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one writer's merges from failing it for want of disk. A merge that would not fit is not planned, and one that runs
 * out all the same is dropped. Both are tried again later. It is thread-safe.
 */
final class MergeRoom {
    private static final Logger LOG = LoggerFactory.getLogger(MergeRoom.class);
    private static final int MAX_ROUNDS_OF_REST = 32;

    private final DiskRoom disk;
    private final ShardFolder folder;
    private final Runnable planAgain;
    private long refusals;
    private String lastRefusal = "";
    private boolean closed;

    // A quota or a limit on a file's size does not show as free space, so after a failed write, such merges rest.
    private long restingFromBytes;
    private int roundsOfRest;
    private int roundsLeft;

    MergeRoom(DiskRoom disk, ShardFolder folder, Runnable planAgain) {
        this.disk = disk;
        this.folder = folder;
        this.planAgain = planAgain;
    }

    /** The policy, less the merges that do not fit. */
    MergePolicy filter(MergePolicy policy) {
        return new FilterMergePolicy(policy) {
            @Override
            public @Nullable MergeSpecification findMerges(
                    MergeTrigger trigger, SegmentInfos segments, MergeContext context) throws IOException {
                return fitting(super.findMerges(trigger, segments, context), context, false);
            }

            @Override
            public @Nullable MergeSpecification findForcedMerges(
                    SegmentInfos segments, int most, Map<SegmentCommitInfo, Boolean> chosen, MergeContext context)
                    throws IOException {
                return fitting(super.findForcedMerges(segments, most, chosen, context), context, true);
            }

            @Override
            public @Nullable MergeSpecification findForcedDeletesMerges(SegmentInfos segments, MergeContext context)
                    throws IOException {
                return fitting(super.findForcedDeletesMerges(segments, context), context, true);
            }
        };
    }

    /** Running the result gives the room back. Null, with the merge dropped, if the room has gone since it was planned. */
    @Nullable
    Runnable claim(MergePolicy.OneMerge merge) {
        Runnable giveBack = disk.claim(folder, DiskReserve.roomToMerge(merge.estimatedMergeBytes));
        if (giveBack == null) putOff(merge, "other merges have taken the room that it needs");
        return giveBack;
    }

    void requireMargin(MergePolicy.OneMerge merge) throws IOException {
        if (disk.isRunningOut(folder, DiskReserve.roomToMerge(merge.estimatedMergeBytes)))
            throw new IOException("the disk is nearly full");
    }

    synchronized void onWriteFailed(MergePolicy.OneMerge merge, IOException cause) {
        LOG.warn("dropping a merge of {}, which could not be written: {}", folder, cause.getMessage());
        restingFromBytes = merge.estimatedMergeBytes / 2;
        roundsOfRest = Math.clamp(2L * roundsOfRest, 1, MAX_ROUNDS_OF_REST);
        roundsLeft = roundsOfRest;
        putOff(merge, "it could not be written: " + cause.getMessage());
    }

    synchronized void onWritten(MergePolicy.OneMerge merge) {
        if (merge.estimatedMergeBytes >= restingFromBytes) roundsOfRest = 0;
    }

    /** A running total of the merges that were dropped, or asked for in vain, for want of room. */
    synchronized long refusals() {
        return refusals;
    }

    synchronized void requireNoRefusalSince(long before) {
        if (refusals > before)
            throw SluiceException.rejected("a merge of shard " + folder + " has no room: " + lastRefusal);
    }

    synchronized void close() {
        closed = true;
        disk.notWaiting(this);
    }

    private synchronized MergePolicy.@Nullable MergeSpecification fitting(
            MergePolicy.@Nullable MergeSpecification planned, MergePolicy.MergeContext context, boolean asked)
            throws IOException {
        MergePolicy.MergeSpecification kept = new MergePolicy.MergeSpecification();
        String shortage = null;
        for (MergePolicy.OneMerge merge : planned == null ? List.<MergePolicy.OneMerge>of() : planned.merges) {
            String lack = merge.segments.stream().anyMatch(this::isArriving)
                    ? "the segments to merge are still being downloaded"
                    : lackFor(liveBytes(merge, context));
            if (lack == null) kept.add(merge);
            else shortage = lack;
        }
        if (shortage != null && asked) refuse(shortage);
        else if (shortage != null) await(shortage);
        else if (!asked && roundsLeft == 0) disk.notWaiting(this);
        return kept.merges.isEmpty() ? null : kept;
    }

    /** A merge would fetch it a few kilobytes at a time. */
    private boolean isArriving(SegmentCommitInfo segment) {
        return folder.isArriving(segment.info.name + SegmentFiles.DATA);
    }

    /** Whether a merge that rewrites the segment into one of that size could start now. */
    boolean fits(SegmentCommitInfo segment, long segmentBytes) {
        return !isArriving(segment) && lackFor(segmentBytes) == null;
    }

    private synchronized @Nullable String lackFor(long segmentBytes) {
        return roundsLeft > 0 && segmentBytes >= restingFromBytes
                ? lastRefusal
                : disk.shortage(folder, DiskReserve.roomToMerge(segmentBytes));
    }

    private synchronized void putOff(MergePolicy.OneMerge merge, String why) {
        // First, so that whoever sees the refusal counted also sees which merge is ending.
        merge.setAborted();
        refuse(why);
        await(why);
    }

    private void refuse(String why) {
        refusals++;
        lastRefusal = why;
    }

    private void await(String why) {
        if (!closed) disk.waiting(this, "a merge of shard " + folder + " waits for room: " + why, this::retry);
    }

    private void retry() {
        synchronized (this) {
            roundsLeft = Math.max(0, roundsLeft - 1);
        }
        planAgain.run();
    }

    private static long liveBytes(MergePolicy.OneMerge merge, MergePolicy.MergeContext context) throws IOException {
        double bytes = 0;
        for (SegmentCommitInfo segment : merge.segments)
            bytes += segment.sizeInBytes() * (1 - context.numDeletedDocs(segment) / (double) segment.info.maxDoc());
        return (long) bytes;
    }
}
