package io.sluice.rest;

import io.sluice.catalog.Catalog;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import java.util.concurrent.CompletableFuture;

/** Creates an index on its first write. */
@FunctionalInterface
public interface IndexCreator {
    /** What the catalog's templates would give an index of that name. A creator that applies none has the defaults. */
    default Schema schemaOfNew(String name, Catalog catalog) {
        return Schema.of(Json.object(), Json.object());
    }

    /** Creates a missing index from the templates, and then does as {@link IndexResolver#forWrite}. */
    CompletableFuture<IndexTarget> createForWrite(String name);
}
