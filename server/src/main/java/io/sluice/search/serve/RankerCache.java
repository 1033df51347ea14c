package io.sluice.search.serve;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.capacity.Cancellable;
import io.sluice.catalog.AttachmentLeases;
import io.sluice.catalog.AttachmentLeases.Form;
import io.sluice.catalog.CatalogService;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.memory.MemoryLedger;
import io.sluice.query.ltr.Ranker;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The models and feature sets that searches have named, each read from the bucket once. Any thread may call it. */
final class RankerCache {
    private final MemoryBudget budget;
    private final AttachmentLeases<Ranker> rankers;

    RankerCache(CatalogService catalog, MemoryLedger memory) {
        HeapCache<Long, Ranker> loaded = memory.cache(
                "rankers",
                memory.heapBytes() / 8,
                Caffeine.newBuilder().expireAfterAccess(Duration.ofHours(1)),
                (_, ranker) -> ranker.heapBytes());
        this.budget = memory.requests();
        this.rankers = new AttachmentLeases<>(
                catalog, budget, new Form<>(Ranker::mostBytesOf, Ranker::decode, Ranker::heapBytes), loaded);
    }

    /** Does the work with them, and they count until it has ended. Cancelling the result cancels the work. */
    <T> CompletableFuture<T> with(List<Long> tags, Function<Map<Long, Ranker>, CompletableFuture<T>> work) {
        if (tags.isEmpty()) return work.apply(Map.of());
        MemoryClaim holder = budget.open();
        CompletableFuture<Map<Long, Ranker>> all = CompletableFuture.completedFuture(new HashMap<>());
        // One after another, so that a search which can never hold them all is told so.
        for (long tag : tags) {
            all = all.thenCompose(byTag -> rankers.lease(tag, holder).thenApply(ranker -> {
                byTag.put(tag, ranker);
                return byTag;
            }));
        }
        return holder.closeAfter(Cancellable.then(all, work));
    }
}
