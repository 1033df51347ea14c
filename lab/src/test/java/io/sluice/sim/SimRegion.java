package io.sluice.sim;

import io.sluice.blob.BlobStore;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.cluster.Layout;
import io.sluice.format.Keys;
import io.sluice.id.ShardId;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One of two simulated clusters that can reach each other's bucket, 90 ms away. */
final class SimRegion {
    static final String INDEX = "items";

    final String name;
    final List<LuceneNode> nodes = new ArrayList<>();
    final Nemesis<LuceneNode> nemesis;
    private final World world;
    private final SimBucket bucket;
    private final SimController controller;
    private long placedVersion = -1;

    SimRegion(
            String name,
            World world,
            SimThreads threads,
            SimBucket bucket,
            SimBucket other,
            Path directory,
            int nodeCount) {
        this.name = name;
        this.world = world;
        this.bucket = bucket;
        SimNetwork network = new SimNetwork(world);
        var site = new LuceneNode.Site(
                world,
                threads,
                bucket,
                network,
                directory.resolve(name),
                world.pick(List.of(6_000L, 1L << 20)),
                1L << 26,
                other);
        // Both regions have the same names, as they may in production.
        for (int i = 1; i <= nodeCount; i++) nodes.add(new LuceneNode(site, "node" + i));
        nodes.forEach(node -> node.linkFaults.addedMillis = 90);
        controller = new SimController(world, nodes, List.of());
        nemesis = new Nemesis<>(
                world,
                nodes,
                network,
                controller,
                List.of(_ -> cutLink(duration()), node -> node.linkFaults.rate = 0.05));
        world.every(200, this::control);
    }

    private long duration() {
        return nemesis.duration();
    }

    private void control() {
        for (LuceneNode.Run run : running()) {
            Catalog catalog = run.catalog.current();
            if (catalog.version() <= placedVersion) continue;
            placedVersion = catalog.version();
            controller.place(catalog.indices().values().stream()
                    .flatMap(index -> index.shardIds().stream())
                    .toList());
        }
        controller.tick();
    }

    List<LuceneNode.Run> running() {
        return nodes.stream()
                .map(LuceneNode::run)
                .filter(run -> run.ready && run.fibers.responsive())
                .toList();
    }

    /** Its nodes cannot reach the other region's bucket for so long. */
    void cutLink(long millis) {
        nodes.forEach(node -> node.linkFaults.cutOffUntil = world.now() + millis);
    }

    void heal() {
        nemesis.heal();
        cutLink(0);
        nodes.forEach(node -> node.linkFaults.rate = 0);
    }

    void killAll() {
        nodes.forEach(node -> node.fibers().kill());
    }

    void restartAll() {
        nodes.forEach(LuceneNode::restart);
    }

    Map<String, BlobStore.Blob> objects() {
        return bucket.objects();
    }

    IndexMetadata index() {
        return stored().indices().get(INDEX);
    }

    Catalog stored() {
        return CatalogObject.decode(bucket.get(Keys.CATALOG).bytes()).catalog();
    }

    /** Null if it has no such index, or that is in no pair. */
    Region.@Nullable Role role() {
        IndexMetadata index = stored().indices().get(INDEX);
        return index == null || index.region() == null ? null : index.region().role();
    }

    Region.Promotion promotion() {
        return stored().indices().get(INDEX).region().promotion();
    }

    List<String> keys(String part) {
        return bucket.objects().keySet().stream()
                .filter(key -> key.contains(part))
                .toList();
    }

    List<String> holdersOf(ShardId shard) {
        Layout.Assignment assignment = controller.layout().shards().get(shard);
        return assignment == null ? List.of() : assignment.copies();
    }

    String describe() {
        return "\n" + name + " "
                + stored().indices().values().stream()
                        .map(IndexMetadata::region)
                        .toList() + controller.layout().shards()
                + running().stream()
                        .map(run -> "\n  " + run.view.localNode() + run.replication.primaries()
                                + run.replication.copies() + run.regions.importingHere())
                        .collect(Collectors.joining());
    }
}
