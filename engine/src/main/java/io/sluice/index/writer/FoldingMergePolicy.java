package io.sluice.index.writer;

import io.sluice.index.amendment.Amendments;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.index.FilterMergePolicy;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the segment with the most amendments when their memory is wanted. Otherwise they cause no merge: a segment
 * costs forty times its rows to ship again, even if every document in it is amended.
 */
final class FoldingMergePolicy extends FilterMergePolicy {
    private final Amender amender;
    private final AtomicBoolean wanted = new AtomicBoolean();
    /** Lucene plans one merge at a time. */
    private @Nullable SegmentCommitInfo folding;

    FoldingMergePolicy(MergePolicy others, Amender amender) {
        super(others);
        this.amender = amender;
    }

    /** Asks the next plan to fold a segment, unless the last fold has yet to free its memory. */
    void want() {
        wanted.set(true);
    }

    @Override
    public @Nullable MergeSpecification findMerges(MergeTrigger trigger, SegmentInfos segments, MergeContext context)
            throws IOException {
        MergeSpecification planned = super.findMerges(trigger, segments, context);
        Map<String, Amendments> amended = amender.bySegment();
        if (!wanted.getAndSet(false) || isFolding(amended, segments, context)) return planned;
        Set<SegmentCommitInfo> taken = new HashSet<>(context.getMergingSegments());
        if (planned != null) planned.merges.forEach(merge -> taken.addAll(merge.segments));
        SegmentCommitInfo fullest = null;
        long most = 0;
        for (SegmentCommitInfo segment : segments) {
            Amendments amendments = amended.get(segment.info.name);
            if (amendments == null || amendments.heapBytes() <= most) continue;
            fullest = segment;
            most = amendments.heapBytes();
        }
        if (fullest == null || taken.contains(fullest)) return planned;
        folding = fullest;
        MergeSpecification all = planned != null ? planned : new MergeSpecification();
        all.add(new OneMerge(List.of(fullest)));
        return all;
    }

    private boolean isFolding(Map<String, Amendments> amended, SegmentInfos segments, MergeContext context) {
        return folding != null
                && amended.containsKey(folding.info.name)
                && (context.getMergingSegments().contains(folding)
                        || !segments.asList().contains(folding));
    }
}
