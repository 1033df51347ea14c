package io.sluice.indices.health;

import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.cluster.ClusterAdmin;
import io.sluice.indices.IndexExpression;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Looks at the cluster's health, once or until it is good enough. It uses the cached catalog, so it works while the store is down. */
public final class HealthWatch {
    private static final long MIN_PAUSE_MILLIS = 15;
    private static final long MAX_PAUSE_MILLIS = 1_000;

    private final CatalogService catalogs;
    private final ClusterAdmin admin;
    private volatile boolean stopped;

    public HealthWatch(CatalogService catalogs, ClusterAdmin admin) {
        this.catalogs = catalogs;
        this.admin = admin;
    }

    public CompletableFuture<ClusterHealth> now(IndexExpression indices) {
        return now(indices, List.of());
    }

    private CompletableFuture<ClusterHealth> now(IndexExpression indices, List<String> uuids) {
        return admin.status(uuids).thenApplyAsync(status -> {
            Catalog known = catalogs.current();
            return ClusterHealth.of(
                            status, indices.indices(known), known.extensions().alone())
                    .whileFilling(known);
        });
    }

    /** Completes with the first health that is good enough, or with the last one. Cancelling it ends the watch. */
    public CompletableFuture<ClusterHealth> await(
            IndexExpression indices, Predicate<ClusterHealth> goodEnough, Duration timeout) {
        return new Watch(() -> now(indices), goodEnough, timeout).start();
    }

    /** The same for one index, which may be gone. The nodes say nothing of their other shards, which may be thousands. */
    public CompletableFuture<ClusterHealth> awaitIndex(
            String name, Predicate<ClusterHealth> goodEnough, Duration timeout) {
        IndexExpression named = IndexExpression.lenient(List.of(name), Scope.ALL);
        Supplier<CompletableFuture<ClusterHealth>> look = () -> {
            IndexMetadata index = catalogs.current().indices().get(name);
            return now(named, index == null ? List.of() : List.of(index.uuid()));
        };
        return new Watch(look, goodEnough, timeout).start();
    }

    /** Ends every wait with its next look, as if its time were up. */
    public void stop() {
        stopped = true;
    }

    private final class Watch {
        final CompletableFuture<ClusterHealth> result = new CompletableFuture<>();
        private final long startNanos = System.nanoTime();
        private final Supplier<CompletableFuture<ClusterHealth>> health;
        private final Predicate<ClusterHealth> goodEnough;
        private final Duration timeout;

        Watch(
                Supplier<CompletableFuture<ClusterHealth>> health,
                Predicate<ClusterHealth> goodEnough,
                Duration timeout) {
            this.health = health;
            this.goodEnough = goodEnough;
            this.timeout = timeout;
        }

        CompletableFuture<ClusterHealth> start() {
            look();
            return result;
        }

        private void look() {
            if (result.isDone()) return;
            health.get().thenAccept(this::judge).whenComplete((_, failure) -> {
                if (failure != null) result.completeExceptionally(failure);
            });
        }

        private void judge(ClusterHealth seen) {
            long waitedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
            long leftMillis = timeout.toMillis() - waitedMillis;
            if (leftMillis <= 0 || stopped || goodEnough.test(seen)) {
                result.complete(seen);
                return;
            }
            // Each look asks every node, so a long wait looks seldom.
            long pauseMillis = Math.min(leftMillis, Math.clamp(waitedMillis / 8, MIN_PAUSE_MILLIS, MAX_PAUSE_MILLIS));
            CompletableFuture.delayedExecutor(pauseMillis, TimeUnit.MILLISECONDS)
                    .execute(this::look);
        }
    }
}
