package io.sluice.index.writer;

import io.sluice.memory.Account;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.SegmentReader;

/** The {@link IdFilter}s of one writer's open segments, as far as the node has room for them. Thread-safe. */
final class IdFilters {
    /** A flush waits for the filters of new segments, so a larger one has a filter only if its merge made it. */
    static final int MOST_DOCS_AT_A_FLUSH = 16_384;

    private final Account room;
    private final Map<IndexReader.CacheKey, IdFilter> filters = new HashMap<>();
    private final SharedIdFilters shared;
    private boolean closed;

    IdFilters(Account room) {
        this.room = room;
        this.shared = new SharedIdFilters(room);
    }

    /** See {@link SharedIdFilters#of}. */
    Map<String, IdFilter> sharedBy(List<SegmentReader> segments) throws IOException {
        return shared.of(segments);
    }

    IdFilter of(SegmentReader segment) throws IOException {
        IdFilter known = known(segment);
        return known == IdFilter.NONE && segment.maxDoc() <= MOST_DOCS_AT_A_FLUSH
                ? make(segment, room.roomBytes())
                : known;
    }

    /** It leaves room for the filters of flushes, which save far more for each byte. */
    void onMerged(SegmentReader segment) throws IOException {
        make(segment, room.roomBytes() / 4 * 3);
    }

    private IdFilter make(SegmentReader segment, long mostBytesInAll) throws IOException {
        long bytes = IdFilter.bytesFor(segment.maxDoc());
        if (room.usedBytes() + bytes > mostBytesInAll || !room.tryTake(bytes)) return IdFilter.NONE;
        boolean kept = false;
        try {
            kept = keep(segment, IdFilter.of(segment));
        } finally {
            if (!kept) room.release(bytes);
        }
        segment.getCoreCacheHelper().addClosedListener(this::drop);
        return known(segment);
    }

    private synchronized IdFilter known(SegmentReader segment) {
        return filters.getOrDefault(segment.getCoreCacheHelper().getKey(), IdFilter.NONE);
    }

    private synchronized boolean keep(SegmentReader segment, IdFilter filter) {
        return !closed && filters.putIfAbsent(segment.getCoreCacheHelper().getKey(), filter) == null;
    }

    private synchronized void drop(IndexReader.CacheKey segment) {
        IdFilter dropped = filters.remove(segment);
        if (dropped != null) room.release(dropped.bytes());
    }

    /** The node's copy may keep the segments open. */
    synchronized void close() {
        closed = true;
        shared.close();
        List.copyOf(filters.keySet()).forEach(this::drop);
    }
}
