package io.sluice.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An index as a request reached it.
 *
 * @param aliases the name of each alias that led here; none if the index was named itself
 */
public record IndexTarget(IndexMetadata index, List<String> aliases) {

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

    /** The index as reached both ways, which shows whatever either shows. */
    IndexTarget union(IndexTarget other) {
        if (aliases.isEmpty()) return this;
        if (other.aliases.isEmpty()) return other;
        return new IndexTarget(
                index, Stream.concat(aliases.stream(), other.aliases.stream()).toList());
    }
}
