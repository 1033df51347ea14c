package io.sluice.region;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Priority;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.Definition;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Region;
import io.sluice.error.SluiceException;
import io.sluice.format.Keys;
import io.sluice.id.Uuids;
import io.sluice.json.Json;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.SafetyTimes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps followed indices as the leader's catalog has them, and follows new ones that match a pattern. All that one version of that catalog
 * changes enters this one together, so an alias moves in one step. Any node may do this at any time. For fibers only.
 */
final class CatalogMirror {
    /** The leader publishes a rebuild's target just before its switch, and searches there are refused until that has arrived. */
    private static final long BEFORE_A_SWITCH_MILLIS = 1_500;

    private final NodeContext node;
    private final CatalogService catalogs;
    private final RegionHost host;
    private final Leader leader;
    private final Map<String, Set<Definition.Id>> copiedDefinitions = new HashMap<>();
    private volatile long coveredVersion = -1;

    CatalogMirror(NodeContext node, CatalogService catalogs, RegionHost host, Leader leader) {
        this.host = host;
        this.node = node;
        this.catalogs = catalogs;
        this.leader = leader;
    }

    static Stream<IndexMetadata> followers(Catalog catalog) {
        return catalog.indices().values().stream()
                .filter(index -> index.region() != null && index.region().follows());
    }

    /** This node's catalog has all that the leader's had at that version. Any thread may ask. */
    long coveredVersion() {
        return coveredVersion;
    }

    void sync() {
        Catalog theirs = leader.latest();
        Catalog own = catalogs.current();
        if (followers(own).findAny().isPresent() && followers(own).noneMatch(index -> isOf(index, theirs)))
            throw SluiceException.illegalArgument(
                    "the leader's bucket holds another cluster than the one that is followed");
        copiedDefinitions.keySet().removeIf(uuid -> own.byUuid(uuid) == null);
        if (followers(own).anyMatch(index -> hasSwitched(index, theirs)))
            node.fibers().sleep(BEFORE_A_SWITCH_MILLIS);
        List<IndexMetadata> added = theirs.indices().values().stream()
                .filter(index -> matchesPattern(own, index) && isNew(own, index))
                .map(index -> followerOf(theirs, index, index.name()))
                .toList();
        apply(
                theirs,
                catalog -> catalog.withAll(added.stream()
                        .filter(index -> isNew(
                                catalog,
                                Objects.requireNonNull(theirs.byUuid(
                                        index.requireRegion().peer().uuid()))))
                        .toList()),
                ChangeTerms.NONE);
        coveredVersion = Math.max(coveredVersion, theirs.version());
    }

    /** Makes a change, and brings all followers up to that catalog of the leader with it. */
    void apply(Catalog theirs, UnaryOperator<Catalog> first, ChangeTerms terms) {
        Catalog own = catalogs.current();
        // An index may need a set of synonyms.
        UnaryOperator<Catalog> global = new GlobalMirror(node, leader).changeTo(theirs, own);
        UnaryOperator<Catalog> change = catalog -> mirrored(first.apply(global.apply(catalog)), theirs);
        if (!node.fibers().call(() -> change.apply(own).equals(own)))
            node.fibers().await(catalogs.update(change, terms));
    }

    /** A new index that follows that one. Its aliases come with the change that adds it. */
    IndexMetadata followerOf(Catalog theirs, IndexMetadata index, String name) {
        Region region = Region.following(Region.Peer.of(theirs, index, leader.eraOf(index)));
        return index.copy(
                        name, Uuids.next(node.fibers().random()), node.fibers().wallMillis())
                .with(index.definition())
                .withAliases(Json.object())
                .with(region);
    }

    /** Why the leader's index cannot be followed, or null if it can. */
    static @Nullable String objectionTo(IndexMetadata index) {
        if (index.definition().damage() != null) return index.definition().damage();
        boolean leads = index.region() == null || index.region().role() == Region.Role.LEADING;
        return leads ? null : "[" + index.name() + "] does not lead in the other region";
    }

    private boolean matchesPattern(Catalog own, IndexMetadata theirs) {
        return own.extensions().following().patterns().values().stream()
                .anyMatch(pattern -> host.matches(pattern, theirs.name()));
    }

    private static boolean isNew(Catalog own, IndexMetadata theirs) {
        return !own.indices().containsKey(theirs.name())
                && own.byAlias(theirs.name()).isEmpty()
                && objectionTo(theirs) == null
                && Region.pairedWith(theirs.uuid(), own) == null;
    }

    private static boolean isOf(IndexMetadata follower, Catalog theirs) {
        return follower.requireRegion().peer().cluster().equals(theirs.clusterUuid());
    }

    private static boolean hasSwitched(IndexMetadata follower, Catalog theirs) {
        String uuid = follower.requireRegion().peer().uuid();
        return follower.requireRegion().filling() && theirs.byUuid(uuid) != null && theirs.rebuildInto(uuid) == null;
    }

    private static Catalog mirrored(Catalog own, Catalog theirs) {
        Predicate<IndexMetadata> isBehind = index ->
                index.region() != null && isOf(index, theirs) && index.region().leaderVersion() < theirs.version();
        Catalog next = changing(own, followers(own).filter(isBehind), index -> mirrored(index, own, theirs));
        return changing(
                next,
                next.indices().values().stream()
                        .filter(isBehind)
                        .filter(index -> index.requireRegion().standsStill()),
                index -> withoutMovedAliases(index, next, theirs));
    }

    private static Catalog changing(Catalog own, Stream<IndexMetadata> indices, UnaryOperator<IndexMetadata> change) {
        return own.withAll(indices.map(change)
                .filter(index -> !index.equals(own.byUuid(index.uuid())))
                .toList());
    }

    /** An alias that the leader has moved to another followed index would otherwise lead to both. */
    private static IndexMetadata withoutMovedAliases(IndexMetadata index, Catalog own, Catalog theirs) {
        IndexMetadata source = theirs.byUuid(index.requireRegion().peer().uuid());
        List<String> moved = index.aliases()
                .propertyStream()
                .map(Map.Entry::getKey)
                .filter(alias -> source == null || !source.aliases().has(alias))
                .filter(alias ->
                        followers(own).anyMatch(other -> other.aliases().has(alias)))
                .toList();
        return moved.isEmpty()
                ? index
                : index.withAliases(index.aliases().deepCopy().remove(moved));
    }

    /** One that is the same keeps its version, or two clusters that follow each other would never stop writing their catalogs. */
    private static IndexMetadata mirrored(IndexMetadata index, Catalog own, Catalog theirs) {
        Region region = index.requireRegion();
        IndexMetadata source = theirs.byUuid(region.peer().uuid());
        if (source == null)
            return paused(index, "[" + region.peer().name() + "] has been deleted in the leader's region");
        if (source.definition().damage() != null) return index;
        Region there = source.region();
        boolean isFencedByIt = there != null
                && there.role() == Region.Role.FENCED
                && there.peer().uuid().equals(index.uuid());
        if (there != null && there.role() == Region.Role.OPENING) return index;
        if (there != null && !there.leads() && !isFencedByIt)
            return paused(index, Objects.requireNonNull(objectionTo(source)));
        if (there != null && there.era() >= region.era())
            region = Region.following(Region.Peer.of(theirs, source, there.era()));
        ObjectNode aliases = source.aliases().deepCopy();
        aliases.remove(own.indices().keySet());
        boolean filling = theirs.rebuildInto(source.uuid()) != null;
        boolean redefined = source.mappingVersion() > index.mappingVersion();
        if (!redefined
                && aliases.equals(index.aliases())
                && filling == region.filling()
                && region.equals(index.region())) return index;
        return index.with(index.shards(), index.replicas(), source.refreshMillis())
                .with(redefined ? source.definition() : index.definition())
                .withAliases(aliases)
                .with(region.mirroring(theirs.version(), filling));
    }

    /** It keeps its documents, since the deletion may be the mistake that it is there for. */
    private static IndexMetadata paused(IndexMetadata index, String reason) {
        return index.with(index.requireRegion().as(Region.Role.PAUSED, reason));
    }

    /** Any thread may ask. */
    boolean hasVersion(String uuid, long mappingVersion) {
        IndexMetadata index = catalogs.current().byUuid(uuid);
        return index != null && index.mappingVersion() >= mappingVersion;
    }

    boolean knowsDefinition(String uuid, Definition.Id id) {
        IndexMetadata index = catalogs.current().byUuid(uuid);
        return index != null
                && (index.definition().id().equals(id)
                        || copiedDefinitions.getOrDefault(uuid, Set.of()).contains(id));
    }

    /** A log record may name one that the leader had only between two reads of its catalog. Cleanup keeps it once the catalog has a later one. */
    void copyDefinition(String uuid, Definition.Id id) {
        if (!hasVersion(uuid, id.version())) sync();
        IndexMetadata index = catalogs.current().byUuid(uuid);
        if (index == null || !hasVersion(uuid, id.version()) || knowsDefinition(uuid, id)) return;
        long deadline = node.now() + SafetyTimes.REQUEST_DEADLINE;
        BooleanSupplier inTime = () -> node.now() < deadline;
        BlobStore.Blob theirs = leader.bucket()
                .requests(Priority.URGENT, inTime)
                .get(Keys.definition(index.requireRegion().peer().uuid(), id.version(), id.tag()));
        if (theirs == null || !Definition.decode(theirs.bytes()).id().equals(id)) return;
        node.bucket()
                .requests(Priority.URGENT, inTime)
                .putWhole(Keys.definition(uuid, id.version(), id.tag()), BlobStore.Body.of(theirs.bytes()));
        copiedDefinitions.computeIfAbsent(uuid, _ -> new HashSet<>()).add(id);
    }
}
