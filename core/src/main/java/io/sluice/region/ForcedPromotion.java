package io.sluice.region;

import java.util.Objects;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Formats;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.IndexOrigin;
import io.sluice.catalog.Region;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Decides whether an index may begin to lead without the other region, and what it then says that it has.
 *
 * @param shards the index's, each as it was at some time after the order came
 * @param ofTargets those of its {@link #targetsOf targets} that have answered
 */
record ForcedPromotion(IndexMetadata index, List<Position> shards, List<Position> ofTargets) {
    /** Above any version that an old leader can reach while it is cut off, so that it can follow again. */
    private static final int VERSION_BITS_OF_AN_ERA = 32;

    /** The followers of the indices into which its leader is being rebuilt, or has been. */
    static List<IndexMetadata> targetsOf(IndexMetadata index, Catalog own) {
        String source = index.requireRegion().peer().uuid();
        return own.indices().values().stream()
                .filter(other -> other.isImported()
                        && other.definition().damage() == null
                        && other.origin().sourceUuid().equals(source))
                .toList();
    }

    static void requireSwitched(IndexMetadata index) {
        if (index.requireRegion().filling())
            throw Region.conflict(
                    "[" + index.name() + "] has only a part of its documents, since its rebuild has not switched");
    }

    /** The catalog in which it begins to open, or a 409. */
    Catalog begin(Catalog own) {
        IndexMetadata now = Promotions.stillAs(index, own);
        if (now == null) return own;
        requireWhole(now);
        Catalog next = own;
        ObjectNode aliases = now.aliases().deepCopy();
        long completeAt =
                shards.stream().mapToLong(Position::completeAtMillis).min().orElseThrow();
        for (IndexMetadata target : targetsOf(now, own)) {
            List<Position> lacking = lackingCopies(target, ofTargets);
            if (target.requireRegion().filling()) next = MirroredIndices.withoutUnfilled(next, target);
            else if (!lacking.isEmpty() && !target.origin().branched()) {
                // The switch has crossed before the copies, so here it is undone. Writes went to the target only after
                // those.
                aliases.setAll(target.aliases());
                next = next.with(MirroredIndices.paused(
                        target.withAliases(target.aliases().objectNode()),
                        "[" + now.name() + "] was promoted before all of its copies had arrived in this index"));
                for (Position shard : lacking) completeAt = Math.min(completeAt, shard.completeAtMillis());
            }
        }
        IndexMetadata named = now.withAliases(aliases);
        Region region = now.requireRegion();
        boolean hadFollowed = shards.stream().allMatch(shard -> shard.hasOriginIn(region.era()));
        Region opening = region.opening(Region.Promotion.byForce(
                completeAt, hadFollowed, namesOf(named, next.with(named)), hadFollowed ? origins() : List.of()));
        long version = Math.max(now.mappingVersion() + 1, opening.era() << VERSION_BITS_OF_AN_ERA);
        return next.with(
                named.with(now.definition().with(version, now.origin())).with(opening));
    }

    private List<Region.Promotion.Origin> origins() {
        if (!Formats.atLevel(Formats.LINEAGE_LEVEL)) return List.of();
        return shards.stream()
                .map(shard -> Objects.requireNonNull(shard.imported()))
                .map(had -> new Region.Promotion.Origin(had.origin().term(), had.origin().number(), had.originAuthor()))
                .toList();
    }

    private void requireWhole(IndexMetadata now) {
        requireSwitched(now);
        for (Position shard : shards) {
            if (shard.imported() != null && shard.imported().blank())
                throw Region.conflict(
                        "shard " + shard.shard().number() + " of [" + now.name() + "] has nothing from its leader yet");
        }
        if (!lackingCopies(now, shards).isEmpty())
            throw Region.conflict("[" + now.name() + "] has only a part of its documents, since the last copies of its"
                    + " rebuild have not arrived. Promote the index that it was made from");
    }

    private static List<Position> lackingCopies(IndexMetadata target, List<Position> positions) {
        IndexOrigin.SwitchPoint point = target.origin().switchPoint();
        return positions.stream()
                .filter(shard -> shard.shard().indexUuid().equals(target.uuid())
                        && point != null
                        && shard.lastSeqNo() < point.lastCopyIn(shard.shard().number()))
                .toList();
    }

    /** An index whose leader is known to be deleted is promoted to save its documents, and does not displace what has its names there now. */
    private static List<String> namesOf(IndexMetadata index, Catalog own) {
        Region region = index.requireRegion();
        if (region.orphaned() || !Formats.atLevel(Formats.LINEAGE_LEVEL)) return List.of();
        Stream<String> written = index.aliases()
                .propertyStream()
                .map(Map.Entry::getKey)
                .filter(alias -> index.equals(own.writeIndexOf(alias)));
        return Stream.concat(Stream.of(region.peer().name()), written).toList();
    }
}
