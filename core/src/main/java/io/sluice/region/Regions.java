package io.sluice.region;

import static io.sluice.catalog.Region.conflict;

import io.sluice.blob.Bucket;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.Following;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.region.GlobalMirror.Occasion;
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
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's part in following another region: its importers, the operator's orders, and the controller's chores. Any thread may call it. */
public final class Regions {
    /** The leader's writes stop from the fence until this region has caught up. */
    private static final long CATCH_UP_MILLIS = 5_000;

    private final NodeContext node;
    private final Fibers fibers;
    private final CatalogService catalogs;
    private final Leader leader;
    private final CatalogMirror mirror;
    private final Importers importers;
    private final Positions positions;
    private final Changes changes;
    private final RegionChores chores;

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
        this.chores = new RegionChores(node, catalogs, leader, mirror, changes);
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

    /** Starts the fibers of its chores. */
    public void tend(BooleanSupplier isController, Snapshots snapshots) {
        if (leader.isGiven()) chores.tendLink(isController, importers, new FollowerPins(node, leader, positions));
        chores.tendPromotions(isController, new Promotions(node, catalogs, leader, mirror, positions, snapshots));
    }

    /** What keeps this node from following or fencing the other region, although that answers. For fibers only. */
    public List<String> problems() {
        return chores.problems();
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
        return carryOut((theirs, own) -> orderFor(order, theirs.catalog(), own), terms);
    }

    private CompletableFuture<Void> carryOut(
            BiFunction<CatalogObject, Catalog, CatalogMirror.Order> order, ChangeTerms terms) {
        return offFiber(() -> {
                    fibers.await(catalogs.refresh());
                    mirror.carryOut(order, terms);
                    return true;
                })
                .thenAccept(_ -> {});
    }

    private CatalogMirror.Order orderFor(Start order, Catalog theirs, Catalog own) {
        IndexMetadata source = theirs.indices().get(order.leaderIndex());
        if (source == null)
            throw theirs.byAlias(order.leaderIndex()).isEmpty()
                    ? new SluiceException(
                            404,
                            SluiceException.INDEX_NOT_FOUND,
                            "the leader has no index [" + order.leaderIndex() + "]")
                    : SluiceException.illegalArgument("[" + order.leaderIndex()
                            + "] is an alias at the leader. Name its index, and the alias follows too");
        String objection = MirroredIndices.objectionTo(source);
        if (objection != null) throw conflict(objection);
        IndexMetadata fresh = mirror.followerOf(theirs, source, order.name());
        Region.Promotion promotion =
                source.region() == null ? null : source.region().promotion();
        boolean drops = promotion != null && promotion.forced() && partnerOf(source, own) != null;
        return new CatalogMirror.Order(
                drops ? Occasion.FOLLOWING_BACK : Occasion.ofStart(Stream.of(source), own),
                catalog -> withFollower(catalog, order, source, fresh));
    }

    /** An old leader's heirs are fenced in the same successor's name, but cannot follow it. */
    private static @Nullable IndexMetadata partnerOf(IndexMetadata source, Catalog own) {
        Region there = source.region();
        return own.indices().values().stream()
                .filter(index -> index.region() != null
                        && index.region().peer().uuid().equals(source.uuid())
                        && (index.region().role() != Region.Role.FENCED
                                || there == null
                                || there.peer().uuid().equals(index.uuid())))
                .findFirst()
                .orElse(null);
    }

    private static Catalog withFollower(Catalog own, Start order, IndexMetadata source, IndexMetadata fresh) {
        UnaryOperator<IndexMetadata> sized =
                index -> order.replicas() == null ? index : index.withReplicas(order.replicas());
        IndexMetadata paired = partnerOf(source, own);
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
        // Its files may have the names of others that the new leader has.
        if (promotion.leaderWentBack())
            throw conflict("[" + paired.name() + "] has lost a state that [" + source.name()
                    + "] had from it. Save it with `sluice export` if you like, delete it, and send this again");
        if (promotion.forced() && !order.discards())
            throw conflict(
                    "[" + source.name() + "] was promoted by force, so [" + paired.name()
                            + "] may have writes that it lacks. Save them with `sluice export-left-behind`, and then send this again with force=true");
        return own.with(sized.apply(paired.with(fresh.requireRegion())));
    }

    public CompletableFuture<?> pause(String name, ChangeTerms terms) {
        return turn(name, Region.Role.PAUSED, Region.BY_OPERATOR, terms);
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
            if (!changes.await(
                    () -> !Promotions.isUnderWay(now.get()), terms.deadline().leftMillis()))
                throw new SluiceException(
                        503,
                        Deadline.TIMED_OUT,
                        "the promotion of [" + name + "] is still under way. Send this again to wait for it");
            Region ended = now.get().region();
            if (ended == null) throw notFollowing(name);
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
        // What fails here would fail behind the fence too.
        mirror.sync();
        long deadline = node.now() + CATCH_UP_MILLIS;
        if (positions.awaitAll(index, Position::keepsUp, () -> node.now() < deadline) == null)
            throw conflict("[" + index.name()
                    + "] is too far behind its leader, whose writes would stop until it has caught up");
        change(index, now -> now.with(now.requireRegion().as(Region.Role.FENCING, "")), terms);
    }

    private void beginByForce(IndexMetadata index, ChangeTerms terms) {
        ForcedPromotion.requireSwitched(index);
        List<Position> shards = awaitPositions(index, terms);
        List<Position> ofTargets = ForcedPromotion.targetsOf(index, catalogs.current()).stream()
                .filter(target -> !target.requireRegion().filling())
                .flatMap(target -> awaitPositions(target, terms).stream())
                .toList();
        fibers.await(catalogs.update(new ForcedPromotion(index, shards, ofTargets)::begin, terms));
    }

    private List<Position> awaitPositions(IndexMetadata index, ChangeTerms terms) {
        List<Position> shards =
                positions.awaitAll(index, _ -> true, () -> !terms.deadline().hasPassed());
        if (shards != null) return shards;
        throw new SluiceException(
                503,
                Deadline.TIMED_OUT,
                "not every shard of [" + index.name() + "] has a primary, so nothing was promoted");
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
        var order =
                new CatalogMirror.Order(Occasion.ROUTINE, changingPatterns(patterns -> patterns.put(name, pattern)));
        return carryOut((_, _) -> order, terms);
    }

    /** The indices that it has found go on following. */
    public CompletableFuture<?> removePattern(String name, ChangeTerms terms) {
        return catalogs.update(
                changingPatterns(patterns -> {
                    if (patterns.remove(name) == null)
                        throw new SluiceException(
                                404, "resource_not_found_exception", "no replication rule is named [" + name + "]");
                }),
                terms);
    }

    private static UnaryOperator<Catalog> changingPatterns(Consumer<SortedMap<String, String>> change) {
        return catalog -> {
            Following following = catalog.extensions().following();
            SortedMap<String, String> patterns = new TreeMap<>(following.patterns());
            change.accept(patterns);
            return catalog.with(catalog.extensions().with(following.withPatterns(patterns)));
        };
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

    private <T> CompletableFuture<T> offFiber(Supplier<T> body) {
        return fibers.supply(body).whenCompleteAsync((_, _) -> {}, fibers::offload);
    }
}
