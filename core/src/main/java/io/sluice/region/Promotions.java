package io.sluice.region;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Formats;
import io.sluice.blob.Requests;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.Following;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.catalog.RetentionHolds;
import io.sluice.catalog.SnapshotEntry;
import io.sluice.error.SluiceException;
import io.sluice.format.Owner;
import io.sluice.format.Stored;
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

    private static final String SNAPSHOT_PREFIX = "promotion-";

    private static final int OWNERS_AT_ONCE = 128;

    static boolean isUnderWay(IndexMetadata index) {
        Region region = index.region();
        return region != null && (region.role() == Region.Role.FENCING || region.role() == Region.Role.OPENING);
    }

    static String nameOfStep(IndexMetadata index) {
        Region region = index.requireRegion();
        return index.uuid() + " " + region.role() + " " + region.nextEra();
    }

    void step(IndexMetadata index, BooleanSupplier mayGoOn) {
        BooleanSupplier wanted = () -> mayGoOn.getAsBoolean() && stillAs(index, catalogs.current()) != null;
        if (index.requireRegion().role() == Region.Role.OPENING) {
            open(index, wanted);
            return;
        }
        var _ = leader.latestOf(index.requireRegion().peer().cluster());
        if (!fence(index)) return;
        try {
            catchUp(index, wanted);
        } catch (SluiceException | CorruptDataException e) {
            boolean mayPass = e instanceof SluiceException refusal && refusal.status() >= 429;
            if (mayPass || !Formats.atLevel(Formats.LINEAGE_LEVEL)) throw e;
            giveUp(index, String.valueOf(e.getMessage()));
        }
    }

    private boolean fence(IndexMetadata index) {
        Region region = index.requireRegion();
        Region.Peer self = Region.Peer.of(catalogs.current(), index, region.nextEra());
        try {
            leader.update(
                    region.peer().cluster(),
                    theirs -> Fence.closing(theirs, requireFenceable(index, theirs), self, false));
            return true;
        } catch (SluiceException refusal) {
            if (refusal.status() >= 429) throw refusal;
            giveUp(index, refusal.reason());
            return false;
        }
    }

    /** It goes on following, and {@link StuckPromotions} lifts its fence. */
    void giveUp(IndexMetadata index, String why) {
        change(index, now -> now.with(now.requireRegion().as(Region.Role.FOLLOWING, why)));
    }

    private void catchUp(IndexMetadata index, BooleanSupplier wanted) {
        Region region = index.requireRegion();
        Fence fence = new Fence(node, leader, wanted);
        List<Fence.End> ends = fence.endWrites(peerShards(index));
        long fencedAt = Math.max(0, node.fibers().wallMillis());
        // Its definition and aliases are final there.
        mirror.sync();
        // An earlier term's tail may have writes that the leader has given up.
        Predicate<Position> hasAll = shard -> {
            Fence.End end = ends.get(shard.shard().number());
            return shard.hasOriginIn(region.era())
                    && Objects.requireNonNull(shard.imported()).origin().term() >= end.term()
                    && shard.lastSeqNo() >= end.seqNo();
        };
        List<Position> shards = positions.awaitAll(index, hasAll, wanted);
        if (shards == null) return;
        requireDescent(index, shards);
        fence.awaitReaders();
        node.fibers()
                .await(catalogs.update(catalog -> stillAs(index, catalog) == null
                        ? catalog
                        : changed(
                                Following.noteEarlierDeletions(catalog),
                                index,
                                now -> now.with(now.requireRegion().opening(Region.Promotion.byPlan(fencedAt))))));
    }

    /** The numbers say nothing unless they are of one history, and an importer may not have looked since the two parted. */
    private void requireDescent(IndexMetadata index, List<Position> shards) {
        Requests requests = leader.requests();
        node.fibers().map(shards, OWNERS_AT_ONCE, shard -> {
            int number = shard.shard().number();
            Stored<Owner> owner =
                    Stored.owner(requests, index.requireRegion().peer().shard(number));
            String fork = owner == null
                    ? "shard " + number + " of the leader has lost its owner record"
                    : Descent.forkOf(number, Objects.requireNonNull(shard.imported()), owner.value());
            if (fork != null) throw Region.conflict(fork);
            return shard;
        });
    }

    /** The leader's index, or a 4xx unless it leads in the era that this one follows, or is fenced by it already. */
    static IndexMetadata requireFenceable(IndexMetadata index, Catalog theirs) {
        Region region = index.requireRegion();
        IndexMetadata source = theirs.byUuid(region.peer().uuid());
        if (source == null)
            throw Region.conflict("[" + region.peer().name() + "] has been deleted in the leader's region");
        Region there = source.region();
        if (there != null
                && there.role() == Region.Role.FENCED
                && there.peer().uuid().equals(index.uuid())) return source;
        if (there != null && (there.role() != Region.Role.LEADING || there.era() >= region.era()))
            throw Region.conflict("the lead of [" + source.name() + "] has changed in the other region");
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
        node.fibers()
                .await(catalogs.update(catalog -> stillAs(index, catalog) == null
                        ? catalog
                        : changed(
                                withoutOtherSnapshots(catalog, index, ended.snapshot()),
                                index,
                                now -> now.with(now.requireRegion().leading(ended)))));
    }

    /** Another controller may have made the same step. Its snapshot would keep the index's files for good, and might have later writes. */
    private static Catalog withoutOtherSnapshots(Catalog catalog, IndexMetadata index, String kept) {
        RetentionHolds holds = catalog.holds();
        for (SnapshotEntry entry : catalog.holds().snapshots()) {
            String name = entry.name();
            if (name.startsWith(SNAPSHOT_PREFIX) && name.endsWith(snapshotSuffix(index)) && !name.equals(kept))
                holds = holds.without(entry);
        }
        return catalog.with(holds);
    }

    private static String snapshotSuffix(IndexMetadata index) {
        return "-" + index.requireRegion().era() + "-" + index.uuid().toLowerCase(Locale.ROOT);
    }

    /**
     * The old leader forgets its deletes within a minute, so only this state can show which it has made since. The shop does not wait long for
     * it. Returns its name, or nothing.
     */
    private String takeSnapshot(IndexMetadata index) {
        String name = SNAPSHOT_PREFIX + node.fibers().wallMillis() + snapshotSuffix(index);
        CompletableFuture<SnapshotEntry> taken = snapshots
                .take(
                        name,
                        catalog -> {
                            IndexMetadata now = stillAs(index, catalog);
                            if (now == null) throw Region.conflict("the promotion has ended meanwhile");
                            return List.of(now);
                        },
                        "{}",
                        false)
                .ended();
        node.fibers().waitFor(taken, SNAPSHOT_PATIENCE_MILLIS);
        return taken.state() == Future.State.SUCCESS && taken.join().state() == SnapshotEntry.State.SUCCESS ? name : "";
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

    /** The index in that catalog, if it has the same role and era there, and has given up no promotion in between. */
    static @Nullable IndexMetadata stillAs(IndexMetadata index, Catalog catalog) {
        IndexMetadata now = catalog.byUuid(index.uuid());
        Region was = index.requireRegion();
        return now != null
                        && now.region() != null
                        && now.requireRegion().role() == was.role()
                        && now.requireRegion().era() == was.era()
                        && now.requireRegion().nextEra() == was.nextEra()
                ? now
                : null;
    }
}
