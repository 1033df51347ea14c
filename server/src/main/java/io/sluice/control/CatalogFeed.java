package io.sluice.control;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.cluster.plan.Planner;
import io.sluice.id.ShardId;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;

/**
 * Tells one term's {@link Planner} which shards should exist. An older catalog than the last controller's would drop the shards of
 * a new index, so it says nothing until it has read the catalog afresh. For the controller's thread.
 */
final class CatalogFeed {
    private static final long RETRY_MILLIS = 1_000;

    private final CatalogService catalog;
    private final Executor thread;
    private final Runnable onFresh;
    private boolean fresh;
    private long retryAtMillis;
    private long fedVersion = -1;

    CatalogFeed(CatalogService catalog, Executor thread, Runnable onFresh) {
        this.catalog = catalog;
        this.thread = thread;
        this.onFresh = onFresh;
    }

    /** Call it often. It does nothing once a read has succeeded. */
    void refresh(long nowMillis) {
        if (fresh || nowMillis < retryAtMillis) return;
        retryAtMillis = nowMillis + RETRY_MILLIS;
        catalog.refresh()
                .thenRunAsync(
                        () -> {
                            fresh = true;
                            onFresh.run();
                        },
                        thread);
    }

    boolean isFresh() {
        return fresh;
    }

    void feed(Planner planner) {
        Catalog current = catalog.current();
        if (!fresh || current.version() == fedVersion) return;
        fedVersion = current.version();
        SortedMap<ShardId, Integer> replicas = new TreeMap<>();
        for (IndexMetadata index : current.indices().values())
            index.shardIds().forEach(id -> replicas.put(id, index.replicas()));
        planner.onCatalog(replicas);
    }
}
