package io.sluice.node;

import io.sluice.catalog.CatalogService;
import io.sluice.index.IndexResources;
import io.sluice.shard.ShardHost;
import io.sluice.write.primary.Primaries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Gives the simulator the host that a real node has. */
public final class LuceneHosts {
    private LuceneHosts() {}

    public static ShardHost on(Path directory, IndexResources resources, CatalogService catalog, Primaries primaries) {
        try {
            return new LuceneHost(new ShardDisk(directory), resources, catalog, primaries, shard -> {
                throw new AssertionError("a file of " + shard + " went bad");
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
