package io.sluice.index.writer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.lucene.index.FilterMergePolicy;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.TieredMergePolicy;
import org.jspecify.annotations.Nullable;

/**
 * Merges small segments by {@link MergeSchedule}, and leaves large ones and their deletes to Lucene's tiers. Those never see
 * a segment below their floor: its deletes would have a small shard rewritten every few seconds, and with their slots full
 * they would merge at nearly every flush.
 */
final class ShardMergePolicy extends FilterMergePolicy {
    private static final int FLOOR_MB = 16;
    private static final double USUAL_DELETED_PERCENT = 20;
    private static final double DELETED_PERCENT_IN_A_LOAD = 35;

    private final long maxSegmentBytes;
    private final LongSupplier shardDocs;

    private record Sized(SegmentCommitInfo segment, long liveBytes) {}

    ShardMergePolicy(long maxSegmentBytes, LongSupplier shardDocs) {
        super(new TieredMergePolicy()
                .setFloorSegmentMB(FLOOR_MB)
                .setSegmentsPerTier(8)
                .setMaxMergedSegmentMB(maxSegmentBytes / (double) (1 << 20)));
        this.maxSegmentBytes = maxSegmentBytes;
        this.shardDocs = shardDocs;
        setNoCFSRatio(1.0);
        setLoading(false);
    }

    /** Sets the percentage of deleted documents up to which a merge that is forced for its deletes leaves a segment alone. */
    void allowDeletes(double percent) {
        ((TieredMergePolicy) in).setForceMergeDeletesPctAllowed(percent);
    }

    /** At the usual fifth, a feed that replaces every document would have each old one rewritten four times before its turn came. */
    void setLoading(boolean loading) {
        ((TieredMergePolicy) in).setDeletesPctAllowed(loading ? DELETED_PERCENT_IN_A_LOAD : USUAL_DELETED_PERCENT);
    }

    @Override
    public @Nullable MergeSpecification findMerges(MergeTrigger trigger, SegmentInfos segments, MergeContext context)
            throws IOException {
        SegmentInfos large = new SegmentInfos(segments.getIndexCreatedVersionMajor());
        for (SegmentCommitInfo segment : segments) {
            if (segment.sizeInBytes() >= FLOOR_MB << 20) large.add(segment);
        }
        MergeSpecification tiered = super.findMerges(trigger, large, context);
        MergeSpecification planned = tiered != null ? tiered : new MergeSpecification();
        Set<SegmentCommitInfo> taken = new HashSet<>(context.getMergingSegments());
        planned.merges.forEach(merge -> taken.addAll(merge.segments));
        List<Sized> free = new ArrayList<>();
        for (SegmentCommitInfo segment : segments) {
            if (!taken.contains(segment)) free.add(new Sized(segment, size(segment, context)));
        }
        free.sort(Comparator.comparingLong(Sized::liveBytes));
        int count = MergeSchedule.smallestToMerge(
                free.stream().mapToLong(Sized::liveBytes).toArray(), shardDocs.getAsLong(), maxSegmentBytes);
        if (count > 0)
            planned.add(
                    new OneMerge(free.stream().limit(count).map(Sized::segment).toList()));
        return planned.merges.isEmpty() ? null : planned;
    }
}
