package io.sluice.warmup;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Lends the rehearsal's catalog to rigs that have no cluster. */
public final class FixedCatalogs {
    private FixedCatalogs() {}

    public static CatalogService of(IndexMetadata index) {
        return new FixedCatalog(new Catalog(index.name(), 1, new TreeMap<>(Map.of(index.name(), index)), List.of()));
    }
}
