package io.sluice.search.request;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.query.knn.KnnParser;
import io.sluice.search.fusion.Fusion;
import io.sluice.search.syntax.Options;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@code hybrid} query. Each shard's best hits for each of its queries are the <em>candidates</em>, which are fused once all shards
 * have answered. For totals, aggregations and what hits show, it stands for {@link #any}.
 *
 * @param queries each with the hybrid's filter
 * @param depth how many candidates a shard gives for each query
 * @param minScore of the fused score; NaN if there is none
 */
public record Hybrid(List<JsonNode> queries, int depth, float minScore, Fusion fusion) {
    public static final int MAX_DEPTH = 10_000;
    private static final int MAX_QUERIES = 5;

    /** Null if the search's query is of another type. */
    static @Nullable Hybrid parse(JsonOptions body, Fusion fusion) {
        JsonNode query = body.get("query");
        if (query == null || query.size() != 1 || !query.has("hybrid")) return null;
        JsonOptions options = Options.of("hybrid", query.get("hybrid"));
        List<JsonNode> queries = options.list("queries");
        if (queries.isEmpty() || queries.size() > MAX_QUERIES)
            throw options.error("requires from 1 to " + MAX_QUERIES + " [queries]");
        fusion.requireFit(queries.size());
        if (options.number("boost", 1) != 1) throw cannotHave("[boost]");
        JsonNode filter = options.get("filter");
        int depth = depth(body, options);
        options.finish();
        return new Hybrid(
                filter == null
                        ? queries
                        : queries.stream().map(each -> filtered(each, filter)).toList(),
                depth,
                (float) body.number("min_score", Double.NaN),
                fusion);
    }

    private static int depth(JsonOptions body, JsonOptions options) {
        if (options.get("pagination_depth") != null) return options.integer("pagination_depth", 1, 1, MAX_DEPTH);
        long size = (long) body.number("size", SearchRequest.DEFAULT_SIZE);
        if (size == 0 && body.get("min_score") != null)
            throw cannotHave("[min_score] with no hits and no [pagination_depth]");
        if (body.number("from", 0) > 0)
            throw SluiceException.illegalArgument(
                    "[hybrid] requires [pagination_depth] with [from], so that every page ranks the same candidates");
        return Math.clamp(size, 0, MAX_DEPTH);
    }

    /** A {@code knn} query takes the filter inside, so that it finds its neighbours among the documents that pass. */
    private static JsonNode filtered(JsonNode query, JsonNode filter) {
        if (vectorOptionsOf(query) == null) return both(query, filter);
        JsonNode narrowed = query.deepCopy();
        ObjectNode options = Objects.requireNonNull(vectorOptionsOf(narrowed));
        if (query.has("nested")) {
            options.set(KnnParser.AMONG, filter);
            return both(narrowed, filter);
        }
        options.set("filter", options.hasNonNull("filter") ? both(options.get("filter"), filter) : filter);
        return narrowed;
    }

    /** Null unless it is a {@code knn} query, alone or inside {@code nested} ones. */
    private static @Nullable ObjectNode vectorOptionsOf(JsonNode query) {
        if (query.size() != 1) return null;
        if (query.has("nested")) return vectorOptionsOf(query.get("nested").path("query"));
        JsonNode byField = query.path("knn");
        return byField.isObject() && byField.size() == 1 && byField.elements().next() instanceof ObjectNode options
                ? options
                : null;
    }

    private static JsonNode both(JsonNode query, JsonNode filter) {
        return Json.object()
                .set("bool", Json.object().<ObjectNode>set("must", query).set("filter", filter));
    }

    /** What matches any of its queries. */
    JsonNode any() {
        ObjectNode query = Json.object();
        query.putObject("bool").putArray("should").addAll(queries);
        return query;
    }

    static SluiceException cannotHave(String option) {
        return SluiceException.illegalArgument("a [hybrid] query does not support " + option);
    }
}
