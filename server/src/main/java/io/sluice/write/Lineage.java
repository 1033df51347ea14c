package io.sluice.write;

import io.sluice.binary.Formats;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.IndexOrigin;
import io.sluice.catalog.IndexOrigin.KeySpread;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * What an index that a rebuild made knows of the indices before it.
 *
 * <p>An id has a version of its own in each shard. Where a rebuild brings several shards into one, a single delete marker could keep only
 * one of those, and a document would hide it. So such a target <i>carries</i> each marker in a {@link MarkerScope} that says which shard it came
 * from, and a write meets the one that its routing key would have led to. They are logged, stored, copied and expired as any marker is.
 *
 * @param sourceUuid of the index that it was made from, or empty
 * @param merged how the keys were spread in each earlier index whose shards a rebuild brought together
 */
public record Lineage(String sourceUuid, List<Routing.Spread> merged) {

    public static final Lineage NONE = new Lineage("", List.of());

    public static Lineage of(IndexMetadata index) {
        IndexOrigin origin = index.origin();
        if (!origin.hasSource()) return NONE;
        return new Lineage(
                origin.sourceUuid(),
                origin.merged().stream()
                        .map(spread -> new Routing.Spread(spread.shards(), spread.slots()))
                        .toList());
    }

    /** The uuid of the index whose aliases this one takes at its switch, or empty if it has no switch. */
    private static String replacedBy(IndexMetadata index) {
        if (index.definition().damage() != null || index.abandoned()) return "";
        IndexOrigin origin = index.origin();
        return origin.branched() || origin.unfinished() != IndexOrigin.Unfinished.NO ? "" : origin.sourceUuid();
    }

    /** The uuids of the indices that it has replaced by switch after switch, the latest first, up to one that has been deleted. */
    public static List<String> forebears(IndexMetadata index, Catalog catalog) {
        List<String> uuids = new ArrayList<>();
        for (IndexMetadata heir = index;
                heir != null && !replacedBy(heir).isEmpty() && catalog.rebuildInto(heir.uuid()) == null;
                heir = catalog.byUuid(uuids.getLast())) uuids.add(replacedBy(heir));
        return uuids;
    }

    /** Those from the latest back to the given one, or none if that is not among them. */
    public static List<String> forebearsBackTo(String uuid, IndexMetadata index, Catalog catalog) {
        List<String> all = forebears(index, catalog);
        return all.subList(0, all.indexOf(uuid) + 1);
    }

    /** A new index, as the target of a rebuild of another. */
    public static IndexMetadata descend(IndexMetadata source, IndexMetadata target) {
        return descend(source, target, false);
    }

    /** The same for a split or shrink, whose source keeps its aliases and goes on taking writes that the target does not get. */
    public static IndexMetadata branch(IndexMetadata source, IndexMetadata target) {
        return descend(source, target, true);
    }

    private static IndexMetadata descend(IndexMetadata source, IndexMetadata target, boolean branched) {
        Set<KeySpread> merged = new LinkedHashSet<>(source.origin().merged());
        Routing.Spread spread = Routing.Spread.of(source);
        if (Routing.bringsShardsTogether(source, target)) merged.add(new KeySpread(spread.shards(), spread.slots()));
        IndexOrigin origin = target.origin().withSource(source.uuid(), branched, List.copyOf(merged));
        boolean namesLine = !branched && Formats.atLevel(Formats.LINEAGE_LEVEL);
        return target.with(namesLine ? origin.withLineStart(lineStartOf(source)) : origin);
    }

    /** Or empty if it is not known. */
    private static String lineStartOf(IndexMetadata index) {
        IndexOrigin origin = index.origin();
        return origin.hasSource() && !origin.branched() ? origin.lineStart() : index.uuid();
    }

    /** Whether the other cannot be among its {@link #forebears}, whichever of those have been deleted. */
    public static boolean isOfAnotherLine(IndexMetadata index, IndexMetadata other) {
        String start = lineStartOf(index);
        return !start.isEmpty() && other.definition().damage() == null && !start.equals(lineStartOf(other));
    }

    /** A target that was begun at feature level 1 names its source only from its switch on. It has carried no markers. */
    public static IndexMetadata adopt(IndexMetadata source, IndexMetadata target) {
        return target.revised(target.origin().withSource(source.uuid(), false, List.of()));
    }

    /** Whether its documents may have come from the other index, by rebuilds, splits or shrinks, finished or not. */
    public static boolean mayStemFrom(IndexMetadata index, IndexMetadata other, Catalog catalog) {
        if (index.definition().damage() != null || other.definition().damage() != null) return false;
        if (!index.origin().hasSource()) return FirstSeqNo.follows(other, index);
        IndexMetadata source = catalog.byUuid(of(index).sourceUuid);
        return source != null && (source.uuid().equals(other.uuid()) || mayStemFrom(source, other, catalog));
    }

    /** The same for a single step. Only an index with no lineage is judged by its numbers, which are alike for all first rebuilds. */
    public static boolean mayBeMadeFrom(IndexMetadata index, IndexMetadata other) {
        return index.origin().hasSource()
                ? of(index).sourceUuid.equals(other.uuid())
                : FirstSeqNo.follows(other, index);
    }

    public boolean carriesMarkersOf(IndexMetadata source) {
        return merged.contains(Routing.Spread.of(source));
    }

    /** Whether an earlier index had that document in another shard than the one that the write's key led to. */
    public boolean keptApart(Operation write, Document document) {
        return !document.deleted() && merged.stream().anyMatch(spread -> !sharedAShard(spread, write, document));
    }

    private static boolean sharedAShard(Routing.Spread spread, Operation write, Document document) {
        return shardOf(write, spread) == spread.shardOf(Objects.requireNonNullElse(document.routing(), document.id()));
    }

    private static int shardOf(Operation write, Routing.Spread spread) {
        return spread.shardOf(Objects.requireNonNullElse(write.routing(), write.id()));
    }

    /**
     * The carried marker of that kind that decides a write, or null if what the shard has under its id does.
     *
     * @param current the document or marker with its id, if there is one
     */
    public @Nullable Document markerAgainst(
            Operation write,
            MarkerScope kind,
            @Nullable Document current,
            IOFunction<MarkerKey, @Nullable Document> markers)
            throws IOException {
        if (merged.isEmpty()) return null;
        Document live = current == null || current.deleted() ? null : current;
        long highest = current == null || live != null ? -1 : current.revision().version();
        Document found = null;
        for (Routing.Spread spread : merged) {
            if (live != null && sharedAShard(spread, write, live)) continue;
            Document marker =
                    markers.apply(new MarkerKey(kind.carriedFrom(spread, shardOf(write, spread)), write.id()));
            if (marker == null || marker.revision().version() <= highest) continue;
            highest = marker.revision().version();
            found = new Document(write.id(), marker.revision(), null, null);
        }
        // A write that is not too old for the marker meets the other key's document, as in any shard.
        WriteCondition condition = write.condition();
        return live == null || (condition.isExternal() && !condition.allows(found)) ? found : null;
    }
}
