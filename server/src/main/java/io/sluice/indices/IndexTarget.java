package io.sluice.indices;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.memory.ClaimedOutput;
import io.sluice.memory.MemoryClaim;
import io.sluice.search.message.IndexRef;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An index as a request reached it.
 *
 * @param aliases the name of each alias that led here; none if the index was named itself
 */
public record IndexTarget(IndexMetadata index, List<String> aliases) {
    /** Its place in the list, and in a filter's. */
    private static final int BYTES_FOR_AN_ALIAS = 16;

    /** The routing for one document: the alias's if it has one, else the request's. */
    public @Nullable String documentRouting(@Nullable String requested) {
        String fixed = aliases.isEmpty()
                ? null
                : options(aliases.getFirst()).path("index_routing").textValue();
        if (fixed == null) return requested;
        if (requested != null && !requested.equals(fixed)) {
            throw SluiceException.illegalArgument("the alias has index routing associated with it [" + fixed
                    + "], and was provided with routing value [" + requested + "], rejecting operation");
        }
        return fixed;
    }

    /** The routing values for a search, given the request's. None means every shard. */
    public List<String> searchRouting(List<String> requested) {
        if (aliases.isEmpty()) return requested;
        Set<String> allowed = new TreeSet<>();
        for (String alias : aliases) {
            String values = options(alias).path("search_routing").textValue();
            if (values == null) return requested;
            allowed.addAll(List.of(values.split(",", -1)));
        }
        if (requested.isEmpty()) return List.copyOf(allowed);
        List<String> both = requested.stream().filter(allowed::contains).toList();
        if (both.isEmpty()) {
            throw SluiceException.illegalArgument(
                    "routing " + requested + " is outside the alias's search routing " + allowed);
        }
        return both;
    }

    /** A query that every hit and every aggregated document must also match, or null. */
    public @Nullable JsonNode filter() {
        if (aliases.isEmpty()
                || !aliases.stream().allMatch(alias -> options(alias).has("filter"))) return null;
        ObjectNode query = Json.object();
        ArrayNode any = query.putObject("bool").putArray("should");
        aliases.forEach(alias -> any.add(options(alias).get("filter")));
        return query;
    }

    /** For a search. The filter's text is claimed as it is written, since a wildcard may join those of all aliases. */
    public IndexRef searched(boolean amongOthers, MemoryClaim memory) {
        String filter = filterText(memory, UnaryOperator.identity());
        IndexRef ref = ref(filter, amongOthers);
        if (filter != null) memory.addOnce(ref, ref.memoryBytes());
        return ref;
    }

    /** The {@link #filter} as JSON, with each alias's part as {@code spelling} gives it. The caller claims the text if it keeps it. */
    public @Nullable String filterText(MemoryClaim memory, UnaryOperator<JsonNode> spelling) {
        if (aliases.size() > 1) memory.addOnce(aliases, (long) BYTES_FOR_AN_ALIAS * aliases.size());
        JsonNode filter = filter();
        if (filter == null) return null;
        ClaimedOutput out = new ClaimedOutput(memory, 256);
        try (JsonGenerator json = Json.MAPPER.createGenerator(out)) {
            json.writeStartObject();
            json.writeObjectFieldStart("bool");
            json.writeArrayFieldStart("should");
            for (JsonNode part : filter.path("bool").path("should")) json.writeTree(spelling.apply(part));
            json.writeEndArray();
            json.writeEndObject();
            json.writeEndObject();
        } catch (IOException e) {
            throw e.getCause() instanceof SluiceException refusal ? refusal : new UncheckedIOException(e);
        }
        return new String(out.finishUnclaimed(), StandardCharsets.UTF_8);
    }

    /** Enough to find the index's copies, but not to search them. */
    public IndexRef unfiltered() {
        return ref(null, false);
    }

    private IndexRef ref(@Nullable String filter, boolean amongOthers) {
        return new IndexRef(index.name(), index.uuid(), index.mappingVersion(), filter, amongOthers);
    }

    private JsonNode options(String alias) {
        return index.aliases().path(alias);
    }

    IndexTarget requireOpen() {
        return unless(index.closedRefusal());
    }

    /** Throws a 400 if it is closed, and a 403 if a setting blocks writes. */
    public IndexTarget requireWritable() {
        return unless(index.writeRefusal());
    }

    /** The same, and a 403 for a rebuild's target. A job would otherwise learn of that only once it had written elsewhere. */
    public IndexTarget requireWritableIn(Catalog catalog) {
        if (catalog.rebuildInto(index.uuid()) != null) throw Rebuild.takesNoWrites(index);
        return requireWritable();
    }

    private IndexTarget unless(@Nullable SluiceException refusal) {
        if (refusal != null) throw refusal;
        return this;
    }

    /** One index as reached in all those ways, which shows whatever any of them shows. */
    static IndexTarget union(List<IndexTarget> ways) {
        List<String> aliases = new ArrayList<>();
        for (IndexTarget way : ways) {
            if (way.aliases.isEmpty()) return way;
            aliases.addAll(way.aliases);
        }
        return new IndexTarget(ways.getFirst().index, List.copyOf(aliases));
    }
}
