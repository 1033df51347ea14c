package io.sluice.search.serve;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.catalog.CatalogService;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import io.sluice.query.ltr.Ranker;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The models and feature sets that searches have named, each read from the bucket once. Any thread may call it. */
final class RankerCache {
    private final AttachmentCache<Ranker> rankers;

    RankerCache(CatalogService catalog, MemoryLedger memory) {
        HeapCache<Long, Ranker> loaded = memory.cache(
                "rankers",
                memory.heapBytes() / 8,
                Caffeine.newBuilder().expireAfterAccess(Duration.ofHours(1)),
                (_, ranker) -> ranker.heapBytes());
        this.rankers =
                new AttachmentCache<>(catalog, loaded, Ranker::decode, "the model or feature set of an [sltr] query");
    }

    CompletableFuture<Map<Long, Ranker>> load(List<Long> tags) {
        CompletableFuture<Map<Long, Ranker>> all =
                CompletableFuture.completedFuture(tags.isEmpty() ? Map.of() : new HashMap<>());
        for (long tag : tags) {
            all = all.thenCombine(rankers.load(tag), (byTag, ranker) -> {
                byTag.put(tag, ranker);
                return byTag;
            });
        }
        return all;
    }
}
