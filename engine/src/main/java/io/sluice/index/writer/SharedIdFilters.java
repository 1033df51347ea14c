package io.sluice.index.writer;

import io.sluice.memory.Account;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.index.SegmentReader;
import org.jspecify.annotations.Nullable;

/**
 * Filters that each have the ids of some dozens of a load's flushes. Asking every flush's own filter, and seeking wherever one errs,
 * took two fifths of a large load. Only flushes call it, one at a time.
 */
final class SharedIdFilters {
    /** Only a load has so many. */
    private static final int LEAST_SEGMENTS = 48;

    static final int IDS_IN_EACH = 250_000;

    /** Each is made for twice its ids, since one error costs a round of all its segments' filters. */
    private static final int SIZED_FOR = 2 * IDS_IN_EACH;

    private final Account room;
    private final Set<IdFilter> held = new HashSet<>();
    private Map<String, IdFilter> bySegment = Map.of();
    private @Nullable IdFilter filling;
    private int filled;

    SharedIdFilters(Account room) {
        this.room = room;
    }

    /** The filter of each segment that has one, by its name. It forgets all other segments. */
    Map<String, IdFilter> of(List<SegmentReader> segments) throws IOException {
        Map<String, IdFilter> next = new HashMap<>();
        for (SegmentReader segment : segments) {
            IdFilter filter = bySegment.get(segment.getSegmentName());
            if (filter == null
                    && segments.size() >= LEAST_SEGMENTS
                    && segment.maxDoc() <= IdFilters.MOST_DOCS_AT_A_FLUSH) filter = add(segment);
            if (filter != null) next.put(segment.getSegmentName(), filter);
        }
        keepOnly(next);
        return next;
    }

    /** Null if there is no room. */
    private @Nullable IdFilter add(SegmentReader segment) throws IOException {
        if (filling == null || filled >= IDS_IN_EACH) {
            long bytes = IdFilter.bytesFor(SIZED_FOR);
            // The segments' own filters come first.
            if (room.usedBytes() + bytes > room.roomBytes() / 8 * 7 || !room.tryTake(bytes)) return null;
            filling = IdFilter.forIds(SIZED_FOR);
            filled = 0;
            held.add(filling);
        }
        filling.add(segment);
        filled += segment.maxDoc();
        return filling;
    }

    private void keepOnly(Map<String, IdFilter> next) {
        bySegment = next;
        Set<IdFilter> unused = new HashSet<>(held);
        next.values().forEach(unused::remove);
        unused.forEach(filter -> room.release(filter.bytes()));
        held.removeAll(unused);
        if (unused.contains(filling)) filling = null;
    }

    void close() {
        keepOnly(Map.of());
    }
}
