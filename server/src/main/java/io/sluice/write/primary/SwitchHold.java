package io.sluice.write.primary;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.Rebuild;
import io.sluice.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one shard's requests waiting while a rebuild switches from its index. The node that began the hold may be slow or dead, so the
 * primary ends it in the catalog once a request has waited long enough. Thread-safe.
 */
final class SwitchHold {
    /** Of a write's wait, for ending the hold and logging it. */
    private static final long RESERVE_MILLIS = 250;

    private static final long POLL_MILLIS = 5;
    private static final long RETRY_MILLIS = 1_000;

    private final CatalogService catalog;
    private final String indexUuid;
    private final Scheduler scheduler;
    private CompletableFuture<Void> over = CompletableFuture.completedFuture(null);

    SwitchHold(CatalogService catalog, String indexUuid, Scheduler scheduler) {
        this.catalog = catalog;
        this.indexUuid = indexUuid;
        this.scheduler = scheduler;
    }

    /** Completes when it is worth trying again. Null if that catalog holds nothing. */
    @Nullable
    CompletableFuture<Void> endUnder(Catalog known) {
        Rebuild rebuild = holderIn(known);
        return rebuild == null ? null : end(rebuild);
    }

    private @Nullable Rebuild holderIn(Catalog known) {
        Rebuild rebuild = known.rebuildFrom(indexUuid);
        return rebuild != null && rebuild.stage() == Rebuild.Stage.HOLDING ? rebuild : null;
    }

    private synchronized CompletableFuture<Void> end(Rebuild holder) {
        if (over.isDone()) {
            over = new CompletableFuture<>();
            watch(holder.job(), scheduler.millis() + holder.maxWaitMillis() - RESERVE_MILLIS, over);
        }
        return over;
    }

    private void watch(long job, long deadlineMillis, CompletableFuture<Void> ended) {
        scheduler.after(POLL_MILLIS, () -> {
            if (holderIn(catalog.current()) == null) {
                ended.complete(null);
            } else if (scheduler.millis() < deadlineMillis) {
                watch(job, deadlineMillis, ended);
            } else {
                var _ = catalog.update(latest -> Rebuild.released(latest, job));
                watch(job, scheduler.millis() + RETRY_MILLIS, ended);
            }
        });
    }
}
