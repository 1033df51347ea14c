package io.sluice.region;

import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.Definition;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.replication.follow.Copy;
import io.sluice.replication.follow.Follower;
import io.sluice.replication.message.NodeContext;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.ImportHost;
import io.sluice.shard.Primary;
import io.sluice.shard.PrimaryLink;
import io.sluice.shard.ShardStorage;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A node's importers, and their copies of the leader's shards, which share their reads of its heads, packs and logs. For fibers only. */
final class Importers {
    /** Meanwhile the importer publishes nothing. */
    private static final long DEFINITION_PATIENCE_MILLIS = 3_000;

    private final NodeContext node;
    private final CatalogService catalogs;
    private final RegionHost host;
    private final Leader leader;
    private final CatalogMirror mirror;
    private final DefinitionCopies definitions;
    private final Function<ShardId, @Nullable Copy> ownCopies;

    /** By the leader's shard. Workers read it too. */
    private final ConcurrentNavigableMap<ShardId, Importer> running = new ConcurrentSkipListMap<>();

    private @Nullable Follower follower;

    Importers(
            NodeContext node,
            CatalogService catalogs,
            RegionHost host,
            Leader leader,
            CatalogMirror mirror,
            Function<ShardId, @Nullable Copy> ownCopies) {
        this.node = node;
        this.catalogs = catalogs;
        this.host = host;
        this.leader = leader;
        this.mirror = mirror;
        this.definitions = new DefinitionCopies(node, catalogs, leader, mirror);
        this.ownCopies = ownCopies;
    }

    NodeContext node() {
        return node;
    }

    RegionHost host() {
        return host;
    }

    Leader leader() {
        return leader;
    }

    CatalogMirror mirror() {
        return mirror;
    }

    boolean followAnything() {
        return running.values().stream().anyMatch(this::isFollowing);
    }

    /** Pauses its index, if that still follows in that era. */
    void pause(Importer importer, long era, String why) {
        node.fibers().await(catalogs.update(catalog -> {
            IndexMetadata index = catalog.byUuid(importer.shard().indexUuid());
            Region region = index == null ? null : index.region();
            return index != null && region != null && region.follows() && region.era() == era
                    ? catalog.with(MirroredIndices.paused(index, why))
                    : catalog;
        }));
    }

    void add(Importer importer) {
        running.put(importer.source(), importer);
        if (!leader.isGiven()) return;
        if (follower == null) follower = Follower.ofLeader(node.inBucket(leader.bucket(), new Host()));
        // One that is still open belongs to an earlier importer.
        follower.drop(importer.source());
        if (!isFollowing(importer)) return;
        follower.add(importer.source());
        // Its first proof need not wait for the next routine look, which also reports any failure.
        if (mirror.currentAsOf(importer.shard().indexUuid()) == null) {
            var _ = node.fibers().run(mirror::watch);
        }
    }

    void remove(Importer importer) {
        if (running.remove(importer.source(), importer) && follower != null) follower.drop(importer.source());
    }

    /** Stops and starts copies as their indices are paused and resumed. */
    void onCatalog() {
        if (follower == null) return;
        follower.onCatalog();
        follower.keep(running.values().stream()
                .filter(this::isFollowing)
                .map(Importer::source)
                .collect(Collectors.toCollection(TreeSet::new)));
    }

    @Nullable
    IndexMetadata indexOf(Importer importer) {
        return catalogs.current().byUuid(importer.shard().indexUuid());
    }

    private boolean isFollowing(Importer importer) {
        IndexMetadata index = indexOf(importer);
        return index != null && index.region() != null && index.region().follows();
    }

    /** That of this region's shard, or null. */
    @Nullable
    Importer of(ShardId shard, Region region) {
        Importer importer = running.get(region.peer().shard(shard.number()));
        return importer != null && importer.shard().equals(shard) ? importer : null;
    }

    /** Its copy of the leader's shard, unless it is paused. */
    @Nullable
    Copy copyOf(Importer importer) {
        return follower == null || !importer.equals(running.get(importer.source()))
                ? null
                : follower.copy(importer.source());
    }

    boolean isOpen(ShardId shard, ShardStorage storage) {
        Copy own = ownCopies.apply(shard);
        return own != null && own.isIn(storage);
    }

    Requests toLeader(BooleanSupplier wanted) {
        return leader.bucket().requests(Priority.URGENT, wanted);
    }

    /** Whether this region's bucket has the definition, or has been given it just now. */
    boolean hasDefinition(Importer importer, Definition.Id id) {
        String uuid = importer.shard().indexUuid();
        if (definitions.has(uuid, id)) return true;
        node.fibers().waitFor(node.fibers().run(() -> definitions.copy(uuid, id)), DEFINITION_PATIENCE_MILLIS);
        return definitions.has(uuid, id);
    }

    /** It is asked about the leader's shards. */
    private final class Host implements ImportHost {
        private Importer require(ShardId source) {
            Importer importer = running.get(source);
            if (importer == null) throw new CancellationException(source + " is no longer imported");
            return importer;
        }

        @Override
        public ShardStorage open(ShardId source) {
            return require(source).openFolder();
        }

        @Override
        public void requireMapping(ShardId source, long mappingVersion) {
            String uuid = require(source).shard().indexUuid();
            if (definitions.hasVersion(uuid, mappingVersion)) return;
            node.fibers().run(mirror::sync).handle((_, _) -> true).join();
            if (!definitions.hasVersion(uuid, mappingVersion))
                throw new CancellationException("the leader's mapping has not arrived yet");
        }

        @Override
        public void requireDescent(ShardId source, CheckpointId checkpoint) {
            require(source).admission().require(checkpoint);
        }

        @Override
        public void onRecords(ShardId source, long term, long slot, List<byte[]> records) {
            Importer importer = running.get(source);
            if (importer != null) importer.tail().add(term, slot, records);
        }

        @Override
        public void onLogStart(ShardId source, long term, long slot) {
            Importer importer = running.get(source);
            if (importer != null) importer.tail().dropBefore(term, slot);
        }

        @Override
        public long refreshIntervalMillis(ShardId source) {
            Importer importer = running.get(source);
            return node.host().refreshIntervalMillis(importer == null ? source : importer.shard());
        }

        @Override
        public long maxSeqNoOf(byte[] record) {
            return node.host().maxSeqNoOf(record);
        }

        @Override
        public boolean isDeleted(ShardId source) {
            return false;
        }

        @Override
        public Primary promote(ShardId source, long term, @Nullable CommitPoint base, PrimaryLink link) {
            throw new UnsupportedOperationException("no node takes a shard of another region");
        }
    }
}
