package io.sluice.index.writer;

import io.sluice.index.reader.SegmentMemory;
import io.sluice.shard.Crowding;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.lucene.index.FilterMergePolicy;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.jspecify.annotations.Nullable;

/** Merges a shard's small segments into one while {@link SegmentMemory open segments} crowd the heap of a node that has a copy. */
final class CrowdingMergePolicy extends FilterMergePolicy {
    /** Cheap enough to merge again after every other flush. */
    private static final long SMALL_BYTES = 4 << 20;
    /** Worth merging only while writes wait, which also keeps it from being done at every flush. */
    private static final long MIDDLING_BYTES = 256 << 20;

    private final Supplier<Crowding> pressure;
    private final BooleanSupplier writesWait;

    CrowdingMergePolicy(MergePolicy others, Supplier<Crowding> pressure, BooleanSupplier writesWait) {
        super(others);
        this.pressure = pressure;
        this.writesWait = writesWait;
    }

    @Override
    public @Nullable MergeSpecification findMerges(MergeTrigger trigger, SegmentInfos segments, MergeContext context)
            throws IOException {
        MergeSpecification planned = super.findMerges(trigger, segments, context);
        Crowding now = pressure.get();
        if (now == Crowding.NONE) return planned;

        Set<SegmentCommitInfo> taken = new HashSet<>(context.getMergingSegments());
        if (planned != null) planned.merges.forEach(merge -> taken.addAll(merge.segments));
        boolean full = now == Crowding.FULL;
        List<SegmentCommitInfo> chosen = below(SMALL_BYTES, segments, taken);
        if (writesWait.getAsBoolean() && chosen.size() < 2 && taken.isEmpty())
            chosen = below(MIDDLING_BYTES, segments, taken);
        if (chosen.size() < (full ? 2 : 3)) return planned;
        MergeSpecification all = planned != null ? planned : new MergeSpecification();
        all.add(new OneMerge(chosen));
        return all;
    }

    private static List<SegmentCommitInfo> below(long bytes, SegmentInfos segments, Set<SegmentCommitInfo> taken)
            throws IOException {
        List<SegmentCommitInfo> found = new ArrayList<>();
        for (SegmentCommitInfo segment : segments) {
            if (!taken.contains(segment) && segment.sizeInBytes() < bytes) found.add(segment);
        }
        return found;
    }
}
