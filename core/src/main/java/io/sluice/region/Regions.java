package io.sluice.region;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobException;
import io.sluice.blob.Bucket;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.Following;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.replication.Replication;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Changes;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.Fibers;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.Primary;
import io.sluice.shard.PrimaryLink;
import io.sluice.shard.ShardStorage;
import io.sluice.snapshot.Snapshots;
import java.io.IOException;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's part in following another region: its importers, the operator's orders, and the controller's chores. Any thread may call it. */
public final class Regions {
    private static final Logger LOG = LoggerFactory.getLogger(Regions.class);
    private static final long CHORES_EVERY_MILLIS = 1_000;
    private static final long RETRY_MILLIS = 2_000;

    /** The leader's writes stop from the fence until this region has caught up. */
    private static final long CATCH_UP_MILLIS = 5_000;

    /** Of the leader's store, whose controller does not count this region's requests. */
    private static final double LEAST_SHARE = 50;

    private final NodeContext node;
    private final Fibers fibers;
    private final CatalogService catalogs;
    private final Leader leader;
    private final CatalogMirror mirror;
    private final Importers importers;
    private final Positions positions;
    private final Changes changes;

    /** @param leaderBucket null if the node was given none */
    public Regions(
            NodeContext node,
            CatalogService catalogs,
            Replication replication,
            RegionHost host,
            @Nullable Bucket leaderBucket) {
        this.node = node;
        this.fibers = node.fibers();
        this.catalogs = catalogs;
        this.leader = new Leader(fibers, leaderBucket, catalogs);
        this.mirror = new CatalogMirror(node, catalogs, host, leader);
        this.importers = new Importers(node, catalogs, host, leader, mirror, replication::copy);
        this.positions = new Positions(node, catalogs, replication, importers, leader);
        this.changes = new Changes(fibers);
    }

    /** Opens an importer, as {@link ShardHost#promote} does a primary. It blocks. */
    public Primary openImporter(
            IndexMetadata index,
            ShardId shard,
            long term,
            @Nullable CommitPoint base,
            ShardStorage storage,
            PrimaryLink link)
            throws IOException {
        return new Importer(
                importers, shard, index.requireRegion().peer().shard(shard.number()), term, base, storage, link);
    }

    /** The catalog has changed. For fibers only. */
    public void onCatalog() {
        importers.onCatalog();
        changes.announce();
    }

    /** Starts the fibers of its chores. Each has its own, since one may wait for the link for as long as that is cut. */
    public void tend(BooleanSupplier isController, Snapshots snapshots) {
        FollowerPins pins = new FollowerPins(node, leader, positions);
        BooleanSupplier hasChores = () -> leader.isGiven() && isController.getAsBoolean();
        repeat("follow the leader's catalog", () -> {
            if (leader.isGiven())
                leader.bucket()
                        .budget()
                        .setShare(Math.max(LEAST_SHARE, node.bucket().budget().share() / 2));
            if (hasChores.getAsBoolean() && Region.followsAnything(catalogs.current())) mirror.sync();
        });
        repeat("renew the pins in the leader's catalog", () -> {
            if (hasChores.getAsBoolean()) pins.renewIfDue(catalogs.current());
        });
        fibers.start(() ->
                tendPromotions(new Promotions(node, catalogs, leader, mirror, positions, snapshots), isController));
    }

    private void repeat(String what, Runnable chore) {
        fibers.start(() -> {
            for (boolean failed = false; ; fibers.sleep(CHORES_EVERY_MILLIS)) failed = !attempt(what, chore, failed);
        });
    }

    private static boolean attempt(String what, Runnable step, boolean quietly) {
        try {
            step.run();
            return true;
        } catch (SluiceException | BlobException | CorruptDataException | CancellationException e) {
            if (!quietly) LOG.warn("cannot {} for now: {}", what, e.getMessage());
            return false;
        }
    }

    /** A step that still waits for the link must not hold up the one that a forced promotion puts in its place. */
    private void tendPromotions(Promotions promotions, BooleanSupplier isController) {
        Set<String> underWay = new HashSet<>();
        while (true) {
            Catalog seen = catalogs.current();
            for (IndexMetadata index :
                    isController.getAsBoolean() ? seen.indices().values() : List.<IndexMetadata>of()) {
                if (!Promotions.hasStepLeft(index)) continue;
                String step = index.uuid() + " " + index.requireRegion().role() + " "
                        + index.requireRegion().era();
                if (underWay.add(step))
                    fibers.start(() -> {
                        for (boolean failed = false; isController.getAsBoolean() && isDue(index); ) {
                            failed = !attempt(
                                    "finish the promotion of [" + index.name() + "]",
                                    () -> promotions.step(index, isController),
                                    failed);
                            if (isDue(index)) fibers.sleep(RETRY_MILLIS);
                        }
                        underWay.remove(step);
                    });
            }
            changes.await(() -> catalogs.current().version() != seen.version(), CHORES_EVERY_MILLIS);
        }
    }

    private boolean isDue(IndexMetadata index) {
        IndexMetadata now = Promotions.stillAs(index, catalogs.current());
        return now != null && Promotions.hasStepLeft(now);
    }

    /**
     * What an operator asks to follow.
     *
     * @param replicas null for as many as the leader has, or as the fenced index had
     * @param discards whether a fenced index may drop the writes that a forced promotion left behind
     * @param adding puts a new index into a catalog, or throws
     */
    public record Start(
            String name,
            String leaderIndex,
            @Nullable Integer replicas,
            boolean discards,
            BiFunction<Catalog, IndexMetadata, Catalog> adding) {}

    /** Creates an index that follows the leader's, or has a fenced one follow the index that took over from it. */
    public CompletableFuture<Void> start(Start order, ChangeTerms terms) {
        return offFiber(() -> {
                    Catalog theirs = leader.latest();
                    IndexMetadata source = theirs.indices().get(order.leaderIndex());
                    if (source == null)
                        throw theirs.byAlias(order.leaderIndex()).isEmpty()
                                ? new SluiceException(
                                        404,
                                        SluiceException.INDEX_NOT_FOUND,
                                        "the leader has no index [" + order.leaderIndex() + "]")
                                : SluiceException.illegalArgument("[" + order.leaderIndex()
                                        + "] is an alias at the leader. Name its index, and the alias follows too");
                    String objection = CatalogMirror.objectionTo(source);
                    if (objection != null) throw conflict(objection);
                    IndexMetadata fresh = mirror.followerOf(theirs, source, order.name());
                    fibers.await(catalogs.refresh());
                    mirror.apply(theirs, own -> withFollower(own, order, source, fresh), terms);
                    return true;
                })
                .thenAccept(_ -> {});
    }

    private static Catalog withFollower(Catalog own, Start order, IndexMetadata source, IndexMetadata fresh) {
        UnaryOperator<IndexMetadata> sized =
                index -> order.replicas() == null ? index : index.withReplicas(order.replicas());
        IndexMetadata paired = Region.pairedWith(source.uuid(), own);
        if (paired == null) return order.adding().apply(own, sized.apply(fresh));
        Region region = paired.requireRegion();
        if (!paired.name().equals(order.name()) || region.imports())
            throw SluiceException.illegalArgument(
                    "[" + paired.name() + "] is paired with the leader's [" + source.name() + "] already");
        Region there = source.region();
        if (region.role() != Region.Role.FENCED
                || there == null
                || there.era() <= region.era()
                || !there.peer().uuid().equals(paired.uuid()))
            throw conflict(
                    "[" + paired.name() + "] cannot follow [" + source.name() + "], which has not taken over from it");
        Region.Promotion promotion = Objects.requireNonNull(there.promotion());
        if (!promotion.settled())
            throw conflict("[" + source.name() + "] is still fencing [" + paired.name()
                    + "]. Send this again in a few seconds");
        if (promotion.forced() && !order.discards())
            throw conflict(
                    "[" + source.name() + "] was promoted by force, so [" + paired.name()
                            + "] may have writes that it lacks. Save them with `sluice export-left-behind`, and then send this again with force=true");
        return own.with(sized.apply(paired.with(fresh.requireRegion())));
    }

    public CompletableFuture<?> pause(String name, ChangeTerms terms) {
        return turn(name, Region.Role.PAUSED, "User initiated", terms);
    }

    public CompletableFuture<?> resume(String name, ChangeTerms terms) {
        return turn(name, Region.Role.FOLLOWING, "", terms);
    }

    private CompletableFuture<?> turn(String name, Region.Role role, String reason, ChangeTerms terms) {
        return catalogs.update(
                catalog -> {
                    IndexMetadata index = require(catalog, name);
                    Region region = index.region();
                    if (region == null || !region.imports()) throw notFollowing(name);
                    if (region.role() == Region.Role.FENCING) throw conflict("[" + name + "] is being promoted");
                    return region.role() == role ? catalog : catalog.with(index.with(region.as(role, reason)));
                },
                terms);
    }

    /** Completes with the index once it takes writes. After a 503 the promotion may go on, and sending the order again waits for it. */
    public CompletableFuture<IndexMetadata> promote(String name, boolean force, ChangeTerms terms) {
        return offFiber(() -> {
            IndexMetadata index = require(fibers.await(catalogs.refresh()), name);
            Region region = index.region();
            if (region == null) throw notFollowing(name);
            if (force && !region.leads()) beginByForce(index, terms);
            else if (!region.leads() && region.role() != Region.Role.FENCING) beginByPlan(index, terms);
            Supplier<IndexMetadata> now =
                    () -> Objects.requireNonNullElse(catalogs.current().byUuid(index.uuid()), index);
            BooleanSupplier isUnderWay = () -> EnumSet.of(Region.Role.FENCING, Region.Role.OPENING)
                    .contains(now.get().requireRegion().role());
            if (!changes.await(
                    () -> !isUnderWay.getAsBoolean(), terms.deadline().leftMillis()))
                throw new SluiceException(
                        503,
                        Deadline.TIMED_OUT,
                        "the promotion of [" + name + "] is still under way. Send this again to wait for it");
            Region ended = now.get().requireRegion();
            if (ended.role() == Region.Role.LEADING) return now.get();
            throw conflict("[" + name + "] was not promoted: "
                    + (ended.reason().isEmpty() ? "the other region leads" : ended.reason()));
        });
    }

    /** Nothing is changed unless the leader's bucket answers, so no promotion is left to surprise anybody when a link comes back. */
    private void beginByPlan(IndexMetadata index, ChangeTerms terms) {
        Region region = index.requireRegion();
        if (region.role() == Region.Role.PAUSED)
            throw conflict("[" + index.name() + "] is paused. Resume it first, or give force=true");
        if (region.role() == Region.Role.FENCED)
            throw conflict("[" + index.name() + "] is fenced. Have it follow the new leader first, or give force=true");
        Promotions.requireFenceable(index, leader.latestOf(region.peer().cluster()));
        long deadline = node.now() + CATCH_UP_MILLIS;
        if (positions.awaitAll(index, Position::keepsUp, () -> node.now() < deadline) == null)
            throw conflict("[" + index.name()
                    + "] is too far behind its leader, whose writes would stop until it has caught up");
        change(index, now -> now.with(now.requireRegion().as(Region.Role.FENCING, "")), terms);
    }

    private void beginByForce(IndexMetadata index, ChangeTerms terms) {
        if (index.requireRegion().filling())
            throw conflict(
                    "[" + index.name() + "] has only a part of its documents, since its rebuild has not switched");
        List<Position> shards =
                positions.awaitAll(index, _ -> true, () -> !terms.deadline().hasPassed());
        if (shards == null)
            throw new SluiceException(
                    503,
                    Deadline.TIMED_OUT,
                    "not every shard of [" + index.name() + "] has a primary, so it was not promoted");
        for (Position shard : shards) {
            if (shard.imported() != null && shard.imported().blank())
                throw conflict("shard " + shard.shard().number() + " of [" + index.name()
                        + "] has nothing from its leader yet");
        }
        change(index, now -> Promotions.forced(now, shards), terms);
    }

    private void change(IndexMetadata index, UnaryOperator<IndexMetadata> change, ChangeTerms terms) {
        fibers.await(catalogs.update(catalog -> Promotions.changed(catalog, index, change), terms));
    }

    /** The positions of those of the indices' shards that have a primary or an importer. */
    public CompletableFuture<List<Position>> positionsOf(List<IndexMetadata> indices) {
        return offFiber(() -> positions.of(indices));
    }

    /** Those of the importers on this node. For fibers only. */
    public List<Position> importingHere() {
        return positions.here(catalogs.current().indices().values().stream()
                .filter(IndexMetadata::isImported)
                .map(IndexMetadata::uuid)
                .toList());
    }

    /** Follows each of the leader's indices that matches the pattern, from now on. */
    public CompletableFuture<?> addPattern(String name, String pattern, ChangeTerms terms) {
        return offFiber(leader::latest)
                .thenCompose(_ -> changePatterns(patterns -> patterns.put(name, pattern), terms));
    }

    /** The indices that it has found go on following. */
    public CompletableFuture<?> removePattern(String name, ChangeTerms terms) {
        return changePatterns(
                patterns -> {
                    if (patterns.remove(name) == null)
                        throw new SluiceException(
                                404, "resource_not_found_exception", "no replication rule is named [" + name + "]");
                },
                terms);
    }

    private CompletableFuture<?> changePatterns(Consumer<SortedMap<String, String>> change, ChangeTerms terms) {
        return catalogs.update(
                catalog -> {
                    Following following = catalog.extensions().following();
                    SortedMap<String, String> patterns = new TreeMap<>(following.patterns());
                    change.accept(patterns);
                    return catalog.with(
                            catalog.extensions().with(new Following(patterns, following.taken(), following.sources())));
                },
                terms);
    }

    /** Completes once no name leads to an older place than it did in that version of the leader's catalog. */
    public CompletableFuture<?> cover(long leaderVersion) {
        if (mirror.coveredVersion() >= leaderVersion) return CompletableFuture.completedFuture(true);
        return offFiber(() -> {
            mirror.sync();
            return true;
        });
    }

    private static IndexMetadata require(Catalog catalog, String name) {
        IndexMetadata index = catalog.indices().get(name);
        if (index == null) throw SluiceException.indexNotFound(name);
        return index;
    }

    private static SluiceException notFollowing(String name) {
        return SluiceException.illegalArgument("No replication in progress for index:" + name);
    }

    static SluiceException conflict(String reason) {
        return new SluiceException(409, "replication_conflict_exception", reason);
    }

    private <T> CompletableFuture<T> offFiber(Supplier<T> body) {
        return fibers.supply(body).whenCompleteAsync((_, _) -> {}, fibers::offload);
    }
}
