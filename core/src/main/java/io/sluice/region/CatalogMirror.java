package io.sluice.region;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.CopyRoom;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.error.SluiceException;
import io.sluice.id.Uuids;
import io.sluice.json.Json;
import io.sluice.memory.MemoryClaim;
import io.sluice.region.GlobalMirror.Occasion;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.Moment;
import io.sluice.runtime.SafetyTimes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the leader's catalog into this one, and knows how long ago that was last complete. All that one version changes enters together, so an
 * alias moves in one step. Any node may do this at any time, and does it once at a time. For fibers only.
 */
final class CatalogMirror {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogMirror.class);

    /** The leader publishes a rebuild's target just before its switch, and searches there are refused until that has arrived. */
    private static final long BEFORE_A_SWITCH_MILLIS = 1_500;

    /** For so long other nodes leave a change to the controller. They then have 6 s for it, before their shards would refuse searches. */
    private static final long LEFT_TO_THE_CONTROLLER_MILLIS = 4_000;

    /** Before something that could not be taken over is tried again, if the rest could do without it. */
    private static final long SET_ASIDE_MILLIS = 30_000;

    private static final int MOST_TRIES = 8;
    private static final String OVERTAKEN = "mirror_overtaken_exception";

    /** An operator's change, which enters together with the leader's. */
    record Order(Occasion occasion, UnaryOperator<Catalog> change) {
        static final Order NONE = new Order(Occasion.ROUTINE, UnaryOperator.identity());
    }

    private record SetAside(long untilMillis, String why) {}

    private final Fibers fibers;
    private final Bucket bucket;
    private final CatalogService catalogs;
    private final RegionHost host;
    private final Leader leader;
    private final CopyRoom room;
    private final Turns<Boolean> turns;

    /** By an attachment's key, or the uuid of an index that a rule matches. */
    private final Map<String, SetAside> setAside = new HashMap<>();

    /** The two catalogs that were last found to agree. */
    private List<Object> agreed = List.of();

    private @Nullable Moment currentAsOf;

    /** This cluster's catalog of that time. It says which indices were following. */
    private @Nullable Catalog currentIn;

    private @Nullable String trouble;
    private volatile long coveredVersion = -1;

    CatalogMirror(NodeContext node, CatalogService catalogs, RegionHost host, Leader leader) {
        this.host = host;
        this.room = new CopyRoom(node.fibers(), node.memory());
        this.fibers = node.fibers();
        this.bucket = node.bucket();
        this.catalogs = catalogs;
        this.leader = leader;
        this.turns = new Turns<>(fibers, () -> noting(() -> take((_, _) -> Order.NONE, ChangeTerms.NONE)));
    }

    /** This node's catalog has all that the leader's had at that version. Any thread may ask. */
    long coveredVersion() {
        return coveredVersion;
    }

    /** When this node's catalog last had all that the leader's had for that follower, or null. Its shards are no fresher than that. */
    @Nullable
    Moment currentAsOf(String uuid) {
        IndexMetadata then = currentIn == null ? null : currentIn.byUuid(uuid);
        return then != null && then.region() != null && then.region().follows() ? currentAsOf : null;
    }

    /** Why the last try failed, or null. */
    @Nullable
    String trouble() {
        return trouble;
    }

    /** What it does without for now. */
    List<String> omissions() {
        return setAside.values().stream().map(SetAside::why).sorted().toList();
    }

    /** Returns once this catalog has what the leader's had at some instant after this call. */
    void sync() {
        fibers.await(turns.share());
    }

    /** For a node that only needs to know that it is current. */
    void watch() {
        if (!noting(this::look) && (currentAsOf == null || currentAsOf.ageMillis() > LEFT_TO_THE_CONTROLLER_MILLIS))
            sync();
    }

    /** For a node that has no need of it. */
    void rest() {
        setAside.clear();
        agreed = List.of();
        trouble = null;
    }

    private boolean look() {
        Moment askedAt = Moment.now(fibers);
        CatalogObject theirs = leader.latest();
        Catalog own = catalogs.current();
        if (!agrees(own, theirs)) return false;
        onCurrent(own, theirs, askedAt);
        return true;
    }

    /** @param order is given the leader's catalog and this one, and may be asked more than once */
    void carryOut(BiFunction<CatalogObject, Catalog, Order> order, ChangeTerms terms) {
        fibers.await(turns.take(() -> take(order, terms)));
    }

    private boolean noting(Supplier<Boolean> attempt) {
        try {
            return attempt.get();
        } catch (RuntimeException e) {
            trouble = "the leader's catalog cannot be taken over: " + e.getMessage();
            throw e;
        }
    }

    private void onCurrent(Catalog own, CatalogObject theirs, Moment askedAt) {
        if (currentAsOf != null && askedAt.millis() < currentAsOf.millis()) return;
        currentAsOf = askedAt;
        currentIn = own;
        coveredVersion = theirs.catalog().version();
        trouble = null;
    }

    private boolean agrees(Catalog own, CatalogObject theirs) {
        List<Object> pair = List.of(own.version(), theirs.catalog().clusterUuid(), theirs.mark());
        if (setAside.values().removeIf(each -> each.untilMillis() <= fibers.millis())) agreed = List.of();
        if (pair.equals(agreed)) return true;
        MirroredIndices indices = new MirroredIndices(theirs);
        Set<String> aside = Set.copyOf(setAside.keySet());
        boolean agrees = fibers.call(() -> indices.apply(own).equals(own)
                && newIndices(indices, own, aside).isEmpty()
                && (indices.hasLostItems(own)
                        || itemsFor(theirs, own, Occasion.ROUTINE, aside).changesNothing()));
        if (agrees) agreed = pair;
        return agrees;
    }

    private List<IndexMetadata> newIndices(MirroredIndices indices, Catalog own, Set<String> aside) {
        var patterns = own.extensions().following().patterns().values();
        return patterns.isEmpty()
                ? List.of()
                : indices
                        .newTo(own, name -> patterns.stream().anyMatch(pattern -> host.matches(pattern, name)))
                        .stream()
                        .filter(index -> !aside.contains(index.uuid()))
                        .toList();
    }

    private static GlobalMirror itemsFor(CatalogObject theirs, Catalog own, Occasion occasion, Set<String> aside) {
        return new GlobalMirror(theirs, own, occasion, each -> aside.contains(each.key()));
    }

    private boolean take(BiFunction<CatalogObject, Catalog, Order> orders, ChangeTerms terms) {
        for (int tries = 1; ; tries++) {
            // A leader's catalog that is older than what this one had before the read has gone back.
            Catalog own = catalogs.current();
            Moment askedAt = Moment.now(fibers);
            CatalogObject theirs = leader.latest();
            Order order = orders.apply(theirs, own);
            try {
                if (!order.equals(Order.NONE) || !agrees(own, theirs)) store(own, theirs, order, terms);
                onCurrent(own, theirs, askedAt);
                return true;
            } catch (SluiceException e) {
                if (!e.type().equals(OVERTAKEN) || tries == MOST_TRIES) throw e;
            }
        }
    }

    private void store(Catalog own, CatalogObject theirs, Order order, ChangeTerms terms) {
        try (MemoryClaim copies = room.open()) {
            store(own, theirs, order, terms.mirroring(), copies);
        }
        Catalog stored = catalogs.current();
        fibers.perform(() -> {
            Set<String> known = Set.copyOf(ReplacedItems.listedIn(own));
            for (String key : ReplacedItems.listedIn(stored)) {
                if (!known.contains(key))
                    LOG.warn("both regions have changed an item, and [{}] has the version that lost", key);
            }
        });
    }

    /** @param copies pays for the leader's attachments, which are held until the change is stored */
    private void store(Catalog own, CatalogObject theirs, Order order, ChangeTerms terms, MemoryClaim copies) {
        MirroredIndices indices = new MirroredIndices(theirs);
        if (MirroredIndices.followers(own).anyMatch(indices::hasSwitched)) {
            fibers.sleep(BEFORE_A_SWITCH_MILLIS);
            requireAsPlanned(own, catalogs.current());
        }
        boolean isOrdered = !order.equals(Order.NONE);
        // Followers that have what the leader has lost are paused first, since the order makes this cluster forget
        // that.
        UnaryOperator<Catalog> prepare = catalog -> isOrdered && indices.hasLostItems(catalog)
                ? GlobalMirror.disowningLeader(indices.apply(catalog))
                : catalog;
        Catalog base = fibers.call(() -> prepare.apply(own));
        Set<String> aside = Set.copyOf(setAside.keySet());
        List<IndexMetadata> sources =
                isOrdered ? List.of() : fibers.call(() -> newIndices(indices, indices.apply(base), aside));
        List<IndexMetadata> added = sources.stream()
                .map(index -> followerOf(theirs.catalog(), index, index.name()))
                .toList();
        Occasion occasion = added.isEmpty() ? order.occasion() : Occasion.ofStart(sources.stream(), own);
        UnaryOperator<Catalog> items =
                indices.hasLostItems(base) ? UnaryOperator.identity() : readItems(base, indices, occasion, copies);
        BiFunction<Catalog, List<IndexMetadata>, Catalog> mirror = (catalog, adding) -> {
            Catalog ordered = order.change().apply(items.apply(prepare.apply(catalog)));
            Catalog cleared = indices.withoutCancelledTargets(ordered);
            return indices.apply(cleared.withAll(adding.stream()
                    .filter(index -> MirroredIndices.hasRoomFor(cleared, index.name()))
                    .toList()));
        };
        BiFunction<Catalog, List<IndexMetadata>, Catalog> change = (catalog, adding) -> {
            requireAsPlanned(own, catalog);
            // An order is refused, and a new index waits, before any follower is paused.
            return isOrdered || !adding.isEmpty()
                    ? mirror.apply(catalog, adding)
                    : Misfits.mirroredWithout(catalog, some -> mirror.apply(some, adding), catalogs.rules());
        };
        try {
            fibers.await(catalogs.update(catalog -> change.apply(catalog, added), terms));
        } catch (SluiceException e) {
            if (added.isEmpty() || e.status() >= 500 || e.type().equals(OVERTAKEN)) throw e;
            // An index that does not fit must not hold up those that follow already, nor others that are new.
            fibers.await(catalogs.update(catalog -> change.apply(catalog, List.of()), terms));
            added.forEach(index -> addAlone(index, indices));
        }
    }

    private void addAlone(IndexMetadata index, MirroredIndices indices) {
        Catalog own = catalogs.current();
        try {
            fibers.await(catalogs.update(
                    catalog -> {
                        requireAsPlanned(own, catalog);
                        return MirroredIndices.hasRoomFor(catalog, index.name())
                                ? indices.apply(catalog.with(index))
                                : catalog;
                    },
                    ChangeTerms.NONE.mirroring()));
        } catch (SluiceException e) {
            if (e.status() >= 500) throw e;
            putAside(index.requireRegion().peer().uuid(), "[" + index.name() + "] cannot be followed: " + e.reason());
        }
    }

    private void putAside(String key, String why) {
        LOG.warn("{}", why);
        setAside.put(key, new SetAside(fibers.millis() + SET_ASIDE_MILLIS, why));
    }

    /** Another node may have taken over a later catalog meanwhile, which this one's must not undo. */
    private static void requireAsPlanned(Catalog planned, Catalog now) {
        boolean same = planned.extensions().following().equals(now.extensions().following())
                && now.indicesNotIn(planned).stream().allMatch(index -> {
                    IndexMetadata was = planned.byUuid(index.uuid());
                    return Objects.equals(index.region(), was == null ? null : was.region());
                });
        if (!same) throw new SluiceException(503, OVERTAKEN, "other nodes keep changing what this cluster follows");
    }

    private UnaryOperator<Catalog> readItems(
            Catalog own, MirroredIndices indices, Occasion occasion, MemoryClaim copies) {
        CatalogObject theirs = indices.leader();
        Supplier<GlobalMirror> plan = () -> {
            Set<String> aside = Set.copyOf(setAside.keySet());
            return fibers.call(() -> itemsFor(theirs, own, occasion, aside));
        };
        GlobalMirror wanted = plan.get();
        // Each is copied once more as it arrives, and so is one of this cluster's that it is compared with.
        LongSummaryStatistics sizes =
                wanted.needed().stream().mapToLong(Attachment::bytes).summaryStatistics();
        room.await(copies, sizes.getSum() + 2 * Math.max(0, sizes.getMax()), SafetyTimes.REQUEST_DEADLINE);
        List<Attachment> whole = new ArrayList<>();
        for (Attachment each : wanted.needed()) {
            try {
                whole.add(each.readWhole(leader.requests()));
            } catch (CorruptDataException e) {
                String why = "the leader's [" + each.name() + "] cannot be read: " + e.getMessage();
                if (!GlobalMirror.isDispensable(each, theirs.catalog(), own)) throw Region.conflict(why);
                putAside(each.key(), why);
            }
        }
        GlobalMirror items = whole.size() == wanted.needed().size() ? wanted : plan.get();
        List<Attachment> twins = fibers.call(() -> items.possibleTwins(own)).stream()
                .filter(each -> hasTwinAmong(whole, each))
                .toList();
        return catalog -> items.apply(
                catalog,
                whole,
                twins,
                () -> indices.apply(catalog).indices().values().iterator());
    }

    /** Many send each change to both regions, which is no conflict. One that cannot be read is not worth keeping either. */
    private boolean hasTwinAmong(List<Attachment> leaders, Attachment own) {
        long deadline = fibers.millis() + SafetyTimes.REQUEST_DEADLINE;
        try {
            byte[] object = own.readWhole(bucket.requests(Priority.URGENT, () -> fibers.millis() < deadline))
                    .object();
            return leaders.stream()
                    .anyMatch(each -> each.is(own.kind(), own.name()) && Arrays.equals(each.object(), object));
        } catch (CorruptDataException _) {
            return true;
        }
    }

    /** A new index that follows that one. Its aliases come with the change that adds it. */
    IndexMetadata followerOf(Catalog theirs, IndexMetadata index, String name) {
        Region region = Region.following(Region.Peer.of(theirs, index, leader.eraOf(index)));
        return index.copy(name, Uuids.next(fibers.random()), fibers.wallMillis())
                .with(index.definition())
                .withAliases(Json.object())
                .with(region);
    }
}
