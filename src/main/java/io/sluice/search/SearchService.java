package io.sluice.search;

import io.micrometer.core.instrument.MeterRegistry;
import io.sluice.catalog.CatalogService;
import io.sluice.cluster.ClusterView;
import io.sluice.index.LocalCopies;
import io.sluice.mapping.Schemas;
import io.sluice.transport.Transport;

/** A node's whole search side. */
public final class SearchService implements AutoCloseable {
    public SearchService(
            LocalCopies copies,
            ClusterView cluster,
            Transport transport,
            CatalogService catalog,
            Schemas schemas,
            MeterRegistry meters) {}

    @Override
    public void close() {}
}
