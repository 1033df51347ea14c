package io.sluice.search;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.Definition;
import io.sluice.id.ShardId;
import io.sluice.shard.Freshness;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** One node's view of a catalog, which a test can hold back or make old. */
public final class LaggingCatalog implements CatalogService {
    private final CatalogService latest;
    private volatile Catalog heldBack;
    public final AtomicInteger refreshes = new AtomicInteger();
    public volatile long ageMillis;
    public volatile long unansweredMillis;
    volatile boolean hearsOfChanges = true;
    volatile Runnable onRead = () -> {};
    volatile RuntimeException failure;
    volatile Freshness reading = () -> ageMillis;

    public LaggingCatalog(CatalogService latest) {
        this.latest = latest;
    }

    /** The node misses every change until it refreshes. */
    void holdBack() {
        heldBack = latest.current();
    }

    @Override
    public Catalog current() {
        onRead.run();
        if (failure != null) throw failure;
        return Objects.requireNonNullElse(heldBack, latest.current());
    }

    @Override
    public Freshness freshness() {
        return reading;
    }

    @Override
    public boolean hearsOfChanges() {
        return hearsOfChanges;
    }

    @Override
    public long unansweredMillis() {
        return unansweredMillis;
    }

    @Override
    public CompletableFuture<Catalog> refresh() {
        refreshes.incrementAndGet();
        if (unansweredMillis > 0) return new CompletableFuture<>();
        if (ageMillis > 0) return CompletableFuture.failedFuture(new IOException("the store is down"));
        heldBack = null;
        return latest.refresh();
    }

    @Override
    public CompletableFuture<Definition> definition(String indexUuid, Definition.Id id) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException("no log is replayed"));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> attachment(long tag) {
        return latest.attachment(tag);
    }

    @Override
    public CompletableFuture<Change> update(UnaryOperator<Catalog> change) {
        return latest.update(change);
    }

    @Override
    public CompletableFuture<Void> retire(List<ShardId> deleted) {
        return latest.retire(deleted);
    }

    @Override
    public void onChange(Consumer<Catalog> listener) {
        latest.onChange(listener);
    }
}
