package io.sluice.index.writer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.index.FilterMergePolicy;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.util.InfoStream;
import org.jspecify.annotations.Nullable;

/**
 * Lucene's tiered policy, with three changes for a shard whose every new segment is shipped.
 *
 * <p>Deletes in a segment below the floor cause no merge. Such a segment is merged soon for its size, and a small shard
 * that is updated often would otherwise be rewritten whole every few seconds.
 *
 * <p>A merge below the floor leaves out a segment that is far larger than the rest together, which Lucene would ship again
 * with every few flushes.
 *
 * <p>A merge of a few megabytes is cut down to its smallest segments. Its result would be too small to be worth requests
 * of its own, and large enough to delay the refresh that carried it. The others wait until they add up to more.
 */
final class ShardMergePolicy extends FilterMergePolicy {
    /** A high floor folds one-second flushes away early: each segment costs searches more than merging it does. */
    private static final int FLOOR_MB = 16;

    /** A lower ratio leaves so many segments that nearly every flush must be merged at once. */
    private static final int FAR_LARGER = 4;

    private static final long LIGHT_BYTES = 2 << 20;
    private static final long WORTH_A_REQUEST_BYTES = 6 << 20;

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
        MergeSpecification planned = super.findMerges(trigger, segments, new WithoutSmallDeletes(context));
        if (planned == null) return null;
        MergeSpecification kept = new MergeSpecification();
        for (OneMerge merge : planned.merges) kept.add(lightened(evened(merge)));
        return kept;
    }

    /** It goes by documents, since a flush takes several times the bytes that it adds to a merge. */
    private static OneMerge evened(OneMerge merge) throws IOException {
        for (SegmentCommitInfo segment : merge.segments) {
            if (segment.sizeInBytes() >= FLOOR_MB << 20) return merge;
        }
        List<SegmentCommitInfo> smallestFirst = new ArrayList<>(merge.segments);
        smallestFirst.sort(Comparator.comparingInt(segment -> segment.info.maxDoc()));
        List<SegmentCommitInfo> kept = new ArrayList<>();
        long docs = 0;
        for (SegmentCommitInfo segment : smallestFirst) {
            if (kept.size() >= 2 && segment.info.maxDoc() > FAR_LARGER * docs) break;
            kept.add(segment);
            docs += segment.info.maxDoc();
        }
        return new OneMerge(kept);
    }

    private static OneMerge lightened(OneMerge merge) throws IOException {
        Map<SegmentCommitInfo, Long> sizes = new HashMap<>();
        for (SegmentCommitInfo segment : merge.segments) sizes.put(segment, segment.sizeInBytes());
        List<SegmentCommitInfo> kept = new ArrayList<>(merge.segments);
        long bytes = sizes.values().stream().mapToLong(Long::longValue).sum();
        if (bytes >= WORTH_A_REQUEST_BYTES) return merge;
        while (bytes > LIGHT_BYTES) {
            SegmentCommitInfo largest = Collections.max(kept, Comparator.comparing(sizes::get));
            kept.remove(largest);
            bytes -= largest.sizeInBytes();
        }
        return kept.size() < 2 ? merge : new OneMerge(kept);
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
