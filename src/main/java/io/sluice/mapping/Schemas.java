package io.sluice.mapping;

import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import java.util.Objects;
import org.apache.lucene.analysis.Analyzer;

/** This node's compiled schemas. Any thread may call it. */
public final class Schemas {
    private final CatalogService catalog;

    public Schemas(CatalogService catalog) {
        this.catalog = catalog;
    }

    public Schema of(IndexMetadata index) {
        return Schema.of(index.settings(), index.mappings());
    }

    public Analyzer indexAnalyzer(String indexUuid) {
        return of(Objects.requireNonNull(catalog.current().byUuid(indexUuid))).indexAnalyzer();
    }
}
