package io.sluice.index.writer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.lucene.index.FilterMergePolicy;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.jspecify.annotations.Nullable;

/**
 * Merges what a bulk load flushes in one pass. Every merged segment is uploaded, and tiers of eight would upload each
 * document three or four times. So while a load lasts, its small segments are left until they add up to a large one,
 * and such large ones are left alone until there are many. Everything else goes by the other policy.
 */
final class LoadMergePolicy extends FilterMergePolicy {
    /** Just under where {@link MergeLanes} would allow fewer at once. */
    private static final long WIDE_BYTES = 480L << 20;

    /** Each segment costs every write of a new id a lookup, and every search some microseconds. */
    private static final int WIDEST = 250;

    /** More small segments than the tiers leave, so these are what remains of a load. */
    private static final int LEFT_OVER = 30;

    /** About as many as the tiers would allow a shard of their total size. */
    private static final int MOST_LEFT_ALONE = 24;

    private static final double MOST_DELETED = 0.1;

    private final long wideBytes;
    private final BooleanSupplier loading;

    LoadMergePolicy(MergePolicy otherwise, long maxSegmentBytes, BooleanSupplier loading) {
        super(otherwise);
        this.wideBytes = Math.min(WIDE_BYTES, maxSegmentBytes);
        this.loading = loading;
    }

    @Override
    public @Nullable MergeSpecification findMerges(MergeTrigger trigger, SegmentInfos segments, MergeContext context)
            throws IOException {
        List<SegmentCommitInfo> small = new ArrayList<>();
        Set<SegmentCommitInfo> leftAlone = new HashSet<>();
        for (SegmentCommitInfo segment : segments) {
            if (context.getMergingSegments().contains(segment)) continue;
            if (segment.sizeInBytes() < wideBytes / 8) small.add(segment);
            else if (isOfOnePass(segment, context)) leftAlone.add(segment);
        }
        if (leftAlone.size() > MOST_LEFT_ALONE) leftAlone.clear();

        boolean goesOn = loading.getAsBoolean();
        MergeSpecification merges = new MergeSpecification();
        if (goesOn || small.size() > LEFT_OVER) {
            addWideMerges(small, !goesOn, merges);
            leftAlone.addAll(small);
        }
        SegmentInfos others = new SegmentInfos(segments.getIndexCreatedVersionMajor());
        for (SegmentCommitInfo segment : segments) {
            if (!leftAlone.contains(segment)) others.add(segment);
        }
        MergeSpecification tiered = super.findMerges(trigger, others, context);
        if (tiered != null) tiered.merges.forEach(merges::add);
        return merges.merges.isEmpty() ? null : merges;
    }

    private boolean isOfOnePass(SegmentCommitInfo segment, MergeContext context) throws IOException {
        return segment.sizeInBytes() > wideBytes / 3
                && segment.sizeInBytes() <= wideBytes
                && context.numDeletesToMerge(segment) < MOST_DELETED * segment.info.maxDoc();
    }

    private void addWideMerges(List<SegmentCommitInfo> small, boolean all, MergeSpecification merges)
            throws IOException {
        int from = 0;
        long bytes = 0;
        for (int next = 0; next < small.size(); next++) {
            if (bytes + small.get(next).sizeInBytes() > wideBytes || next - from == WIDEST) {
                merges.add(new OneMerge(small.subList(from, next)));
                from = next;
                bytes = 0;
            }
            bytes += small.get(next).sizeInBytes();
        }
        if (all && small.size() - from > 1) merges.add(new OneMerge(small.subList(from, small.size())));
    }
}
