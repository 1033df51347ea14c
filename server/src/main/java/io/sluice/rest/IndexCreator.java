package io.sluice.rest;

import java.util.concurrent.CompletableFuture;

/** Creates an index on its first write. */
@FunctionalInterface
public interface IndexCreator {
    /** As {@link IndexResolver#forWrite}, but a missing index is first created with default settings. */
    CompletableFuture<IndexTarget> forWriteOrCreate(String name);
}
