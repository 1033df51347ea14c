package io.sluice.search.best;

import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import java.util.Map;
import org.apache.lucene.index.IndexReader.CacheKey;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.RamUsageEstimator;
import org.jspecify.annotations.Nullable;

/**
 * For recent queries of words, the documents that came near the hit queue. Scores shift with every checkpoint, but slowly and by
 * a known bound, so the next search need score only those and the new segments. Deletes and amendments play no part: no word is a boolean, and the
 * top hits include deleted documents, and those that fail a filter. Any thread may call it.
 */
public final class TopHitsCache {
    private static final int BYTES_AN_ENTRY = 300;
    private static final int BYTES_A_SEGMENT = 64;
    private static final int BYTES_A_WORD = 250;

    /**
     * @param shard as its term states names it
     * @param among every top hit has this term, if any
     */
    record Key(int shard, Query words, @Nullable Term among) {}

    /** What a word's scores depend on, beside the document. */
    record Scale(float most, float meanLength) {
        /** No document's score is more than this many times what it was, since BM25 divides by length over mean length. */
        float growthFrom(Scale earlier) {
            return most == 0 ? 1 : most / earlier.most * Math.max(1, meanLength / earlier.meanLength);
        }
    }

    /** Every document of these segments that scored at least the floor, by these scales. */
    record Entry(Map<CacheKey, int[]> docs, float floor, Map<Formula.Word, Scale> scales) {
        /** No document that was left out now scores more. A word that either shard lacks is in none of those. */
        float ceiling(Map<Formula.Word, Scale> now) {
            float growth = 0;
            for (var word : now.entrySet()) {
                Scale was = scales.get(word.getKey());
                if (was != null) growth = Math.max(growth, word.getValue().growthFrom(was));
            }
            return floor * growth * ScorePasses.SLACK;
        }
    }

    private final HeapCache<Key, Entry> cache;

    public TopHitsCache(MemoryLedger memory) {
        this.cache = memory.cache("finalists", memory.heapBytes() / 1024 * 3, TopHitsCache::bytes);
    }

    private static long bytes(Key key, Entry entry) {
        long bytes = BYTES_AN_ENTRY + RamUsageEstimator.sizeOf(key.words) + (long) BYTES_A_WORD * entry.scales.size();
        if (key.among != null) bytes += key.among.ramBytesUsed();
        for (int[] docs : entry.docs.values()) bytes += BYTES_A_SEGMENT + (long) Integer.BYTES * docs.length;
        return bytes;
    }

    @Nullable
    Entry get(Key key) {
        return cache.getIfPresent(key);
    }

    void put(Key key, Entry entry) {
        cache.put(key, entry);
    }
}
