package io.sluice.mapping;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.mapping.field.IndexRules;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Supplier;
import org.apache.lucene.analysis.Analyzer;
import org.jspecify.annotations.Nullable;

/** The newest compiled schema of each index on this node. Any thread may call it. */
public final class Schemas {
    private record Compiled(IndexMetadata index, Schema schema) {}

    private final Supplier<Catalog> catalog;
    private final ConcurrentMap<String, Compiled> byUuid = new ConcurrentHashMap<>();

    public Schemas(CatalogService catalog) {
        this(catalog::current);
    }

    Schemas(Supplier<Catalog> catalog) {
        this.catalog = catalog;
    }

    /** The schema of exactly this version of an index that the catalog has stored. */
    public Schema of(IndexMetadata index) {
        Compiled known = byUuid.get(index.uuid());
        if (known == null || known.index().mappingVersion() < index.mappingVersion()) {
            Catalog current = catalog.get();
            byUuid.keySet().removeIf(uuid -> !uuid.equals(index.uuid()) && current.byUuid(uuid) == null);
            known = byUuid.compute(
                    index.uuid(),
                    (_, old) -> old != null && old.index().mappingVersion() >= index.mappingVersion()
                            ? old
                            : compile(index, old));
        }
        return known.index().mappingVersion() == index.mappingVersion()
                ? known.schema()
                : compile(index, known).schema();
    }

    /** For the index's writers. It follows the mapping, so it knows the fields of any document parsed so far. */
    public Analyzer indexAnalyzer(String indexUuid) {
        return Schema.indexAnalyzer(() -> {
            Compiled known = byUuid.get(indexUuid);
            if (known != null) return known.schema();
            IndexMetadata index = catalog.get().byUuid(indexUuid);
            if (index == null) throw SluiceException.indexNotFound(indexUuid);
            return of(index);
        });
    }

    private static Compiled compile(IndexMetadata index, @Nullable Compiled other) {
        // Analyzers can hold thousands of synonyms, so a new field does not rebuild them.
        boolean sameSettings = other != null && other.index().settings().equals(index.settings());
        IndexRules rules = other != null && sameSettings ? other.schema().rules() : IndexRules.of(index.settings());
        return new Compiled(index, Schema.of(rules, index.mappings()));
    }
}
