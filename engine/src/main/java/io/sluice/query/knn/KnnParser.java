package io.sluice.query.knn;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.MappedVector;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.limit.RequestWork;
import io.sluice.vector.Space;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;

/** Reads the options of a {@code knn} query. */
public final class KnnParser {

    /** Under this name a {@code hybrid} query adds its filter, which is about whole documents. */
    public static final String AMONG = "_among";

    /** Also the most that a shard finds within a distance. */
    private static final int MAX_K = 10_000;

    /** OpenSearch's default, which stands for the usual effort. */
    private static final int USUAL_EF_SEARCH = 100;

    private KnnParser() {}

    /**
     * Whatever does not fit the field of that name is a 400.
     *
     * @param level that of the documents which the query is about
     * @param enclosing that of the documents which {@code k} counts, if the vectors are nested
     * @param filters compiles its filter
     */
    public static Query parse(
            QueryScope scope,
            String name,
            JsonOptions options,
            String level,
            String enclosing,
            Function<JsonNode, Query> filters) {
        JsonNode vector = options.require("vector");
        KnnQuery.Reach reach =
                reach(options, scope.field(name) instanceof MappedVector known && known.takesProductForDistance());
        JsonNode filter = options.get("filter");
        boolean optional = options.flag("ignore_unmapped", false);
        scope.countClause();
        if (optional && scope.field(name) == null) return MatchNoDocsQuery.INSTANCE;
        if (!(scope.field(name) instanceof MappedVector field))
            throw QueryScope.failure("Field '" + name + "' is not knn_vector type.");
        if (field.space() != Space.INNERPRODUCT && (reach.maxDistance() < 0 || reach.minScore() > 1))
            throw QueryScope.failure("in the space [" + field.space() + "] of [" + name
                    + "], no distance is below 0 and no score above 1");
        RequestWork.claim((long) Float.BYTES * vector.size());
        String own = scope.schema().levelOf(name);
        Supplier<Query> nearest = () -> new KnnQuery(
                field,
                field.queryVector(vector),
                reach,
                enclosing,
                KnnFilter.of(filter == null ? null : filters.apply(filter), own, scope)
                        .among(KnnCandidates.filters()));
        JsonNode among = options.get(AMONG);
        Query query = KnnCandidates.among(among == null ? null : filters.apply(among), nearest);
        return own.equals(level) ? query : MatchNoDocsQuery.INSTANCE;
    }

    private static KnnQuery.Reach reach(JsonOptions options, boolean byProduct) {
        if (Stream.of("k", "max_distance", "min_score")
                        .filter(limit -> options.get(limit) != null)
                        .count()
                != 1) throw options.error("requires exactly one of [k], [max_distance] and [min_score]");
        if (options.number("min_score", 1) <= 0) throw options.invalid("min_score", "must be greater than 0");
        int k = options.integer("k", MAX_K, 1, MAX_K);

        int sign = byProduct ? -1 : 1;
        return new KnnQuery.Reach(
                k,
                sign * (float) options.number("max_distance", sign * Double.POSITIVE_INFINITY),
                (float) options.number("min_score", 0),
                effort(options),
                options.flag("expand_nested_docs", false));
    }

    /** Every hit is rescored, and the depth follows the data. So only a wish for more than the usual recall changes anything. */
    private static float effort(JsonOptions options) {
        JsonNode rescore = options.get("rescore");
        if (rescore != null && !rescore.isBoolean()) {
            JsonOptions rescoring = JsonOptions.ofSearch(rescore, "[rescore] of [knn]", SluiceException::parsing);
            if (rescoring.number("oversample_factor", 1) < 1)
                throw rescoring.invalid("oversample_factor", "must be at least 1");
            rescoring.finish();
        }
        JsonNode method = options.get("method_parameters");
        if (method == null) return 1;
        JsonOptions parameters = JsonOptions.ofSearch(method, "[method_parameters] of [knn]", SluiceException::parsing);
        int candidates = parameters.integer("ef_search", USUAL_EF_SEARCH, 1, Integer.MAX_VALUE);
        parameters.integer("nprobes", 1, 1, Integer.MAX_VALUE);
        parameters.finish();
        return Math.max(1, (float) candidates / USUAL_EF_SEARCH);
    }
}
