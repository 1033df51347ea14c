package io.sluice.region;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.catalog.SnapshotEntry;
import io.sluice.error.SluiceException;
import io.sluice.id.Eras;
import io.sluice.id.ShardId;
import io.sluice.replication.message.NodeContext;
import io.sluice.snapshot.Snapshots;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a promotion from one role in the catalog to the next. Each step may be made twice, and changes the index only if that is still as the
 * step found it. So any controller goes on where the last one stopped. For fibers only.
 */
record Promotions(
        NodeContext node,
        CatalogService catalogs,
        Leader leader,
        CatalogMirror mirror,
        Positions positions,
        Snapshots snapshots) {
    private static final long SNAPSHOT_PATIENCE_MILLIS = 15_000;

    /** Above any version that an old leader can reach while it is cut off, so that it can follow again. */
    private static final int VERSION_BITS_OF_AN_ERA = 32;

    static boolean hasStepLeft(IndexMetadata index) {
        Region region = index.region();
        if (region == null) return false;
        return region.role() == Region.Role.FENCING
                || region.role() == Region.Role.OPENING
                || (region.role() == Region.Role.LEADING
                        && !Objects.requireNonNull(region.promotion()).settled());
    }

    /** The index as it begins to open without the other region. */
    static IndexMetadata forced(IndexMetadata index, List<Position> shards) {
        Region region = index.requireRegion();
        Region next = region.opening(Region.Promotion.byForce(
                shards.stream().mapToLong(Position::completeAtMillis).min().orElseThrow(),
                shards.stream().allMatch(shard -> shard.hasOriginIn(region.era()))));
        long version = Math.max(index.mappingVersion() + 1, next.era() << VERSION_BITS_OF_AN_ERA);
        return index.with(index.definition().with(version, index.origin())).with(next);
    }

    void step(IndexMetadata index, BooleanSupplier mayGoOn) {
        BooleanSupplier wanted = () -> mayGoOn.getAsBoolean() && stillAs(index, catalogs.current()) != null;
        switch (index.requireRegion().role()) {
            case FENCING -> fenceAndCatchUp(index, wanted);
            case OPENING -> open(index, wanted);
            default -> settle(index, wanted);
        }
    }

    private void fenceAndCatchUp(IndexMetadata index, BooleanSupplier wanted) {
        Region region = index.requireRegion();
        Region.Peer self = Region.Peer.of(catalogs.current(), index, region.nextEra());
        var _ = leader.latestOf(region.peer().cluster());
        Catalog fenced;
        try {
            fenced = leader.update(theirs -> Fence.closing(theirs, requireFenceable(index, theirs), self));
        } catch (SluiceException refusal) {
            if (refusal.status() >= 429) throw refusal;
            change(index, now -> now.with(now.requireRegion().as(Region.Role.FOLLOWING, refusal.reason())));
            return;
        }
        Fence fence = new Fence(node, leader.bucket(), wanted);
        List<Long> last = fence.endWrites(peerShards(index));
        long fencedAt = Math.max(0, node.fibers().wallMillis());
        // Its definition and aliases are final there.
        mirror.apply(fenced, UnaryOperator.identity(), ChangeTerms.NONE);
        Predicate<Position> hasAll = shard -> shard.hasOriginIn(region.era())
                && shard.lastSeqNo() >= last.get(shard.shard().number());
        if (positions.awaitAll(index, hasAll, wanted) == null) return;
        fence.awaitReaders();
        change(index, now -> now.with(now.requireRegion().opening(Region.Promotion.byPlan(fencedAt))));
    }

    /** The leader's index, or a 4xx unless it leads in the era that this one follows, or is fenced by it already. */
    static IndexMetadata requireFenceable(IndexMetadata index, Catalog theirs) {
        Region region = index.requireRegion();
        IndexMetadata source = theirs.byUuid(region.peer().uuid());
        if (source == null)
            throw Regions.conflict("[" + region.peer().name() + "] has been deleted in the leader's region");
        Region there = source.region();
        if (there != null
                && there.role() == Region.Role.FENCED
                && there.peer().uuid().equals(index.uuid())) return source;
        if (there != null && (there.role() != Region.Role.LEADING || there.era() >= region.era()))
            throw Regions.conflict("the lead of [" + source.name() + "] has changed in the other region");
        source.definition().requireWhole();
        theirs.requireNoRebuild(source);
        return source;
    }

    /** No write is taken before every shard has its primary, so their first checkpoints show where the old leader's history ends here. */
    private void open(IndexMetadata index, BooleanSupplier wanted) {
        Region region = index.requireRegion();
        List<Position> opened = positions.awaitAll(index, shard -> Eras.of(shard.term()) >= region.era(), wanted);
        if (opened == null) return;
        Region.Promotion begun = Objects.requireNonNull(region.promotion());
        Region.Promotion ended = begun.endingAt(
                opened.stream().map(Position::maxSeqNo).toList(), begun.forced() ? takeSnapshot(index) : "");
        change(index, now -> now.with(now.requireRegion().leading(ended)));
    }

    /**
     * The old leader forgets its deletes within a minute, so only this state can show which it has made since. The shop does not wait long for
     * it. Returns its name, or nothing.
     */
    private String takeSnapshot(IndexMetadata index) {
        String name =
                "promotion-" + node.fibers().wallMillis() + "-" + index.uuid().toLowerCase(Locale.ROOT);
        CompletableFuture<SnapshotEntry> taken = snapshots
                .take(
                        name,
                        catalog -> Stream.ofNullable(stillAs(index, catalog)).toList(),
                        "{}",
                        false)
                .ended();
        node.fibers().waitFor(taken, SNAPSHOT_PATIENCE_MILLIS);
        return taken.state() == Future.State.SUCCESS
                        && taken.join().state() == SnapshotEntry.State.SUCCESS
                        && taken.join().shards() > 0
                ? name
                : "";
    }

    /** After a forced promotion both regions may lead. Once this one reaches the other, that of the earlier era is fenced. */
    private void settle(IndexMetadata index, BooleanSupplier wanted) {
        Region region = index.requireRegion();
        Region.Peer self = Region.Peer.of(catalogs.current(), index, region.era());
        var _ = leader.latestOf(region.peer().cluster());
        Catalog theirs = leader.update(catalog -> {
            IndexMetadata rival = catalog.byUuid(region.peer().uuid());
            Region there = rival == null ? null : rival.region();
            boolean loses = there == null || (!there.imports() && there.era() < region.era());
            return rival != null && loses ? Fence.closing(catalog, rival, self) : catalog;
        });
        IndexMetadata rival = theirs.byUuid(region.peer().uuid());
        Region there = rival == null ? null : rival.requireRegion();
        // A leader of a later era will fence this one. A follower of an earlier era could still come to lead in one.
        if (there != null && (there.leads() || (there.imports() && there.era() < region.era()))) return;

        if (there != null && there.role() == Region.Role.FENCED) {
            Fence fence = new Fence(node, leader.bucket(), wanted);
            fence.endWrites(peerShards(index));
            fence.awaitReaders();
        }
        change(
                index,
                now -> now.with(now.requireRegion()
                        .leading(Objects.requireNonNull(region.promotion()).asSettled())));
    }

    private static List<ShardId> peerShards(IndexMetadata index) {
        return IntStream.range(0, index.shards())
                .mapToObj(index.requireRegion().peer()::shard)
                .toList();
    }

    private void change(IndexMetadata index, UnaryOperator<IndexMetadata> change) {
        node.fibers().await(catalogs.update(catalog -> changed(catalog, index, change)));
    }

    static Catalog changed(Catalog catalog, IndexMetadata index, UnaryOperator<IndexMetadata> change) {
        IndexMetadata now = stillAs(index, catalog);
        return now == null ? catalog : catalog.with(change.apply(now));
    }

    /** The index in that catalog, if it has the same role and era there. */
    static @Nullable IndexMetadata stillAs(IndexMetadata index, Catalog catalog) {
        IndexMetadata now = catalog.byUuid(index.uuid());
        Region was = index.requireRegion();
        return now != null
                        && now.requireRegion().role() == was.role()
                        && now.requireRegion().era() == was.era()
                ? now
                : null;
    }
}
