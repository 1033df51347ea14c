package io.sluice.search.best;

import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import java.util.Map;
import org.apache.lucene.index.IndexReader.CacheKey;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;

/**
 * For recent sorts, how each segment's points begin among the documents of a term, such as a category. That never changes: the
 * documents include those that are deleted, amended or fail another filter. Any thread may call it.
 */
public final class SortWalkCache {
    private static final int BYTES_AN_ENTRY = 300;
    private static final int BYTES_A_SEGMENT = 96;
    private static final int BYTES_A_DOC = Integer.BYTES + Long.BYTES;

    /**
     * @param shard as its term states names it
     * @param first the key that the walks began at
     * @param among null for all documents
     */
    record Key(
            int shard,
            String field,
            boolean descending,
            long first,
            @Nullable Term among) {}

    /** Every such document up to a key, and of those with that key, up to a document. Ascending, each with its key. */
    @SuppressWarnings("ArrayRecordComponent")
    record Start(int[] docs, long[] keys, long lastKey, int lastDoc) {}

    private final HeapCache<Key, Map<CacheKey, Start>> cache;

    public SortWalkCache(MemoryLedger memory) {
        this.cache = memory.cache("walks", memory.heapBytes() / 1024, SortWalkCache::bytes);
    }

    private static long bytes(Key key, Map<CacheKey, Start> starts) {
        long bytes = BYTES_AN_ENTRY + (key.among == null ? 0 : key.among.ramBytesUsed());
        for (Start start : starts.values()) bytes += BYTES_A_SEGMENT + (long) BYTES_A_DOC * start.docs.length;
        return bytes;
    }

    Map<CacheKey, Start> get(Key key) {
        Map<CacheKey, Start> known = cache.getIfPresent(key);
        return known != null ? known : Map.of();
    }

    void put(Key key, Map<CacheKey, Start> starts) {
        cache.put(key, starts);
    }
}
