package io.sluice.search.term;

import io.sluice.index.reader.LiveSegment;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.lucene.index.IndexReader.CacheKey;

/** Gives the open segments of all of one index's shards on this node the lowest free {@link SegmentSlot}s. Any thread may call it. */
final class SegmentSlots {
    /** What terms hold of fewer documents is not worth looking for. It goes when a slot's number is used again. */
    private static final int LEAST_DOCS_SWEPT = 1 << 14;

    /** Going through every term takes a while, so closed segments may add one part in so many to what open ones hold. */
    private static final int OPEN_DOCS_A_CLOSED_ONE = 32;

    private final Map<CacheKey, SegmentSlot> segmentSlots = new HashMap<>();
    private final BitSet taken = new BitSet();
    private final Consumer<SegmentSlots> sweep;
    private long openDocs;
    private long closedDocs;

    /** The sweep lets go of what terms hold of closed segments. It must not block. */
    SegmentSlots(Consumer<SegmentSlots> sweep) {
        this.sweep = sweep;
    }

    /** The segment is open. */
    synchronized SegmentSlot of(LiveSegment segment) {
        return segmentSlots.computeIfAbsent(segment.coreKey().getKey(), _ -> {
            int docs = segment.maxDoc();
            openDocs += docs;
            segment.coreKey().addClosedListener(key -> vacate(key, docs));
            SegmentSlot segmentSlot = new SegmentSlot(taken.nextClearBit(0));
            taken.set(segmentSlot.number);
            return segmentSlot;
        });
    }

    private synchronized void vacate(CacheKey segment, int docs) {
        SegmentSlot segmentSlot = segmentSlots.remove(segment);
        if (segmentSlot == null) return;
        segmentSlot.vacated = true;
        taken.clear(segmentSlot.number);
        openDocs -= docs;
        closedDocs += docs;
        if (closedDocs < Math.max(LEAST_DOCS_SWEPT, openDocs / OPEN_DOCS_A_CLOSED_ONE)) return;
        closedDocs = 0;
        sweep.accept(this);
    }
}
