package io.sluice.rest.search;

import io.sluice.catalog.IndexMetadata;
import io.sluice.indices.IndexResolver;
import io.sluice.search.gather.ResolvedSearch;
import io.sluice.search.message.ShardRef;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Brings a refresh forward for a search that waits for its token, where the index's next one may be too far off to wait for. */
record SlowRefreshes(IndexResolver resolver, SearchEndpoints.Publisher publisher) {
    private static final long LONGEST_AWAITED_MILLIS = 1_000;

    /** Most tokens name writes that were published long ago, and their searches are over by then. */
    private static final Executor ONCE_WAITING = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

    void hastenFor(ResolvedSearch search, CompletableFuture<?> answer) {
        List<ShardRef> slow = new ArrayList<>(0);
        for (ShardRef shard : search.shards()) {
            IndexMetadata index = shard.minSeqNo() < 0
                    ? null
                    : resolver.cached().byUuid(shard.index().uuid());
            if (index != null && (index.refreshMillis() <= 0 || index.refreshMillis() > LONGEST_AWAITED_MILLIS))
                slow.add(shard);
        }
        if (slow.isEmpty()) return;
        ONCE_WAITING.execute(() -> {
            if (!answer.isDone())
                slow.forEach(shard -> publisher.hasten(shard.index().name(), shard.id(), shard.minSeqNo()));
        });
    }
}
