package io.sluice.index.writer;

import io.sluice.index.amendment.Amendments;
import java.io.IOException;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.lucene.index.SegmentReader;
import org.jspecify.annotations.Nullable;

/** Reads documents by id from a writer's latest flush, for any number of threads. Each uses an {@link IdLookup} that is free. */
final class IdLookups {
    record Flush(
            List<SegmentReader> segments,
            Map<String, IdFilter> filters,
            Map<String, IdFilter> sharedFilters,
            Map<String, Amendments> amendments) {}

    private record Idle(IdLookup lookup, Flush flush) {}

    /** Lookups share it. It is not the writer's monitor, which a flush holds. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    private final Deque<Idle> idle = new ConcurrentLinkedDeque<>();
    private final IdFilters filters;
    private @Nullable Flush latest;

    IdLookups(IdFilters filters) {
        this.filters = filters;
    }

    /** One thread at a time calls it. Once it returns, the readers of earlier flushes may be closed. */
    void show(List<SegmentReader> segments, Map<String, Amendments> amendments) throws IOException {
        Map<String, IdFilter> next = new HashMap<>();
        for (SegmentReader segment : segments) next.put(segment.getSegmentName(), filters.of(segment));
        replace(new Flush(segments, next, filters.sharedBy(segments), amendments));
    }

    void close() {
        replace(null);
        filters.close();
    }

    private void replace(@Nullable Flush next) {
        lock.writeLock().lock();
        try {
            // One that has not been used since the flush before would keep that flush's segments in the heap.
            idle.removeIf(unused -> !isLatest(unused));
            latest = next;
        } finally {
            lock.writeLock().unlock();
        }
    }

    ShardWriter.@Nullable Found find(String id, boolean withSource, List<String> fields) throws IOException {
        lock.readLock().lock();
        try {
            Flush flush = latest;
            if (flush == null) throw new IOException("the shard's writer is closed");
            Idle own = idle.pollFirst();
            if (own == null || !isLatest(own))
                own = new Idle(new IdLookup(flush, own == null ? null : own.lookup()), flush);
            ShardWriter.Found found = own.lookup().find(id, withSource, fields);
            idle.addFirst(own);
            return found;
        } finally {
            lock.readLock().unlock();
        }
    }

    @SuppressWarnings("ReferenceEquality") // Comparing the segments would take longer than the lookup.
    private boolean isLatest(Idle candidate) {
        return candidate.flush() == latest;
    }
}
