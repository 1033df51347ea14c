package io.sluice.write;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.Definition;
import io.sluice.catalog.IndexMetadata;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * What an index that a rebuild made knows of the indices before it.
 *
 * <p>An id has a version of its own in each shard. Where a rebuild brings several shards into one, a single delete marker could keep only
 * one of those, and a document would hide it. So such a target <i>carries</i> each marker under a name that also says which shard it came
 * from, and a write meets the one that its routing key would have led to. They are logged, stored, copied and expired as any marker is.
 *
 * @param sourceUuid of the index that it was made from, or empty
 * @param merged how the keys were spread in each earlier index whose shards a rebuild brought together
 */
public record Lineage(String sourceUuid, List<Routing.Spread> merged) {
    /** Users neither see nor give it. */
    public static final String SETTING = "lineage";

    public static final Lineage NONE = new Lineage("", List.of());

    /** Unicode reserves U+FFFF for a program's own use, so no text that it is sent has one. */
    private static final String CARRIED = "\uFFFF\0";

    /** Before the source's uuid, which has no such character, in the target of a split or shrink. */
    private static final String BRANCH = "+";

    public static Lineage of(IndexMetadata index) {
        if (!index.settings().has(SETTING)) return NONE;
        List<String> words = List.of(index.settings().get(SETTING).asText().split(" ", -1));
        return new Lineage(
                words.getFirst().replace(BRANCH, ""),
                words.stream().skip(1).map(Routing.Spread::parse).toList());
    }

    /** The uuid of the index whose aliases this one takes at its switch, or empty if it has no switch. */
    private static String replacedBy(IndexMetadata index) {
        if (index.definition().damage() != null || index.settings().has(IndexMetadata.UNFINISHED)) return "";
        return index.settings().path(SETTING).asText().startsWith(BRANCH) ? "" : of(index).sourceUuid;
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
        return descend(source, target, "");
    }

    /** The same for a split or shrink, whose source keeps its aliases and goes on taking writes that the target does not get. */
    public static IndexMetadata branch(IndexMetadata source, IndexMetadata target) {
        return descend(source, target, BRANCH);
    }

    private static IndexMetadata descend(IndexMetadata source, IndexMetadata target, String mark) {
        Set<Routing.Spread> merged = new LinkedHashSet<>(of(source).merged);
        if (Routing.bringsShardsTogether(source, target)) merged.add(Routing.Spread.of(source));
        StringJoiner words = new StringJoiner(" ").add(mark + source.uuid());
        merged.forEach(spread -> words.add(spread.text()));
        ObjectNode settings = target.settings().deepCopy().put(SETTING, words.toString());
        return target.with(new Definition(target.mappingVersion(), settings, target.mappings()));
    }

    /** A target that was begun at feature level 1 names its source only from its switch on. It has carried no markers. */
    public static IndexMetadata adopt(IndexMetadata source, IndexMetadata target) {
        ObjectNode settings = target.settings().deepCopy().put(SETTING, source.uuid());
        return target.with(new Definition(target.mappingVersion() + 1, settings, target.mappings()));
    }

    /** Whether its documents may have come from the other index, by rebuilds, splits or shrinks, finished or not. */
    public static boolean mayStemFrom(IndexMetadata index, IndexMetadata other, Catalog catalog) {
        if (index.definition().damage() != null || other.definition().damage() != null) return false;
        if (!index.settings().has(SETTING)) return FirstSeqNo.follows(other, index);
        IndexMetadata source = catalog.byUuid(of(index).sourceUuid);
        return source != null && (source.uuid().equals(other.uuid()) || mayStemFrom(source, other, catalog));
    }

    /** The same for a single step. Only an index with no lineage is judged by its numbers, which are alike for all first rebuilds. */
    public static boolean mayBeMadeFrom(IndexMetadata index, IndexMetadata other) {
        return index.settings().has(SETTING)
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

    public static String carriedName(Routing.Spread spread, int shard, String id) {
        return CARRIED + spread.text() + " " + shard + " " + id;
    }

    public static boolean isCarriedName(String id) {
        return id.startsWith(CARRIED);
    }

    /**
     * The carried marker that decides a write, or null if what the shard has under its id does.
     *
     * @param current the document or marker with its id, if there is one
     */
    public @Nullable Document markerAgainst(
            Operation write, @Nullable Document current, IOFunction<String, @Nullable Document> markers)
            throws IOException {
        if (merged.isEmpty()) return null;
        Document live = current == null || current.deleted() ? null : current;
        long highest = current == null || live != null ? -1 : current.revision().version();
        Document found = null;
        for (Routing.Spread spread : merged) {
            if (live != null && sharedAShard(spread, write, live)) continue;
            Document marker = markers.apply(carriedName(spread, shardOf(write, spread), write.id()));
            if (marker == null || marker.revision().version() <= highest) continue;
            highest = marker.revision().version();
            found = new Document(write.id(), marker.revision(), null, null);
        }
        // A write that is not too old for the marker meets the other key's document, as in any shard.
        WriteCondition condition = write.condition();
        return live == null || (condition.isExternal() && !condition.allows(found)) ? found : null;
    }
}
