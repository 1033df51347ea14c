package io.sluice.search.count;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.column.TermIds;
import java.time.Duration;
import java.util.Map;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.RamUsageEstimator;
import org.jspecify.annotations.Nullable;

/** What searches have counted in large segments. Any thread may call it. */
public final class CountCache {
    /** No one count may push out most others. */
    private static final int LEAST_COUNTS = 16;

    /** Parsed aggregations take about this many times its text. */
    private static final int MEMORY_PER_CHAR = 16;

    /**
     * All that decides the counts, but for the documents.
     *
     * @param shard the copy, with its mapping and alias
     * @param meanings of the query and of each filter in the aggregations
     */
    record Question(Object shard, Query query, String aggregations, boolean global, Map<Query, Query> meanings) {
        long bytes() {
            long bytes = 512L + (long) MEMORY_PER_CHAR * aggregations.length();
            for (Map.Entry<Query, Query> meaning : meanings.entrySet())
                bytes +=
                        2 * (RamUsageEstimator.sizeOf(meaning.getKey()) + RamUsageEstimator.sizeOf(meaning.getValue()));
            return bytes;
        }
    }

    /** It leaves out the segments, so that a popular search keeps its place in the cache through merges. */
    record Key(Question question, int tier) {}

    private final HeapCache<Key, CachedCount> counts;

    private final long maxCountBytes;

    public CountCache(MemoryLedger memory) {
        long maxBytes = memory.heapBytes() / 128 * 3;
        this.maxCountBytes = maxBytes / LEAST_COUNTS;
        this.counts = memory.cache(
                "counts",
                maxBytes,
                Caffeine.newBuilder().scheduler(Scheduler.systemScheduler()).expireAfterAccess(Duration.ofMinutes(20)),
                (_, kept) -> kept.bytes());
    }

    @Nullable
    CachedCount get(Key key) {
        return counts.getIfPresent(key);
    }

    boolean hasRoomFor(long bytes) {
        return bytes <= maxCountBytes;
    }

    /** Call it again when it has grown. */
    void put(Key key, CachedCount count) {
        counts.put(key, count);
        // In this order, either this or the sweep that follows the drop sees the count.
        if (count.workspace.usesDroppedDictionary()) drop(key, count);
    }

    void drop(Key key, CachedCount count) {
        counts.asMap().remove(key, count);
    }

    public void dropUsersOf(TermIds dictionary) {
        dictionary.drop();
        counts.asMap().values().removeIf(count -> count.workspace.usesDroppedDictionary());
    }
}
