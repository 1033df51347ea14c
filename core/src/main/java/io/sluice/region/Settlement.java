package io.sluice.region;

import io.sluice.blob.Requests;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.OwedFence;
import io.sluice.catalog.Region;
import io.sluice.format.Owner;
import io.sluice.format.Stored;
import io.sluice.id.CheckpointId;
import io.sluice.replication.message.NodeContext;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** After a forced promotion both regions may lead. Once this one reaches the other, that of the earlier era is fenced. For fibers only. */
record Settlement(NodeContext node, CatalogService catalogs, Leader leader) {
    /** It may be tried any number of times, by any node. */
    void settle(OwedFence owed, BooleanSupplier wanted) {
        String cluster = owed.oldLeader().cluster();
        long era = owed.successor().era();
        var _ = leader.latestOf(cluster);
        Catalog theirs = leader.update(cluster, catalog -> fenced(owed, catalog, catalogs.current()));
        IndexMetadata rival = theirs.byUuid(owed.oldLeader().uuid());
        Region there = rival == null ? null : rival.requireRegion();
        // A leader of a later era will fence this one. A follower of an earlier era could still come to lead in one.
        if (there != null
                && (there.leads() || (there.imports() && there.era() < era))
                && catalogs.current().byUuid(owed.successor().uuid()) != null) return;
        List<IndexMetadata> closed = Stream.concat(
                        Stream.ofNullable(rival), owed.heirsIn(theirs, catalogs.current()).stream())
                .filter(index -> index.region() != null && index.region().role() == Region.Role.FENCED)
                .toList();
        if (!closed.isEmpty()) {
            Fence fence = new Fence(node, leader, wanted);
            fence.endWrites(
                    closed.stream().flatMap(index -> index.shardIds().stream()).toList());
            fence.awaitReaders();
        }
        boolean wentBack = rival != null && hasGoneBack(owed);
        node.fibers().await(catalogs.update(catalog -> owed.settledIn(catalog, wentBack)));
    }

    /** If its bucket was put back, all that it has lost would pass for deletes that were left behind. */
    private boolean hasGoneBack(OwedFence owed) {
        IndexMetadata index = catalogs.current().byUuid(owed.successor().uuid());
        Region.Promotion promotion =
                index == null ? null : index.requireRegion().promotion();
        List<Region.Promotion.Origin> origins = promotion == null ? List.of() : promotion.origins();
        Requests requests = leader.requests();
        return node.fibers()
                .map(IntStream.range(0, origins.size()).boxed().toList(), Fence.AT_ONCE, shard -> {
                    Stored<Owner> owner =
                            Stored.owner(requests, owed.oldLeader().shard(shard));
                    Region.Promotion.Origin had = origins.get(shard);
                    return owner == null
                            || Descent.lacks(owner.value(), new CheckpointId(had.term(), had.number()), had.author());
                })
                .contains(true);
    }

    /** The other region's catalog with the old leader and its heirs fenced, unless that has taken a later lead. */
    static Catalog fenced(OwedFence owed, Catalog theirs, Catalog own) {
        IndexMetadata rival = theirs.byUuid(owed.oldLeader().uuid());
        Region there = rival == null ? null : rival.region();
        if (there != null && (there.imports() || there.era() >= owed.successor().era())) return theirs;
        Catalog next = theirs;
        for (IndexMetadata index : Stream.concat(Stream.ofNullable(rival), owed.heirsIn(theirs, own).stream())
                .toList()) {
            IndexMetadata now = next.byUuid(index.uuid());
            if (now != null) next = Fence.closing(next, now, owed.successor(), true);
        }
        return next;
    }
}
