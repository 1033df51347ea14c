package io.sluice.index.writer;

import io.sluice.shard.Crowding;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.DoubleSupplier;
import org.apache.lucene.index.FilterMergePolicy;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.jspecify.annotations.Nullable;

/**
 * Drops deleted documents while a shard is short of disk or near its {@link DocumentLimit}. The other policies put that off until a
 * fifth is deleted, and then plan merges of several segments, which a full disk has no room for. This one rewrites one segment at a
 * time, the most deleted first.
 */
final class ReclaimingMergePolicy extends FilterMergePolicy {

    private final DoubleSupplier leastDeleted;
    private final BiPredicate<SegmentCommitInfo, Long> fits;

    /** Lucene plans one merge at a time. */
    private @Nullable SegmentCommitInfo rewriting;

    /**
     * @param leastDeleted the share of a segment's documents that must be deleted for it to be rewritten now
     * @param fits whether that segment can be rewritten now, into one of that size
     */
    ReclaimingMergePolicy(MergePolicy others, DoubleSupplier leastDeleted, BiPredicate<SegmentCommitInfo, Long> fits) {
        super(others);
        this.leastDeleted = leastDeleted;
        this.fits = fits;
    }

    /** A rewrite uploads what stays of its segment, so these shares bound its cost at 9 and 49 bytes for each one freed. */
    static double leastDeletedAt(Crowding pressure) {
        return switch (pressure) {
            case NONE -> Double.POSITIVE_INFINITY;
            case CROWDED -> 0.1;
            case FULL -> 0.02;
        };
    }

    @Override
    public @Nullable MergeSpecification findMerges(MergeTrigger trigger, SegmentInfos segments, MergeContext context)
            throws IOException {
        MergeSpecification planned = super.findMerges(trigger, segments, context);
        double most = leastDeleted.getAsDouble();
        if (most > 1 || context.getMergingSegments().contains(rewriting)) return planned;
        Set<SegmentCommitInfo> taken = new HashSet<>(context.getMergingSegments());
        if (planned != null) planned.merges.forEach(merge -> taken.addAll(merge.segments));
        rewriting = null;

        for (SegmentCommitInfo segment : segments) {
            double deleted = context.numDeletedDocs(segment) / (double) segment.info.maxDoc();
            if (deleted < most || taken.contains(segment) || !fits.test(segment, size(segment, context))) continue;
            rewriting = segment;
            most = deleted;
        }
        if (rewriting == null) return planned;
        MergeSpecification all = planned != null ? planned : new MergeSpecification();
        all.add(new OneMerge(List.of(rewriting)));
        return all;
    }
}
