package io.sluice.search.message;

import com.fasterxml.jackson.databind.JsonNode;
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
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A {@code terms} query whose values are those of a field in another document, or a document that {@code more_like_this} names.
 *
 * @param index empty for the one that is searched
 * @param path empty for the whole source
 */
public record TermsLookup(String index, String id, @Nullable String routing, String path) {
    private static final int MAX_PER_SEARCH = 16;
    private static final int MAX_SOURCE_BYTES = 2 << 20;

    /** The lookups in a search body, wherever it holds a query. */
    static List<TermsLookup> in(JsonNode body) {
        List<TermsLookup> lookups = new ArrayList<>(0);
        visit(body, (lookup, _) -> lookups.add(lookup));
        for (JsonNode suggester : body.path("suggest"))
            visit(suggester.at("/phrase/collate"), (lookup, _) -> lookup.requireNoPlaceholder());
        if (lookups.size() > MAX_PER_SEARCH)
            throw SluiceException.illegalArgument(
                    "a search may have at most " + MAX_PER_SEARCH + " terms lookups and liked documents");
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
        visit(
                json,
                (lookup, filler) ->
                        filler.accept(sources.apply(lookup).map(Json::parse).orElseGet(Json::object)));
        return new SearchBody(Json.toBytes(json));
    }

    /** Calls the action with each lookup, and with what puts its document into the body. A {@code terms} aggregation has no {@code path}. */
    private static void visit(JsonNode node, BiConsumer<TermsLookup, Consumer<JsonNode>> action) {
        if (node.get("terms") instanceof ObjectNode terms) {
            terms.forEachEntry((field, value) -> {
                if (!value.path("path").isTextual() || !value.has("index")) return;
                TermsLookup lookup = parse(value);
                action.accept(lookup, source -> terms.putArray(field).addAll(SourcePaths.values(source, lookup.path)));
            });
        }
        if (node.get("more_like_this") instanceof ObjectNode query) visitLiked(query, action);
        if (node.get("wrapper") instanceof ObjectNode wrapper
                && wrapper.path("query").isTextual()) visitWrapped(wrapper, action);
        for (JsonNode child : node) {
            if (child.isContainerNode()) visit(child, action);
        }
    }

    private static void visitLiked(ObjectNode query, BiConsumer<TermsLookup, Consumer<JsonNode>> action) {
        for (String option : List.of("like", "unlike")) {
            for (JsonNode example : JsonOptions.oneOrMany(query.get(option))) {
                if (!(example instanceof ObjectNode item) || item.has("doc") || !item.has("_id")) continue;
                JsonOptions options = Options.of("more_like_this", item);
                var lookup = new TermsLookup(
                        options.text("_index", ""), options.requireText("_id"), options.text("routing"), "");
                // As text, so that nothing in a document is taken for a lookup or a stored script.
                action.accept(lookup, source -> item.put("doc", source.toString()));
            }
        }
    }

    private static void visitWrapped(ObjectNode wrapper, BiConsumer<TermsLookup, Consumer<JsonNode>> action) {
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

    /** Lookups are read before any template is filled in. */
    private void requireNoPlaceholder() {
        if (String.join(" ", index, id, String.valueOf(routing), path).contains("{{"))
            throw SluiceException.illegalArgument("a lookup in [collate] cannot have a placeholder");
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
        if (lookup.index.isEmpty()) throw options.error("requires [index]");
        if (lookup.id.isEmpty()) throw options.error("requires [id]");
        return lookup;
    }
}
