package io.sluice.cluster;

import io.sluice.catalog.CatalogService;
import io.sluice.transport.AddressBook;
import io.sluice.transport.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** This node's part in the cluster. */
public final class ClusterNode implements ClusterView, AutoCloseable {
    public ClusterNode(
            ClusterSettings settings,
            Transport transport,
            AddressBook addresses,
            CatalogService catalog,
            Supplier<NodeStatus> status) {}

    public void start() {}

    public void statusChanged() {}

    public CompletableFuture<Void> leave() {
        return new CompletableFuture<>();
    }

    public boolean isController() {
        return false;
    }

    @SuppressWarnings("DoNotCallSuggester")
    public ClusterAdmin admin() {
        throw new UnsupportedOperationException();
    }

    @Override
    public String localNode() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Layout layout() {
        return Layout.NONE;
    }

    @Override
    public void onChange(Consumer<Layout> listener) {}

    @Override
    public void close() {}
}
