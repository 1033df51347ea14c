package io.sluice.mapping;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.Definition;
import io.sluice.catalog.IndexMetadata;
import io.sluice.mapping.field.IndexRules;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The compiled schema of each index's current definition, for those that this node has worked on. Any thread may call it. */
public final class Schemas {
    private record Compiled(Definition definition, Schema schema) {}

    private final Supplier<Catalog> catalog;
    private final ConcurrentMap<String, Compiled> byUuid = new ConcurrentHashMap<>();

    public Schemas(CatalogService catalog) {
        this(catalog::current);
    }

    Schemas(Supplier<Catalog> catalog) {
        this.catalog = catalog;
    }

    /** The schema of exactly this version of an index. */
    public Schema of(IndexMetadata index) {
        return of(index.uuid(), index.definition());
    }

    /** Only the current definition is kept. An older one is rarely asked for, and a newer one may never be stored. */
    public Schema of(String indexUuid, Definition definition) {
        Compiled known = byUuid.get(indexUuid);
        if (known != null && known.definition().equals(definition)) return known.schema();
        Catalog current = catalog.get();
        IndexMetadata index = current.byUuid(indexUuid);
        if (index == null || !index.definition().equals(definition))
            return compile(definition, known).schema();
        byUuid.keySet().removeIf(uuid -> current.byUuid(uuid) == null);
        return byUuid.compute(
                        indexUuid,
                        (_, old) -> old != null && old.definition().equals(definition) ? old : compile(definition, old))
                .schema();
    }

    private static Compiled compile(Definition definition, @Nullable Compiled other) {
        // Analyzers can hold thousands of synonyms, so a new field does not rebuild them.
        IndexRules rules = other != null && other.definition().settings().equals(definition.settings())
                ? other.schema().rules()
                : IndexRules.of(definition.settings());
        return new Compiled(definition, Schema.of(rules, definition.mappings()));
    }
}
