package io.sluice.index.writer;

import java.io.IOException;
import java.util.Set;
import org.apache.lucene.index.FilterMergePolicy;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.util.InfoStream;
import org.jspecify.annotations.Nullable;

/**
 * Lucene's tiered policy, except that deletes in a segment below the floor cause no merge. Such a segment is merged
 * soon for its size, and a small shard that is updated often would otherwise be rewritten whole every few seconds.
 */
final class ShardMergePolicy extends FilterMergePolicy {
    /** A high floor folds one-second flushes away early: each segment costs searches more than merging it does. */
    private static final int FLOOR_MB = 16;

    ShardMergePolicy(long maxSegmentBytes) {
        super(new TieredMergePolicy()
                .setFloorSegmentMB(FLOOR_MB)
                .setSegmentsPerTier(8)
                .setMaxMergedSegmentMB(maxSegmentBytes / (double) (1 << 20)));
        setNoCFSRatio(1.0);
    }

    @Override
    public @Nullable MergeSpecification findMerges(MergeTrigger trigger, SegmentInfos segments, MergeContext context)
            throws IOException {
        return super.findMerges(trigger, segments, new WithoutSmallDeletes(context));
    }

    private record WithoutSmallDeletes(MergeContext real) implements MergeContext {
        @Override
        public int numDeletesToMerge(SegmentCommitInfo segment) throws IOException {
            return segment.sizeInBytes() < FLOOR_MB << 20 ? 0 : real.numDeletesToMerge(segment);
        }

        @Override
        public int numDeletedDocs(SegmentCommitInfo segment) {
            return real.numDeletedDocs(segment);
        }

        @Override
        public InfoStream getInfoStream() {
            return real.getInfoStream();
        }

        @Override
        public Set<SegmentCommitInfo> getMergingSegments() {
            return real.getMergingSegments();
        }
    }
}
