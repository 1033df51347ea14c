package io.sluice.search.serve;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.CatalogService;
import io.sluice.error.SluiceException;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import io.sluice.query.ltr.Ranker;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The models and feature sets that searches have named, each read from the bucket once. Any thread may call it. */
final class RankerCache {
    private final CatalogService catalog;
    private final HeapCache<Long, Ranker> loaded;
    private final Map<Long, CompletableFuture<Ranker>> loading = new ConcurrentHashMap<>();

    RankerCache(CatalogService catalog, MemoryLedger memory) {
        this.catalog = catalog;
        this.loaded = memory.cache(
                "rankers",
                memory.heapBytes() / 8,
                Caffeine.newBuilder().expireAfterAccess(Duration.ofHours(1)),
                (_, ranker) -> ranker.heapBytes());
    }

    CompletableFuture<Map<Long, Ranker>> load(List<Long> tags) {
        CompletableFuture<Map<Long, Ranker>> all =
                CompletableFuture.completedFuture(tags.isEmpty() ? Map.of() : new HashMap<>());
        for (long tag : tags) {
            all = all.thenCombine(load(tag), (byTag, ranker) -> {
                byTag.put(tag, ranker);
                return byTag;
            });
        }
        return all;
    }

    private CompletableFuture<Ranker> load(long tag) {
        Ranker known = loaded.getIfPresent(tag);
        if (known != null) return CompletableFuture.completedFuture(known);
        CompletableFuture<Ranker> shared = loading.computeIfAbsent(tag, this::read);
        var _ = shared.whenComplete((_, _) -> loading.remove(tag, shared));
        return shared;
    }

    private CompletableFuture<Ranker> read(long tag) {
        return catalog.attachment(tag).thenApplyAsync(object -> {
            Ranker ranker = Ranker.decode(Attachment.contentOf(object.orElseThrow(() -> new SluiceException(
                    404,
                    "resource_not_found_exception",
                    "the model or feature set of an [sltr] query has been deleted or replaced"))));
            loaded.put(tag, ranker);
            return ranker;
        });
    }
}
