package io.sluice.warmup;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.Definition;
import io.sluice.id.ShardId;
import io.sluice.shard.Freshness;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A catalog that is stored nowhere and refuses every change. */
record FixedCatalog(Catalog current) implements CatalogService {
    @Override
    public Freshness freshness() {
        return () -> 0;
    }

    @Override
    public CompletableFuture<Catalog> refresh() {
        return CompletableFuture.completedFuture(current);
    }

    @Override
    public CompletableFuture<Definition> definition(String indexUuid, Definition.Id id) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException("no log is replayed"));
    }

    @Override
    public CompletableFuture<Change> update(UnaryOperator<Catalog> change) {
        return refuse();
    }

    @Override
    public CompletableFuture<Void> retire(List<ShardId> deleted) {
        return refuse();
    }

    @Override
    public void onChange(Consumer<Catalog> listener) {}

    private static <T> CompletableFuture<T> refuse() {
        return CompletableFuture.failedFuture(new IllegalStateException("a rehearsal's catalog cannot change"));
    }
}
