package io.sluice.rest;

import java.util.concurrent.CompletableFuture;

/** Creates an index on its first write. */
@FunctionalInterface
public interface IndexCreator {
    /** Creates a missing index with default settings, and then does as {@link IndexResolver#forWrite}. */
    CompletableFuture<IndexTarget> createForWrite(String name);
}
