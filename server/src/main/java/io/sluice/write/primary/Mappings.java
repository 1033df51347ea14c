package io.sluice.write.primary;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.mapping.Schema;
import io.sluice.mapping.Schemas;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One index's mapping as its primaries use and extend it. Thread-safe. */
record Mappings(CatalogService catalog, Schemas schemas, String indexUuid) {
    private static final long CATALOG_TIMEOUT_SECONDS = 30;

    /** A schema and its version. */
    record Versioned(Schema schema, long version) {}

    /** The mapping that this node knows, or null if it is older than that version or the index is unknown. */
    @Nullable
    Versioned atLeast(long version) {
        IndexMetadata index = catalog.current().byUuid(indexUuid);
        return index == null || index.mappingVersion() < version
                ? null
                : new Versioned(schemas.of(index), index.mappingVersion());
    }

    /** As {@link #atLeast}, but it blocks to read the catalog if it must. */
    Versioned require(long version) throws IOException {
        Versioned mapping = atLeast(version);
        if (mapping != null) return mapping;
        try {
            catalog.refresh()
                    .copy()
                    .orTimeout(CATALOG_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException e) {
            // A silent store is not this disk's fault, so it cancels a takeover and does not fail it.
            throw new CancellationException(
                    "cannot read the catalog for mapping version " + version + ": " + e.getCause());
        }
        mapping = atLeast(version);
        if (mapping == null)
            throw new IOException("the catalog has no index " + indexUuid + " at mapping version " + version);
        return mapping;
    }

    /** Stores new fields with one change of the catalog, and completes with the reason for each that it could not. */
    CompletableFuture<Map<Integer, SluiceException>> extend(Map<Integer, ObjectNode> additions) {
        Map<Integer, SluiceException> refused = new ConcurrentHashMap<>();
        return catalog.update(current -> {
                    refused.clear();
                    IndexMetadata index = current.byUuid(indexUuid);
                    if (index == null) return current;
                    Schema before = schemas.of(index);
                    Schema schema = before;
                    Set<ObjectNode> merged = new HashSet<>();
                    for (Map.Entry<Integer, ObjectNode> addition : additions.entrySet()) {
                        try {
                            if (!merged.contains(addition.getValue()))
                                schema = schema.mergeDynamic(addition.getValue());
                            merged.add(addition.getValue());
                        } catch (SluiceException e) {
                            refused.put(addition.getKey(), e);
                        }
                    }
                    return schema.mappings().equals(before.mappings())
                            ? current
                            : current.with(index.withMappings(schema.mappings()));
                })
                .thenApply(_ -> refused);
    }
}
