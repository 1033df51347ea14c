package io.sluice.node;

import io.sluice.blob.Bucket;
import io.sluice.catalog.CatalogService;
import io.sluice.index.IndexResources;
import io.sluice.region.Regions;
import io.sluice.replication.Replication;
import io.sluice.replication.message.NodeContext;
import io.sluice.shard.ShardHost;
import io.sluice.write.primary.Primaries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Gives the simulator the host that a real node has. */
public final class LuceneHosts {
    private LuceneHosts() {}

    /** For a host that {@link #on} has made. */
    public static Regions regionsOf(
            ShardHost host, NodeContext node, CatalogService catalog, Replication replication, Bucket leader) {
        Regions regions = new Regions(node, catalog, replication, (LuceneHost) host, leader);
        ((LuceneHost) host).importWith(regions);
        return regions;
    }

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
