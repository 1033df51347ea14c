package io.sluice.search.total;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.index.reader.Mark;
import io.sluice.index.reader.Position;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import java.util.Map;
import org.apache.lucene.index.IndexReader.CacheKey;
import org.jspecify.annotations.Nullable;

/** What recent searches counted in each segment. Any thread may call it. */
public final class TotalCache {
    private static final int BYTES_AN_ENTRY = 200;
    private static final int BYTES_A_SEGMENT = 112;

    /** At least so many documents matched at the mark, when the segment's amendment counter had this reading. */
    record Tally(long count, Mark mark, AmendmentCounter amendmentCounter, long reading) {}

    /** For conditions that had more matches than the limit. */
    final HeapCache<ConditionKey, Map<CacheKey, Tally>> tallies;

    private final Cache<CacheKey, AmendmentCounter> amendmentCounters =
            Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

    public TotalCache(MemoryLedger memory) {
        this.tallies = memory.cache(
                "totals",
                memory.heapBytes() / 1024,
                (key, kept) -> BYTES_AN_ENTRY + key.bytes() + (long) BYTES_A_SEGMENT * kept.size());
    }

    /** Null for a position older than another search has seen. */
    @Nullable
    Tally tally(long count, CacheKey segment, Position position) {
        AmendmentCounter amendmentCounter =
                amendmentCounters.get(segment, _ -> new AmendmentCounter(position.amendments()));
        long reading = amendmentCounter.at(position.amendments());
        return reading < 0 ? null : new Tally(count, Mark.of(position), amendmentCounter, reading);
    }
}
