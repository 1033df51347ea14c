package io.sluice.search.lucene;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.mapping.Schema;
import io.sluice.memory.HeapCache;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.SearchContext;
import io.sluice.search.plan.ShardPlan;
import io.sluice.search.plan.Technique;
import java.time.Duration;

/** Remembers compiled requests. Any thread may call it. */
final class CompiledRequests {
    private record Key(SearchBody body, IndexRef index) {}

    private static final Duration UNUSED = Duration.ofMinutes(1);

    private final HeapCache<Key, CompiledRequest> cache;

    /** A plan keeps its schema alive, which no weight can tell, so only those of an index's newest mapping are kept. */
    private final Cache<String, Long> mappingVersions = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterAccess(UNUSED.multipliedBy(2))
            .build();

    CompiledRequests(MemoryLedger memory) {
        this.cache = memory.cache(
                "plans",
                memory.heapBytes() / 128,
                // Those of many wide indices must give way with their schemas when the heap runs short.
                Caffeine.newBuilder().softValues().expireAfterWrite(UNUSED),
                (key, plan) -> 2L * key.body().memoryBytes() + key.index().memoryBytes() + plan.memoryBytes());
    }

    /** The index carries the schema's own mapping version. */
    CompiledRequest of(SearchContext task, IndexRef index, Schema schema, ShardPlan firstShard) {
        boolean mayBeKept = task.body().repeats() && firstShard.allows(Technique.Cache.PLANS);
        CompiledRequest kept = mayBeKept ? cache.getIfPresent(new Key(task.body(), index)) : null;
        if (kept != null) {
            firstShard.onUsed(Technique.Cache.PLANS);
            return kept;
        }
        boolean whole = task.body().request().contents().hiddenSource();
        return new CompiledRequest(
                task.body().request(), index, whole ? schema.hidingNothing() : schema, task.nowMillis());
    }

    /**
     * Forgets a plan that has turned out to read the clock only now, in a part that earlier runs did not reach. Says whether it went by
     * another search's time, so that what it found must not be used.
     */
    boolean forgetIfOutdated(SearchContext task, IndexRef index, CompiledRequest plan) {
        if (!plan.usesClock() || plan.now() == task.nowMillis()) return false;
        cache.asMap().remove(new Key(task.body(), index), plan);
        return true;
    }

    /** Call it once the plan has run, since only then is it known whether its aggregations read the clock. */
    void remember(SearchContext task, IndexRef index, CompiledRequest plan) {
        if (!task.body().repeats() || plan.usesClock() || plan.remembered) return;
        plan.remembered = true;
        Key key = new Key(task.body(), index);
        if (cache.asMap().putIfAbsent(key, plan) != null) return;
        long known = mappingVersions.get(index.uuid(), _ -> index.mappingVersion());
        if (known == index.mappingVersion()) return;
        long newest = mappingVersions.asMap().merge(index.uuid(), index.mappingVersion(), Math::max);
        cache.asMap()
                .keySet()
                .removeIf(other -> other.index().uuid().equals(index.uuid())
                        && other.index().mappingVersion() < newest);
    }
}
