package io.sluice.search.term;

import io.sluice.index.reader.LiveSegment;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.IndexReader.CacheKey;

/** Gives the open segments of all of one index's shards on this node the lowest free {@link SegmentSlot}s. Any thread may call it. */
final class SegmentSlots {
    /** What terms hold of a smaller segment is not worth looking for. It goes when its slot's number is used again. */
    private static final int LEAST_DOCS_OF_A_LARGE_SEGMENT = 1 << 14;

    private final Map<CacheKey, SegmentSlot> segmentSlots = new HashMap<>();
    private final BitSet taken = new BitSet();
    private volatile int largeDepartures;

    /** The segment is open. */
    synchronized SegmentSlot of(LiveSegment segment) {
        return segmentSlots.computeIfAbsent(segment.coreKey().getKey(), _ -> {
            boolean large = segment.maxDoc() >= LEAST_DOCS_OF_A_LARGE_SEGMENT;
            segment.coreKey().addClosedListener(key -> vacate(key, large));
            SegmentSlot segmentSlot = new SegmentSlot(taken.nextClearBit(0));
            taken.set(segmentSlot.number);
            return segmentSlot;
        });
    }

    @SuppressWarnings("NonAtomicVolatileUpdate")
    private synchronized void vacate(CacheKey segment, boolean large) {
        SegmentSlot segmentSlot = segmentSlots.remove(segment);
        if (segmentSlot == null) return;
        segmentSlot.vacated = true;
        taken.clear(segmentSlot.number);
        if (large) largeDepartures++;
    }

    /** How many large segments have closed. */
    int largeDepartures() {
        return largeDepartures;
    }
}
