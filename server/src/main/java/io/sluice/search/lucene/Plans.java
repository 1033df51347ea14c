package io.sluice.search.lucene;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.sluice.mapping.Schema;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.Task;
import org.apache.lucene.util.RamUsageEstimator;

/** Remembers compiled requests. Any thread may call it. */
final class Plans {
    private record Key(SearchBody body, IndexRef index) {}

    private final Cache<Key, Plan> cache;

    Plans(long maxBytes) {
        this.cache = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxBytes)
                .weigher((Key key, Plan plan) -> (int) Math.min(
                        Integer.MAX_VALUE,
                        2L * key.body().memoryBytes() + RamUsageEstimator.sizeOf(plan.hitQuery.whole)))
                .build();
    }

    /** The index carries the schema's own mapping version. */
    Plan of(Task task, IndexRef index, Schema schema) {
        Plan plan = task.body().repeats() ? cache.getIfPresent(new Key(task.body(), index)) : null;
        return plan != null ? plan : new Plan(task.body().request(), index, schema, task.nowMillis());
    }

    /** Call it once the plan has run, since only then is it known whether its aggregations read the clock. */
    void remember(Task task, IndexRef index, Plan plan) {
        if (task.body().repeats() && !plan.usesClock()) cache.asMap().putIfAbsent(new Key(task.body(), index), plan);
    }
}
