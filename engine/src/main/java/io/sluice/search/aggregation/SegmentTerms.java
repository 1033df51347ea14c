package io.sluice.search.aggregation;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.index.reader.LiveSegment;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.plan.ShardPlan;
import io.sluice.search.plan.Technique.Cache;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedSetDocValues;
import org.jspecify.annotations.Nullable;

/**
 * The terms that aggregations have met in each segment's files, so that a common one is decoded once. None is decoded before a match
 * has it. Any thread may call it.
 */
public final class SegmentTerms {
    private static final int MAX_BYTES_PER_FIELD = 1 << 20;
    private static final int BYTES_PER_STRING = 48;
    private static final int BYTES_PER_WEIGHING = 4 << 10;

    private record Key(IndexReader.CacheKey segment, String field) {}

    private final HeapCache<Key, Met> cache;

    public SegmentTerms(MemoryLedger memory) {
        this.cache = memory.cache(
                "facet_terms",
                memory.heapBytes() / 128,
                Caffeine.newBuilder().expireAfterAccess(Duration.ofMinutes(1)),
                (_, met) -> BYTES_PER_WEIGHING + met.bytes.get());
    }

    /** Null if there are too many to keep. */
    @Nullable
    Met of(LeafReader segment, String field, long terms, ShardPlan plan) {
        if (terms > MAX_BYTES_PER_FIELD / BYTES_PER_STRING || !plan.allows(Cache.FACET_TERMS)) return null;
        plan.onUsed(Cache.FACET_TERMS);
        return cache.get(new Key(LiveSegment.of(segment).coreKey().getKey(), field), key -> new Met(key, (int) terms));
    }

    /** Those of one field. Threads that race only decode a term twice. */
    final class Met {
        private final Key key;
        private final @Nullable String[] byOrdinal;
        private final AtomicInteger bytes;

        private Met(Key key, int terms) {
            this.key = key;
            this.byOrdinal = new String[terms];
            this.bytes = new AtomicInteger(Integer.BYTES * terms);
        }

        String term(int ordinal, SortedSetDocValues values) throws IOException {
            String term = byOrdinal[ordinal];
            if (term != null) return term;
            term = values.lookupOrd(ordinal).utf8ToString();
            if (bytes.get() > MAX_BYTES_PER_FIELD) return term;
            byOrdinal[ordinal] = term;
            int more = BYTES_PER_STRING + 2 * term.length();
            if (bytes.addAndGet(more) % BYTES_PER_WEIGHING < more) cache.put(key, this);
            return term;
        }
    }
}
