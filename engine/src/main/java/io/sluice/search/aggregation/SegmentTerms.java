package io.sluice.search.aggregation;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.index.reader.LiveSegment;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;

/**
 * The decoded terms of each segment's facet fields. Deletes do not change them, so they outlast every refresh, where
 * shard-wide ordinals would be rebuilt each second. Any thread may call it.
 */
public final class SegmentTerms {
    private static final int MAX_BYTES_PER_FIELD = 1 << 20;
    private static final int BYTES_PER_STRING = 48;

    private record Key(IndexReader.CacheKey segment, String field) {}

    private final HeapCache<Key, String[]> cache;

    public SegmentTerms(MemoryLedger memory) {
        this.cache = memory.cache(
                "facet_terms",
                memory.heapBytes() / 128,
                Caffeine.newBuilder().expireAfterAccess(Duration.ofMinutes(1)),
                (_, terms) -> 200
                        + Arrays.stream(terms).mapToLong(SegmentTerms::bytes).sum());
    }

    /** The terms by ordinal, or none if there are too many to keep. */
    String[] of(LeafReader segment, String field, SortedSetDocValues values) throws IOException {
        if (values.getValueCount() > MAX_BYTES_PER_FIELD / BYTES_PER_STRING) return new String[0];
        Key key = new Key(LiveSegment.of(segment).coreKey().getKey(), field);
        String[] terms = cache.getIfPresent(key);
        if (terms == null) {
            terms = decode(values);
            cache.put(key, terms);
        }
        return terms;
    }

    private static String[] decode(SortedSetDocValues values) throws IOException {
        List<String> terms = new ArrayList<>();
        TermsEnum source = values.termsEnum();
        int bytes = 0;
        for (BytesRef term = source.next(); term != null; term = source.next()) {
            // With one string for a term in all segments, finding its bucket compares no characters.
            terms.add(term.utf8ToString().intern());
            bytes += bytes(terms.getLast());
            if (bytes > MAX_BYTES_PER_FIELD) return new String[0];
        }
        return terms.toArray(String[]::new);
    }

    private static int bytes(String term) {
        return BYTES_PER_STRING + 2 * term.length();
    }
}
