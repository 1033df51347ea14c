package io.sluice.region;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Formats;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.Following;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.IndexOrigin;
import io.sluice.catalog.Region;
import io.sluice.json.Json;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

    /** The followers that its leader is being rebuilt into, or has been, and those that have got its aliases. */
    static List<IndexMetadata> targetsOf(IndexMetadata index, Catalog own) {
        return own.indices().values().stream()
                .filter(other -> other.isImported()
                        && other.definition().damage() == null
                        && (isMadeFrom(index, other)
                                || !aliasesTaken(index, other).isEmpty()))
                .toList();
    }

    private static boolean isMadeFrom(IndexMetadata index, IndexMetadata target) {
        return target.origin().sourceUuid().equals(index.requireRegion().peer().uuid());
    }

    /** A switch takes them all, which is as much as is known below feature level 4. */
    private static List<String> aliasesTaken(IndexMetadata index, IndexMetadata target) {
        boolean hasSwitched = isMadeFrom(index, target) && !target.origin().branched();
        return target.aliases()
                .propertyStream()
                .map(Map.Entry::getKey)
                .filter(alias ->
                        hasSwitched || index.requireRegion().formerAliases().contains(alias))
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
        requireWhole(now, own);
        Catalog next = Following.noteEarlierDeletions(own);
        ObjectNode regained = Json.object();
        long completeAt =
                shards.stream().mapToLong(Position::completeAtMillis).min().orElseThrow();
        for (IndexMetadata target : targetsOf(now, own)) {
            List<Position> lacking = lackingDocuments(target, ofTargets);
            List<String> taken = aliasesTaken(now, target);
            if (target.requireRegion().filling()) next = MirroredIndices.withoutUnfilled(next, target);
            else if (!lacking.isEmpty() && !(taken.isEmpty() && target.origin().branched())) {
                // The switch has crossed before the documents, so here it is undone. Writes went to the target only
                // after those.
                regained.setAll(target.aliases().deepCopy().retain(taken));
                next = next.with(MirroredIndices.paused(
                        target.withAliases(target.aliases().deepCopy().remove(taken)),
                        "[" + now.name() + "] was promoted before all of its documents had arrived in this index"));
                for (Position shard : lacking) completeAt = Math.min(completeAt, shard.completeAtMillis());
            }
        }
        IndexMetadata named = now.withAliases(now.aliases().deepCopy().setAll(regained));
        Region region = now.requireRegion();
        boolean hadFollowed = shards.stream().allMatch(shard -> shard.hasOriginIn(region.era()));
        Region opening = region.opening(Region.Promotion.byForce(
                completeAt,
                hadFollowed,
                namesOf(named, regained, next.with(named)),
                hadFollowed ? origins() : List.of()));
        long version = Math.max(now.mappingVersion() + 1, opening.era() << VERSION_BITS_OF_AN_ERA);
        return next.with(
                named.with(now.definition().with(version, now.origin())).with(opening));
    }

    private List<Region.Promotion.Origin> origins() {
        if (!Formats.atLevel(Formats.LINEAGE_LEVEL)) return List.of();
        return shards.stream()
                .map(shard -> Objects.requireNonNull(shard.imported()))
                .map(had -> new Region.Promotion.Origin(
                        had.origin().term(), had.origin().number(), had.originAuthor()))
                .toList();
    }

    private void requireWhole(IndexMetadata now, Catalog own) {
        requireSwitched(now);
        List<Position> lacking = lackingDocuments(now, shards);
        if (lacking.isEmpty()) return;
        List<String> earlier = own.indices().values().stream()
                .filter(other -> other.isImported() && targetsOf(other, own).contains(now))
                .map(IndexMetadata::name)
                .toList();
        throw Region.conflict((isBlank(lacking.getFirst())
                        ? "shard " + lacking.getFirst().shard().number() + " of [" + now.name()
                                + "] has nothing from its leader yet"
                        : "[" + now.name()
                                + "] has only a part of its documents, since the last copies of its rebuild have not arrived")
                + (earlier.isEmpty() ? "" : ". Promote the latest of " + earlier + ", whose place it has taken"));
    }

    private static boolean isBlank(Position shard) {
        return shard.imported() != null && shard.imported().blank();
    }

    private static List<Position> lackingDocuments(IndexMetadata target, List<Position> positions) {
        IndexOrigin.SwitchPoint point = target.origin().switchPoint();
        return positions.stream()
                .filter(shard -> shard.shard().indexUuid().equals(target.uuid()))
                .filter(shard -> isBlank(shard)
                        || (point != null
                                && shard.lastSeqNo()
                                        < point.lastCopyIn(shard.shard().number())))
                .toList();
    }

    /** An index whose leader is known to be deleted is promoted to save its documents, and does not displace what has its names there now. An alias that it regains is another matter. */
    private static List<String> namesOf(IndexMetadata index, ObjectNode regained, Catalog own) {
        Region region = index.requireRegion();
        if (!Formats.atLevel(Formats.LINEAGE_LEVEL)) return List.of();
        Stream<String> written = index.aliases()
                .propertyStream()
                .map(Map.Entry::getKey)
                .filter(alias -> index.equals(own.writeIndexOf(alias)));
        return (MirroredIndices.isOrphan(region)
                        ? written.filter(regained::has)
                        : Stream.concat(Stream.of(region.peer().name()), written))
                .toList();
    }
}
