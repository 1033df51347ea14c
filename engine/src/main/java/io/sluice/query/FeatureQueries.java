package io.sluice.query;

import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.field.MappedFeature;
import io.sluice.mapping.field.MappedField;
import io.sluice.query.limit.QueryScope;
import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.document.FeatureField;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;

/** Reads a {@code rank_feature} query. */
record FeatureQueries(QueryScope scope) {
    Query rankFeature(JsonOptions options) {
        scope.countClause();
        String name = options.requireText("field");
        List<String> given = Stream.of("saturation", "log", "sigmoid", "linear")
                .filter(kind -> options.get(kind) != null)
                .toList();
        if (given.size() > 1) throw options.error("may have only one function, but has " + given);
        String kind = given.isEmpty() ? "saturation" : given.getFirst();
        JsonOptions function = QueryScope.options(given.isEmpty() ? Json.object() : options.require(kind), kind);
        MappedField field = scope.field(name);
        if (field instanceof MappedFeature single && !single.hasMany()) return of(single, name, kind, function);
        if (field != null)
            throw QueryScope.failure(
                    "[rank_feature] query only works on [rank_feature] fields and features of [rank_features] fields, not ["
                            + field.type() + "]");
        for (int dot = name.indexOf('.'), depth = 0;
                dot > 0 && depth < scope.schema().rules().maxDepth();
                dot = name.indexOf('.', dot + 1), depth++) {
            if (scope.field(name.substring(0, dot)) instanceof MappedFeature many && many.hasMany())
                return of(many, name.substring(dot + 1), kind, function);
        }
        return MatchNoDocsQuery.INSTANCE;
    }

    private Query of(MappedFeature mapped, String feature, String kind, JsonOptions function) {
        String field = mapped.luceneField();
        if (kind.equals("log") && !mapped.positive())
            throw QueryScope.failure("Cannot use the [log] function with a field that has a negative score impact");
        Query query = switch (kind) {
            case "linear" -> FeatureField.newLinearQuery(field, feature, 1);
            case "log" -> FeatureField.newLogQuery(field, feature, 1, required(function, "scaling_factor"));
            case "sigmoid" ->
                FeatureField.newSigmoidQuery(
                        field, feature, 1, required(function, "pivot"), required(function, "exponent"));
            default ->
                function.get("pivot") == null
                        ? FeatureField.newSaturationQuery(field, feature)
                        : FeatureField.newSaturationQuery(field, feature, 1, required(function, "pivot"));
        };
        function.finish();
        return scope.declaring(query, () -> List.of(mapped.name()));
    }

    private static float required(JsonOptions function, String name) {
        function.require(name);
        return (float) function.number(name, Double.NaN);
    }
}
