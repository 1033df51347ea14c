package io.sluice.query;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.sluice.json.JsonOptions;
import io.sluice.json.TimeValues;
import io.sluice.mapping.field.GeoPoint;
import io.sluice.mapping.field.MappedDate;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedGeoPoint;
import io.sluice.mapping.field.MappedVector;
import io.sluice.mapping.field.ValueFormat;
import io.sluice.query.clause.Queries;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.score.DistanceDecay;
import io.sluice.query.score.FunctionScoreQuery;
import io.sluice.query.score.RandomScore;
import io.sluice.query.score.ScoreFunction;
import io.sluice.query.score.ScoreFunction.Curve;
import io.sluice.query.score.ScoreFunction.Modifier;
import io.sluice.query.score.Scoring;
import io.sluice.query.score.VectorScore;
import io.sluice.query.script.SearchScript;
import io.sluice.script.Purpose;
import io.sluice.script.Script;
import io.sluice.vector.Space;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/** Reads a {@code function_score} query, and those that come to one. */
record ScoreFunctionParser(QueryCompiler compiler, QueryScope scope, NestedQueries nested) {
    Query functionScore(JsonOptions options) {
        JsonNode inner = options.get("query");
        Query query = inner == null ? MatchAllDocsQuery.INSTANCE : compiler.query(inner);
        List<Scoring.Part> parts = new ArrayList<>();
        for (JsonNode entry : options.list("functions")) {
            JsonOptions function = QueryScope.options(entry, "function_score");
            JsonNode filter = function.get("filter");
            Scoring.Part part = part(function, filter == null ? null : filter(filter));
            // It would show only in an explanation.
            function.text("_name");
            function.finish();
            if (part == null) throw options.error("has an entry in [functions] with no function");
            parts.add(part);
        }
        Scoring.Part alone = part(options, null);
        if (alone != null && !parts.isEmpty())
            throw options.error("may have [functions] or a single function, not both");
        if (alone != null) parts.add(alone);
        scope.countClause();
        Scoring.Fold fold = options.choice("score_mode", Scoring.Fold.MULTIPLY);
        // OpenSearch takes a lone function as it is, where an average would divide its weight out again.
        if (parts.size() == 1 && parts.getFirst().filter() == null) fold = Scoring.Fold.FIRST;
        double maxBoost = options.number("max_boost", Float.MAX_VALUE);
        return new FunctionScoreQuery(
                query,
                new Scoring(parts, fold, options.choice("boost_mode", Scoring.Blend.MULTIPLY), (float) maxBoost),
                (float) options.number("min_score", Double.NEGATIVE_INFINITY));
    }

    /** Unlike {@code function_score}, it applies a boost to its final score. */
    Query scriptScore(JsonOptions options) {
        Query query = compiler.query(options.require("query"));
        ScoreFunction function = scripted(options);
        var part = new Scoring.Part(null, function, Queries.factor(options, "boost", 1));
        float minScore = (float) options.number("min_score", Double.NEGATIVE_INFINITY);
        options.finish();
        scope.countClause();
        return new FunctionScoreQuery(
                (function instanceof ScoreFunction.Scripted(SearchScript script, String _) && script.usesScore())
                                || FunctionScoreQuery.hasMinimum(query)
                        ? query
                        : new ConstantScoreQuery(query),
                new Scoring(List.of(part), Scoring.Fold.FIRST, Scoring.Blend.REPLACE, Float.POSITIVE_INFINITY),
                minScore,
                true);
    }

    /** Every document with a value matches, and scores one half at the pivot. Its boost is its function's weight, so that batches can score it. */
    Query distanceFeature(JsonOptions options) {
        String name = options.requireText("field");
        JsonNode origin = options.require("origin");
        JsonNode pivot = options.require("pivot");
        float boost = Queries.factor(options, "boost", 1);
        scope.countClause();
        MappedField field = scope.field(name);
        if (field == null) return MatchNoDocsQuery.INSTANCE;
        ScoreFunction nearness;
        double scale;
        if (field instanceof MappedGeoPoint places) {
            scale = GeoQueries.metres(options, "pivot");
            nearness = new DistanceDecay(places, Curve.PIVOT, GeoPoint.parse(origin), 0, scale, 0.5);
        } else if (field instanceof MappedDate dates) {
            scale = (double) TimeValues.parse("pivot", pivot.asText()).toMillis();
            long instant = dates.instantOf(origin, scope::now);
            nearness = new ScoreFunction.Decay(numeric(name), Curve.PIVOT, (double) instant, 0, scale, 0.5);
        } else {
            throw QueryScope.failure("[distance_feature] needs a date or a geo_point, and not " + field);
        }
        if (!(scale > 0)) throw options.invalid("pivot", "must be greater than zero");
        var scoring = new Scoring(
                List.of(new Scoring.Part(null, nearness, boost)),
                Scoring.Fold.FIRST,
                Scoring.Blend.MULTIPLY,
                Float.POSITIVE_INFINITY);
        return new FunctionScoreQuery(new ConstantScoreQuery(field.existsQuery()), scoring, Float.NEGATIVE_INFINITY);
    }

    private ScoreFunction knnScore(JsonOptions script) {
        if (!script.requireText("source").equals("knn_score"))
            throw script.invalid("source", "must be [knn_score] in the language [knn]");
        script.get("lang");
        JsonOptions params = QueryScope.options(script.require("params"), "knn_score");
        script.finish();
        String name = params.requireText("field");
        if (!(scope.field(name) instanceof MappedVector field))
            throw QueryScope.failure("[knn_score] needs a field of type [knn_vector], and [" + name + "] is none");
        return new VectorScore(
                field.name(),
                Space.named(params.requireText("space_type")),
                field.queryVector(params.require("query_value")));
    }

    private ScoreFunction scripted(JsonOptions options) {
        JsonNode script = options.require("script");
        if (script.path("lang").asText().equals("knn")) return knnScore(QueryScope.options(script, "script"));
        var compiled = new SearchScript(Script.parse(script), Purpose.NUMBER, scope.schema(), scope::now);
        return new ScoreFunction.Scripted(compiled, nested.levelNaming(compiled::namedFields));
    }

    /** Null if it leaves nothing out. Its boost means nothing. Of a list, OpenSearch takes only the last. */
    private @Nullable Query filter(JsonNode json) {
        Query filter = MatchAllDocsQuery.INSTANCE;
        for (JsonNode each : JsonOptions.oneOrMany(json)) filter = compiler.query(each);
        return (filter instanceof BoostQuery boosted ? boosted.getQuery() : filter) instanceof MatchAllDocsQuery
                ? null
                : filter;
    }

    private Scoring.@Nullable Part part(JsonOptions options, @Nullable Query filter) {
        List<ScoreFunction> functions = new ArrayList<>();
        JsonNode fieldValue = options.get("field_value_factor");
        if (fieldValue != null) functions.add(fieldValue(QueryScope.options(fieldValue, "field_value_factor")));
        JsonNode script = options.get("script_score");
        if (script != null) {
            JsonOptions inner = QueryScope.options(script, "script_score");
            functions.add(scripted(inner));
            inner.finish();
        }
        JsonNode random = options.get("random_score");
        if (random != null) functions.add(random(QueryScope.options(random, "random_score")));
        for (Curve curve : EnumSet.range(Curve.GAUSS, Curve.LINEAR)) {
            String name = curve.name().toLowerCase(Locale.ROOT);
            JsonNode decay = options.get(name);
            if (decay != null) functions.add(decay(curve, decay, QueryScope.options(decay, name)));
        }
        if (functions.size() > 1) throw options.error("has two functions in one entry");
        if (functions.isEmpty() && options.get("weight") == null) return null;
        scope.countClause();
        return new Scoring.Part(
                filter,
                functions.isEmpty() ? new ScoreFunction.Constant(1) : functions.getFirst(),
                Queries.factor(options, "weight", 1));
    }

    private ScoreFunction random(JsonOptions options) {
        String seed = options.text("seed");
        String name = options.text("field", "_id");
        options.finish();
        if (seed == null) return new RandomScore(Long.hashCode(scope.now()), null);
        MappedField field = scope.field(name);
        if (field == null)
            throw QueryScope.failure(
                    "Field [" + name + "] is not mapped and cannot be used as a source of random numbers.");
        field.requireDocValues();
        return new RandomScore(seed.hashCode(), field);
    }

    private ScoreFunction fieldValue(JsonOptions options) {
        String name = options.requireText("field");
        float factor = (float) options.number("factor", 1);
        Modifier modifier = options.choice("modifier", Modifier.NONE);
        double missing = options.number("missing", Double.NaN);
        options.finish();
        if (scope.field(name) == null && !Double.isNaN(missing))
            return new ScoreFunction.Constant(modifier.apply(missing * factor));
        return new ScoreFunction.FieldValue(
                numeric(name), factor, modifier, missing, nested.levelNaming(() -> List.of(name)));
    }

    private ScoreFunction decay(Curve curve, JsonNode body, JsonOptions outer) {
        outer.onlyDefault("multi_value_mode", "min");
        String name = body.propertyStream()
                .map(Map.Entry::getKey)
                .filter(key -> !key.equals("multi_value_mode"))
                .findFirst()
                .orElseThrow(() -> outer.error("must name a field"));
        JsonOptions options =
                QueryScope.options(outer.require(name), curve.name().toLowerCase(Locale.ROOT));
        outer.finish();
        if (scope.field(name) instanceof MappedGeoPoint places) return byDistance(places, curve, options);
        MappedField field = numeric(name);
        ValueFormat format = field.format(null, null);
        boolean date = field.type().equals("date");
        double origin = date && options.get("origin") == null
                ? (double) scope.now()
                : format.parse(format.asInDocuments(options.require("origin")), scope::now);
        double scale = distance(format, date, options.require("scale"));
        double offset = options.text("offset", "0").equals("0") ? 0 : distance(format, date, options.require("offset"));
        return new ScoreFunction.Decay(field, curve, origin, offset, scale, decayOf(options, scale, offset));
    }

    private static ScoreFunction byDistance(MappedGeoPoint places, Curve curve, JsonOptions options) {
        GeoPoint origin = GeoPoint.parse(options.require("origin"));
        double scale = GeoQueries.metres(options, "scale");
        double offset = options.get("offset") == null ? 0 : GeoQueries.metres(options, "offset");
        return new DistanceDecay(places, curve, origin, offset, scale, decayOf(options, scale, offset));
    }

    private static double decayOf(JsonOptions options, double scale, double offset) {
        double decay = options.number("decay", 0.5);
        options.finish();
        if (!(scale > 0 && offset >= 0 && decay > 0 && decay < 1))
            throw options.error("needs scale > 0, offset >= 0 and 0 < decay < 1");
        return decay;
    }

    /** A span of time such as {@code 10d} is the date that long after the epoch. */
    private static double distance(ValueFormat format, boolean date, JsonNode value) {
        return format.parse(date ? TextNode.valueOf("now+" + value.asText()) : value, () -> 0);
    }

    private MappedField numeric(String name) {
        MappedField field = scope.field(name);
        if (field == null) throw QueryScope.failure("Unable to find a field mapper for field [" + name + "]");
        if (field.requireDocValues() == MappedField.DocValues.KEYWORD)
            throw QueryScope.failure(field + " is not numeric");
        return field;
    }
}
