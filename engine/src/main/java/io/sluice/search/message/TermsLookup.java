package io.sluice.search.message;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.query.WrappedQuery;
import io.sluice.search.syntax.Options;
import io.sluice.source.SourcePaths;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@code terms} query whose values are those of a field in another document. */
public record TermsLookup(String index, String id, @Nullable String routing, String path) {
    private static final int MAX_PER_SEARCH = 16;
    private static final int MAX_SOURCE_BYTES = 2 << 20;

    /** The lookups in a search body, wherever it holds a query. */
    static List<TermsLookup> in(JsonNode body) {
        List<TermsLookup> lookups = new ArrayList<>(0);
        visit(body, (terms, field) -> lookups.add(parse(terms.get(field))));
        if (lookups.size() > MAX_PER_SEARCH)
            throw SluiceException.illegalArgument("a search may have at most " + MAX_PER_SEARCH + " terms lookups");
        return lookups;
    }

    /** The body with each lookup replaced by the values in its document, if that exists. */
    public static SearchBody inline(SearchBody body, Function<TermsLookup, Optional<byte[]>> sources) {
        long bytes = body.lookups().stream()
                .flatMap(lookup -> sources.apply(lookup).stream())
                .mapToLong(source -> source.length)
                .sum();
        if (bytes > MAX_SOURCE_BYTES)
            throw SluiceException.illegalArgument("the documents of the terms lookups have " + bytes
                    + " bytes, and the limit is " + MAX_SOURCE_BYTES);
        JsonNode json = Json.parse(body.bytes());
        visit(json, (terms, field) -> {
            TermsLookup lookup = parse(terms.get(field));
            ArrayNode values = terms.putArray(field);
            sources.apply(lookup)
                    .ifPresent(source -> values.addAll(SourcePaths.values(Json.parse(source), lookup.path)));
        });
        return new SearchBody(Json.toBytes(json));
    }

    /** Calls the action with the body of each such query and its field's name. A {@code terms} aggregation has no {@code path}. */
    private static void visit(JsonNode node, BiConsumer<ObjectNode, String> action) {
        if (node.get("terms") instanceof ObjectNode terms) {
            terms.forEachEntry((field, value) -> {
                if (value.path("path").isTextual() && value.has("index")) action.accept(terms, field);
            });
        }
        if (node.get("wrapper") instanceof ObjectNode wrapper
                && wrapper.path("query").isTextual()) visitWrapped(wrapper, action);
        for (JsonNode child : node) {
            if (child.isContainerNode()) visit(child, action);
        }
    }

    private static void visitWrapped(ObjectNode wrapper, BiConsumer<ObjectNode, String> action) {
        JsonNode query;
        try {
            query = WrappedQuery.unwrap(wrapper.path("query").asText());
        } catch (SluiceException _) {
            // It may be the text for a field of that name. If not, compiling the query says what is wrong.
            return;
        }
        JsonNode before = query.deepCopy();
        visit(query, action);
        if (!query.equals(before)) wrapper.put("query", WrappedQuery.wrap(query));
    }

    private static TermsLookup parse(JsonNode definition) {
        JsonOptions options = Options.of("terms lookup", definition);
        options.onlyDefault("store", "false");
        TermsLookup lookup = new TermsLookup(
                options.requireText("index"),
                options.text("id", ""),
                options.text("routing"),
                options.requireText("path"));
        options.finish();
        if (lookup.id.isEmpty()) throw options.error("requires [id]");
        return lookup;
    }
}
