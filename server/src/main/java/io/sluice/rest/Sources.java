package io.sluice.rest;

import io.sluice.access.Scope;
import io.sluice.memory.MemoryClaim;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gets a document as its latest acknowledged write left it. */
@FunctionalInterface
public interface Sources {
    /** Completes with the source, or with nothing if the document does not exist. */
    CompletableFuture<Optional<byte[]>> get(
            String index, String id, @Nullable String routing, Scope scope, MemoryClaim memory);
}
