package io.sluice.search.term;

import io.sluice.index.reader.LiveSegment;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.IndexReader.CacheKey;

/** Gives the open segments of all of one index's shards on this node the lowest free {@link Seat}s. Any thread may call it. */
final class Seating {
    /** What terms hold of a smaller segment is not worth looking for. It goes when its seat's number is used again. */
    private static final int LEAST_DOCS_OF_A_LARGE_SEGMENT = 1 << 14;

    private final Map<CacheKey, Seat> seats = new HashMap<>();
    private final BitSet taken = new BitSet();
    private volatile int largeDepartures;

    /** The segment is open. */
    synchronized Seat of(LiveSegment segment) {
        return seats.computeIfAbsent(segment.coreKey().getKey(), _ -> {
            boolean large = segment.maxDoc() >= LEAST_DOCS_OF_A_LARGE_SEGMENT;
            segment.coreKey().addClosedListener(key -> vacate(key, large));
            Seat seat = new Seat(taken.nextClearBit(0));
            taken.set(seat.number);
            return seat;
        });
    }

    @SuppressWarnings("NonAtomicVolatileUpdate")
    private synchronized void vacate(CacheKey segment, boolean large) {
        Seat seat = seats.remove(segment);
        if (seat == null) return;
        seat.vacated = true;
        taken.clear(seat.number);
        if (large) largeDepartures++;
    }

    /** How many large segments have closed. */
    int largeDepartures() {
        return largeDepartures;
    }
}
