package io.sluice.mapping;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.Definition;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.mapping.field.IndexRules;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The compiled schema of each index's current definition, for those that this node has worked on. Any thread may call it. */
public final class Schemas {
    private static final long BYTES_PER_FIELD = 800;
    private static final int FEW_INDICES = 8;

    private record Compiled(Definition definition, Schema schema) {}

    private final Supplier<Catalog> catalog;
    private final long maxFieldsAtOnce;
    /** Those of hundreds of wide indices must give way when the heap runs short. */
    private final ConcurrentMap<String, SoftReference<Compiled>> byUuid = new ConcurrentHashMap<>();

    public Schemas(CatalogService catalog) {
        this(catalog::current, Runtime.getRuntime().maxMemory());
    }

    Schemas(Supplier<Catalog> catalog, long heapBytes) {
        this.catalog = catalog;
        this.maxFieldsAtOnce = heapBytes / 3 / BYTES_PER_FIELD;
    }

    /** The schema of exactly this version of an index. */
    public Schema of(IndexMetadata index) {
        return of(index.uuid(), index.definition());
    }

    /** Throws a 413 unless the heap can hold the schemas of the indices that these items belong to, all at once. */
    public <T> void requireRoom(List<T> items, Function<T, String> indexUuid) {
        if (items.size() <= FEW_INDICES) return;
        Catalog known = catalog.get();
        List<IndexMetadata> indices = items.stream()
                .map(indexUuid)
                .distinct()
                .flatMap(uuid -> Stream.ofNullable(known.byUuid(uuid)))
                .toList();
        long fields =
                indices.stream().mapToLong(index -> index.definition().width()).sum();
        if (indices.size() <= FEW_INDICES || fields <= maxFieldsAtOnce) return;
        throw new SluiceException(
                413,
                "content_too_long_exception",
                "this request needs the mappings of " + indices.size()
                        + " indices on one node, with about " + fields + " fields, and that node's heap has room for "
                        + maxFieldsAtOnce
                        + ". Name fewer indices.");
    }

    /** Only the current definition is kept. An older one is rarely asked for, and a newer one may never be stored. */
    public Schema of(String indexUuid, Definition definition) {
        Compiled known = ifKept(byUuid.get(indexUuid));
        if (known != null && known.definition().equals(definition)) return known.schema();
        Catalog current = catalog.get();
        IndexMetadata index = current.byUuid(indexUuid);
        if (index == null || !index.definition().equals(definition))
            return compile(definition, known).schema();
        byUuid.keySet().removeIf(uuid -> current.byUuid(uuid) == null);
        AtomicReference<Schema> found = new AtomicReference<>();
        byUuid.compute(indexUuid, (_, reference) -> {
            Compiled old = ifKept(reference);
            Compiled next = old != null && old.definition().equals(definition) ? old : compile(definition, old);
            found.set(next.schema());
            return new SoftReference<>(next);
        });
        return Objects.requireNonNull(found.get());
    }

    private static @Nullable Compiled ifKept(@Nullable SoftReference<Compiled> reference) {
        return reference == null ? null : reference.get();
    }

    private static Compiled compile(Definition definition, @Nullable Compiled other) {
        // Analyzers can hold thousands of synonyms, so a new field does not rebuild them.
        IndexRules rules = other != null && other.definition().settings().equals(definition.settings())
                ? other.schema().rules()
                : IndexRules.of(definition.settings());
        return new Compiled(definition, Schema.of(rules, definition.mappings()));
    }
}
