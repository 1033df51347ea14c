package io.sluice.search.term;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.capacity.CacheBuilders;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import io.sluice.memory.OffHeapCache;
import io.sluice.memory.OffHeapMemory;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexReader.CacheKey;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** Where recently searched terms are in each segment, and the postings of those that are much read. It holds no segment open. Any thread may call it. */
public final class TermCache {
    private static final int BYTES_AN_ENTRY = 264;

    private static final int MAX_SHARDS = 1_024;
    private static final int USES_A_NOTE = 8;
    private static final int SPARE_BYTES = 512;
    private static final int MOST_SPARE_BYTES = 8_192;
    /** So many of the largest term would fill the cache, so none pushes out most others. */
    private static final int LEAST_TERMS = 8;

    /** Smaller postings are read before the ledger hears of them. */
    private static final int LARGE_BYTES = 1 << 18;

    private record Key(SegmentSlots index, Term term) {}

    /** What the cache takes an entry to weigh, which leaves it room to grow. */
    private record Weighed(Entry entry, long heapBytes, long offHeapBytes) implements OffHeapCache.Value {}

    /** A term in all of an index's shards. It is changed in place, which costs far less than a write to the cache. */
    final class Entry extends TermLocations {
        private final Key key;
        private volatile Weighed weighed = new Weighed(this, 0, 0);

        // Changes that race may be lost until it is next weighed.
        private long spareHeapBytes;
        private long spareOffHeapBytes;

        private int uses;

        private Entry(Key key) {
            this.key = key;
        }

        Term term() {
            return key.term;
        }

        /** The cache's own count stops at 15, and telling it costs more than finding the entry. */
        private boolean notesThisUse() {
            return ++uses < USES_A_NOTE || uses % USES_A_NOTE == 0;
        }

        @Override
        void onGrown(Footprint more) {
            spareHeapBytes -= more.heapBytes();
            spareOffHeapBytes -= more.offHeapBytes();
            if (spareHeapBytes < 0 || spareOffHeapBytes < 0) weigh();
        }

        /** Null if there is no room for about so many bytes, which may pass through the heap. Call {@link #onGrown} once they are held. */
        <T> @Nullable T build(long bytes, IOFunction<OffHeapMemory, @Nullable T> builder) throws IOException {
            try {
                if (bytes < LARGE_BYTES) return builder.apply(offHeap);
                long held = weighed.heapBytes + weighed.offHeapBytes;
                if (held + bytes > Math.min(terms.heapLimitBytes(), offHeap.bytesForCaches()) / LEAST_TERMS)
                    return null;
                try (HeapCache.Room room = terms.roomInHeap(bytes)) {
                    return room == null ? null : builder.apply(offHeap);
                }
            } catch (OffHeapMemory.Full _) {
                return null;
            }
        }

        void weigh() {

            Footprint now = tidy().plus(new Footprint(BYTES_AN_ENTRY + key.term.bytes().length, 0));
            Weighed known = weighed;
            if (!suits(known.heapBytes, now.heapBytes()) || !suits(known.offHeapBytes, now.offHeapBytes())) {
                known = new Weighed(this, withSpare(now.heapBytes()), withSpare(now.offHeapBytes()));
                weighed = known;
                terms.put(key, known);
            }
            spareHeapBytes = known.heapBytes - now.heapBytes();
            spareOffHeapBytes = known.offHeapBytes - now.offHeapBytes();
        }

        private static boolean suits(long weight, long bytes) {
            return bytes <= weight && bytes > (weight - MOST_SPARE_BYTES) / 8 * 7;
        }

        private static long withSpare(long bytes) {
            return bytes + bytes / 16 + Math.min(MOST_SPARE_BYTES, SPARE_BYTES + bytes / 2);
        }
    }

    private final OffHeapCache<Key, Weighed> terms;
    private final OffHeapMemory offHeap;
    private final Set<SegmentSlots> unswept = ConcurrentHashMap.newKeySet();
    private final Vocabularies vocabularies;

    final HeldNorms norms;
    private final Cache<CacheKey, Map<String, Integer>> leastNorms =
            Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

    /** By index. Each lasts while it has a segment or a term. */
    private final Cache<String, SegmentSlots> slotsByIndex =
            Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

    /** Each holds its checkpoint's segments, which nothing counts once they are closed. */
    private final Cache<Integer, ShardFields> latest = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakValues()
            .maximumSize(MAX_SHARDS)
            .build();

    public TermCache(MemoryLedger memory) {
        this.vocabularies = new Vocabularies(memory);
        this.norms = new HeldNorms(memory);

        this.terms = memory.offHeapCache("terms", memory.heapBytes() / 3, (_, _) -> {});
        this.offHeap = memory.offHeap();
    }

    /** For one search of the index that has this id. */
    public IndexTermStates indexTerms(String index) {
        SegmentSlots known = slotsByIndex.policy().getIfPresentQuietly(index);
        return new IndexTermStates(
                this, known != null ? known : slotsByIndex.get(index, _ -> new SegmentSlots(this::sweepSoon)));
    }

    /** A term that is not searched again would otherwise hold a merged or deleted segment's postings until its room is needed. */
    private void sweepSoon(SegmentSlots index) {
        if (unswept.add(index)) CacheBuilders.SHARED.execute(this::sweep);
    }

    private synchronized void sweep() {
        Set<SegmentSlots> indices = new HashSet<>(unswept);
        if (indices.isEmpty()) return;
        unswept.removeAll(indices);
        terms.forEach(known -> {
            if (indices.contains(known.entry.key.index)) known.entry.weigh();
        });
    }

    ShardFields fieldsOf(IndexReader shard, int identity, SegmentSlots segmentSlots) {
        ShardFields fields = latest.policy().getIfPresentQuietly(identity);
        if (fields == null || !fields.shard.equals(shard)) {
            fields = new ShardFields(shard, vocabularies, segmentSlots);
            latest.put(identity, fields);
        }
        return fields;
    }

    Entry of(SegmentSlots index, Term term) {
        Key key = new Key(index, term);
        Weighed known = terms.peek(key);
        Entry entry = known == null ? null : known.entry;
        if (entry != null && entry.notesThisUse()) terms.getIfPresent(key);
        if (entry != null) return entry;
        entry = new Entry(key);
        entry.weigh();
        return entry;
    }

    /** The norm of the shortest text that a segment has in the field. */
    int leastNorm(CacheKey key, LeafReader segment, String field) throws IOException {
        Map<String, Integer> byField = leastNorms.get(key, _ -> new ConcurrentHashMap<>(4));
        Integer known = byField.get(field);
        if (known != null) return known;
        int least = leastOf(segment.getNormValues(field));
        byField.put(field, least);
        return least;
    }

    private static int leastOf(@Nullable NumericDocValues norms) throws IOException {
        if (norms == null) return 1;
        int least = 0xFF;
        while (least > 1 && norms.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
            int norm = (int) norms.longValue() & 0xFF;
            // A text with no words has 0.
            if (norm > 0 && norm < least) least = norm;
        }
        return least;
    }
}
