package io.sluice.search.term;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.IndexReader.CacheKey;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** Where recently searched terms are in each segment, and the postings of those that are much read. It holds no segment open. Any thread may call it. */
public final class KeptTerms {
    private static final int BYTES_AN_ENTRY = 200;
    private static final int BYTES_A_SEGMENT = 144;
    private static final int MAX_SHARDS = 64;
    private static final int SPARE_BYTES = 320;
    /** So many of the largest term would fill the cache, so none pushes out most others. */
    private static final int LEAST_TERMS = 8;

    /** Smaller postings are read before the ledger hears of them. */
    private static final int LARGE_BYTES = 1 << 18;

    private record Key(int shard, Term term) {}

    private record Places(CacheKey[] segments, @Nullable SegmentTerm[] found) {}

    /** It is changed in place at each checkpoint, which costs far less than a write to the cache. */
    final class Entry {
        private final Key key;
        private volatile Places places;
        /** What the cache takes it to weigh, which leaves it room to grow. */
        private volatile long weight;

        private Entry(Key key, Places places) {
            this.key = key;
            this.places = places;
        }

        /** A place for each segment, which is null until some search has looked there and filled it. */
        @Nullable
        SegmentTerm[] in(CacheKey[] segments) {
            Places known = places;
            if (Arrays.equals(known.segments, segments)) return known.found;
            @Nullable SegmentTerm[] found = new SegmentTerm[segments.length];
            carryOver(known, segments, found);
            places = new Places(segments, found);
            weigh();
            return found;
        }

        /** Null if there is no room for so many bytes. Call {@link #weigh} once they are held. */
        <T> @Nullable T read(long bytes, IOSupplier<@Nullable T> reader) throws IOException {
            if (bytes < LARGE_BYTES) return reader.get();
            if (weight + bytes > terms.limitBytes() / LEAST_TERMS) return null;
            try (HeapCache.Room room = terms.roomToBuild(bytes)) {
                return room == null ? null : reader.get();
            }
        }

        void weigh() {
            long bytes = (long) BYTES_AN_ENTRY + key.term.bytes().length;
            for (SegmentTerm term : places.found) bytes += BYTES_A_SEGMENT + (term == null ? 0 : term.heldBytes());
            if (bytes <= weight && bytes > weight / 2) return;
            weight = bytes + bytes / 16 + SPARE_BYTES;
            terms.put(key, this);
        }
    }

    private final HeapCache<Key, Entry> terms;
    private final Vocabularies vocabularies;
    private final Cache<CacheKey, Map<String, Integer>> leastNorms =
            Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

    /** Each holds its checkpoint's segments, which nothing counts once they are closed. */
    private final Cache<Integer, ShardFields> latest = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakValues()
            .maximumSize(MAX_SHARDS)
            .build();

    public KeptTerms(MemoryLedger memory) {
        this.vocabularies = new Vocabularies(memory);
        this.terms = memory.cache("terms", memory.heapBytes() / 3, (_, entry) -> entry.weight);
    }

    /** The identity is the same at each checkpoint of a shard. Two shards that share one only push out each other's terms. */
    public Lexicon lexicon(IndexReader shard, int identity) {
        ShardFields fields = latest.getIfPresent(identity);
        if (fields == null || !fields.shard.equals(shard)) {
            fields = new ShardFields(shard, vocabularies);
            latest.put(identity, fields);
        }
        return new Lexicon(fields, identity, this);
    }

    Entry of(int shard, Term term, CacheKey[] segments) {
        Key key = new Key(shard, term);
        Entry entry = terms.getIfPresent(key);
        if (entry != null) return entry;
        entry = new Entry(key, new Places(segments, new SegmentTerm[segments.length]));
        entry.weigh();
        return entry;
    }

    /** Segments keep their order from one checkpoint to the next. */
    private static void carryOver(Places known, CacheKey[] segments, @Nullable SegmentTerm[] found) {
        for (int i = 0, from = 0; i < segments.length; i++) {
            for (int was = from; was < known.segments.length; was++) {
                if (!known.segments[was].equals(segments[i])) continue;
                found[i] = known.found[was];
                from = was + 1;
                break;
            }
        }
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
