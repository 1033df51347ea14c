package io.sluice.region;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Formats;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.CatalogRules;
import io.sluice.catalog.Following;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.OwedFence;
import io.sluice.catalog.Region;
import io.sluice.catalog.SnapshotEntry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one catalog of the leader makes of this cluster's indices. It must have been read after they last took anything from there. */
record MirroredIndices(CatalogObject leader) {
    private static final String DELETED = "] has been deleted in the leader's region";

    /** Below feature level 4 only its reason says so. */
    static boolean isOrphan(Region region) {
        return region.orphaned()
                || (region.role() == Region.Role.PAUSED && region.reason().contains(DELETED));
    }

    static Stream<IndexMetadata> followers(Catalog catalog) {
        return catalog.indices().values().stream()
                .filter(index -> index.region() != null && index.region().follows());
    }

    /** Why the leader's index cannot be followed, or null if it can. */
    static @Nullable String objectionTo(IndexMetadata index) {
        if (index.definition().damage() != null) return index.definition().damage();
        if (index.abandoned()) return "[" + index.name() + "] is unfinished, since its rebuild was given up";
        boolean leads = index.region() == null || index.region().role() == Region.Role.LEADING;
        return leads ? null : "[" + index.name() + "] does not lead in the other region";
    }

    /** It keeps its documents, since what has happened at the leader may be the mistake that it is there for. */
    static IndexMetadata paused(IndexMetadata index, String reason) {
        return index.with(index.requireRegion().as(Region.Role.PAUSED, reason));
    }

    /** Without a follower of a target that will not be filled. It has only copies, and the next try needs its name. */
    static Catalog withoutUnfilled(Catalog own, IndexMetadata index) {
        boolean isBeingSaved = own.holds().snapshots().stream()
                .anyMatch(entry -> entry.state() == SnapshotEntry.State.IN_PROGRESS
                        && entry.indices().contains(index.name()));
        return isBeingSaved ? own.with(paused(index, "its rebuild has been given up")) : own.without(index);
    }

    private Catalog theirs() {
        return leader.catalog();
    }

    /** Whether the leader lacks scripts, templates or attachments that this cluster has taken from it. */
    boolean hasLostItems(Catalog own) {
        Following.LeaderState from = own.extensions().following().takenFrom();
        return from != null && from.cluster().equals(theirs().clusterUuid()) && !leader.descendsFrom(from.mark());
    }

    /** Why the follower has something that the leader's catalog never led to, or null. */
    private @Nullable String forkOf(IndexMetadata follower, Catalog own) {
        if (!isOf(follower)) return "the leader's bucket holds another cluster than the one that was followed";
        return leader.descendsFrom(follower.requireRegion().leaderMark()) && !hasLostItems(own)
                ? null
                : Descent.wentBack("its catalog");
    }

    private boolean isOf(IndexMetadata index) {
        return index.region() != null && index.region().peer().cluster().equals(theirs().clusterUuid());
    }

    private @Nullable IndexMetadata sourceOf(IndexMetadata index) {
        return isOf(index) ? theirs().byUuid(index.requireRegion().peer().uuid()) : null;
    }

    /** Those of the leader's indices that a rule may begin to follow. Its indices are as {@link #apply} leaves them. */
    List<IndexMetadata> newTo(Catalog own, Predicate<String> matchesRule) {
        if (hasLostItems(own)) return List.of();
        List<IndexMetadata> toBeFenced = OwedFence.allOf(own).stream()
                .flatMap(owed -> toBeFenced(owed, own))
                .toList();
        return theirs().indices().values().stream()
                .filter(index -> matchesRule.test(index.name())
                        && !index.isScratch()
                        && hasRoomFor(own, index.name())
                        && objectionTo(index) == null
                        && Region.pairedWith(index.uuid(), own) == null
                        && !toBeFenced.contains(index))
                .toList();
    }

    /** With the targets of their rebuilds, which the fence cancels. */
    private Stream<IndexMetadata> toBeFenced(OwedFence owed, Catalog own) {
        return theirs().indicesNotIn(Settlement.fenced(owed, theirs(), own)).stream();
    }

    static boolean hasRoomFor(Catalog own, String name) {
        return !own.indices().containsKey(name) && own.byAlias(name).isEmpty();
    }

    boolean hasSwitched(IndexMetadata follower) {
        IndexMetadata source = sourceOf(follower);
        return follower.requireRegion().filling() && source != null && theirs().rebuildInto(source.uuid()) == null;
    }

    Catalog apply(Catalog before) {
        Catalog own = withoutCancelledTargets(before);
        Catalog next = changing(own, followers(own), index -> mirrored(index, own));
        Catalog all = changing(
                next,
                next.indices().values().stream()
                        .filter(index -> isOf(index) && index.requireRegion().standsStill()),
                index -> withoutMovedAliases(index, next));
        return Misfits.withOneWriteIndex(own, withFormerAliases(own, all));
    }

    /** The index that has an alias now may take long to load. If the leader is lost meanwhile, the one that had it must get it back. */
    private static Catalog withFormerAliases(Catalog before, Catalog after) {
        if (!Formats.atLevel(Formats.LINEAGE_LEVEL)) return after;
        return changing(after, after.indicesNotIn(before).stream().filter(IndexMetadata::isImported), index -> {
            IndexMetadata was = Objects.requireNonNullElse(before.byUuid(index.uuid()), index);
            List<String> former = Stream.concat(index.requireRegion().formerAliases().stream(), aliasesOf(was))
                    .distinct()
                    .filter(alias ->
                            !index.aliases().has(alias) && !after.byAlias(alias).isEmpty())
                    .toList();
            return index.with(index.requireRegion().withFormerAliases(former));
        });
    }

    Catalog withoutCancelledTargets(Catalog own) {
        Catalog next = own;
        for (IndexMetadata index : own.indices().values()) {
            if (index.isImported()
                    && index.requireRegion().filling()
                    && forkOf(index, own) == null
                    && sourceOf(index) == null) next = withoutUnfilled(next, index);
        }
        return next;
    }

    private static Catalog changing(Catalog own, Stream<IndexMetadata> indices, UnaryOperator<IndexMetadata> change) {
        return own.withAll(indices.map(change)
                .filter(index -> !index.equals(own.byUuid(index.uuid())))
                .toList());
    }

    /** An alias that the leader has moved to another followed index would otherwise lead to both. */
    private IndexMetadata withoutMovedAliases(IndexMetadata index, Catalog own) {
        IndexMetadata source = sourceOf(index);
        // An old leader's heirs are fenced in the name of the index that has taken over from the old leader.
        boolean isHeir = source != null
                && index.requireRegion().role() == Region.Role.FENCED
                && source.region() != null
                && !source.region().peer().uuid().equals(index.uuid());
        List<String> moved = aliasesOf(index)
                .filter(alias -> source == null || isHeir || !source.aliases().has(alias))
                .filter(alias -> own.byAlias(alias).stream()
                        .anyMatch(other ->
                                other.region() != null && other.region().follows()))
                .toList();
        return moved.isEmpty()
                ? index
                : index.withAliases(index.aliases().deepCopy().remove(moved));
    }

    private static Stream<String> aliasesOf(IndexMetadata index) {
        return index.aliases().propertyStream().map(Map.Entry::getKey);
    }

    /** One that is the same keeps its version, or two clusters that follow each other would never stop writing their catalogs. */
    private IndexMetadata mirrored(IndexMetadata index, Catalog own) {
        Region region = index.requireRegion();
        String fork = forkOf(index, own);
        if (fork != null) return paused(index, fork);
        IndexMetadata source = sourceOf(index);
        if (source == null)
            return index.with(region.asOrphan("[" + region.peer().name() + DELETED
                    + (theirs().indices().containsKey(region.peer().name())
                            ? ", and another index has its name. Delete this one to follow that"
                            : "")));
        if (source.definition().damage() != null || source.abandoned()) return index;
        Region there = source.region();
        boolean isFencedByIt = there != null
                && there.role() == Region.Role.FENCED
                && there.peer().uuid().equals(index.uuid());
        if (there != null && there.role() == Region.Role.OPENING) return index;
        if (there != null && !there.leads() && !isFencedByIt)
            return paused(index, Objects.requireNonNull(objectionTo(source)));
        if (there != null && there.era() >= region.era())
            region = Region.following(Region.Peer.of(theirs(), source, there.era()));
        ObjectNode aliases = aliasesFor(source, index, own);
        boolean filling = theirs().rebuildInto(source.uuid()) != null;
        boolean redefined = source.mappingVersion() > index.mappingVersion();
        if (!redefined
                && aliases.equals(index.aliases())
                && filling == region.filling()
                && region.leaderVersion() > 0
                && region.equals(index.region())) return index;
        return index.with(index.shards(), index.replicas(), source.refreshMillis())
                .with(redefined ? source.definition() : index.definition())
                .withAliases(aliases)
                .with(region.mirroring(leader.mark(), filling));
    }

    /** The leader's, but for names that stand for something else here. */
    private ObjectNode aliasesFor(IndexMetadata source, IndexMetadata follower, Catalog own) {
        ObjectNode aliases = source.aliases().deepCopy();
        for (String alias : aliasesOf(source).toList()) {
            List<IndexMetadata> leading =
                    own.byAlias(alias).stream().filter(MirroredIndices::leads).toList();
            if (own.indices().containsKey(alias) || !mayJoin(alias, leading, own)) aliases.remove(alias);
            else if (!leading.isEmpty()
                    && onlyDisclaimsWrites(
                            aliases.get(alias), follower.aliases().get(alias)))
                aliases.withObjectProperty(alias).remove(CatalogRules.WRITE_INDEX);
            else if (writesElsewhere(alias, source, own))
                aliases.withObjectProperty(alias).put(CatalogRules.WRITE_INDEX, false);
        }
        return aliases;
    }

    /** The other region adds that by itself, as below. Beside this region's own indices it says nothing, and would refuse writes once those are gone. */
    private static boolean onlyDisclaimsWrites(JsonNode theirs, @Nullable JsonNode own) {
        return own instanceof ObjectNode plain
                && !plain.has(CatalogRules.WRITE_INDEX)
                && plain.deepCopy().put(CatalogRules.WRITE_INDEX, false).equals(theirs);
    }

    /** Alone behind the alias here, the follower would pass for its write index, and a promotion would fence the true one. */
    private boolean writesElsewhere(String alias, IndexMetadata source, Catalog own) {
        IndexMetadata written = theirs().writeIndexOf(alias);
        // With no write index there, any other member that is missing here would leave it alone.
        return (written == null ? theirs().byAlias(alias).stream() : Stream.of(written))
                .anyMatch(other -> !other.uuid().equals(source.uuid()) && Region.pairedWith(other.uuid(), own) == null);
    }

    private static boolean leads(IndexMetadata index) {
        return index.region() == null || index.region().leads();
    }

    /** It must span both regions' indices already, here or at the leader. Otherwise the two have each given it another meaning. */
    private boolean mayJoin(String alias, List<IndexMetadata> leading, Catalog own) {
        return own.byAlias(alias).stream().anyMatch(IndexMetadata::isImported)
                || leading.stream().allMatch(index -> {
                    IndexMetadata peer = sourceOf(index);
                    return peer != null && peer.aliases().has(alias);
                });
    }
}
