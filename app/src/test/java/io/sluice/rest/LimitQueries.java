package io.sluice.rest;

import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A field of every type, and searches of every kind at their stated limits. Single quotes stand for double ones. */
final class LimitQueries {
    static final int DIMENSIONS = 16_000;
    private static final int CLAUSES = 1_000;
    private static final int TERMS = 65_000;

    /** A value for each type. The field has the type's name. */
    static final Map<String, IntFunction<String>> VALUES = new LinkedHashMap<>();

    static {
        for (String type : "text keyword search_as_you_type match_only_text token_count completion".split(" ", -1))
            VALUES.put(type, n -> "'w" + n + "'");
        for (String type : "long unsigned_long integer double float scaled_float date".split(" ", -1))
            VALUES.put(type, n -> "" + n);
        for (String type : "short byte half_float".split(" ", -1)) VALUES.put(type, n -> "" + n % 100);
        for (String type : "integer_range long_range float_range double_range date_range".split(" ", -1))
            VALUES.put(type, n -> "{'gte': " + n + "}");
        VALUES.put("boolean", n -> "" + (n % 2 == 0));
        VALUES.put("binary", _ -> "'AAAA'");
        VALUES.put("ip", LimitQueries::address);
        VALUES.put("ip_range", n -> "{'gte': " + address(n) + "}");
        VALUES.put("geo_point", n -> "'1." + n + ",2'");
        VALUES.put("geo_shape", n -> "'POINT (1." + n + " 2)'");
        VALUES.put("object", n -> "{'n': " + n + "}");
        VALUES.put("nested", n -> "{'n': " + n + "}");
    }

    static final String MAPPINGS = VALUES.keySet().stream()
            .map(type -> "'%s': {'type': '%1$s'%s}".formatted(type, optionsOf(type)))
            .collect(Collectors.joining(",", "{'properties': {", """
                    , 'rank_feature': {'type': 'rank_feature'}, 'rank_features': {'type': 'rank_features'},
                    'knn_vector': {'type': 'knn_vector', 'dimension': %d},
                    'asked': {'type': 'text', 'analyzer': 'standard', 'search_analyzer': 'asking'}}}""".formatted(DIMENSIONS)));

    static final String VECTOR = "[" + joined(DIMENSIONS, n -> "" + n % 7) + "]";

    static final String DOCUMENT = VALUES.entrySet().stream()
            .map(field -> "'" + field.getKey() + "': " + field.getValue().apply(1))
            .collect(Collectors.joining(
                    ",",
                    "{",
                    ", 'asked': 'w1', 'rank_feature': 1, 'rank_features': {'a': 1}, 'knn_vector': " + VECTOR + "}"));

    static final String LONG_LIST = "[" + joined(TERMS, n -> "'%024d'".formatted(n * 7_919L)) + "]";
    static final String LONG_QUERY = "{'terms': {'keyword': " + LONG_LIST + "}}";

    private LimitQueries() {}

    private static String address(int n) {
        return "'10.%d.%d.%d'".formatted(n >> 16, n >> 8 & 255, n & 255);
    }

    private static String optionsOf(String type) {
        return switch (type) {
            case "scaled_float" -> ", 'scaling_factor': 100";
            case "token_count" -> ", 'analyzer': 'standard'";
            case "object", "nested" -> ", 'properties': {'n': {'type': 'long'}}";
            default -> "";
        };
    }

    static String joined(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(","));
    }

    /** The template's {@code #} stands for the item's number. */
    static String many(int count, String template) {
        return joined(count, n -> template.replace("#", "" + n));
    }

    static String words(int count) {
        return many(count, "w#").replace(',', ' ');
    }

    private static String any(int count, String clause) {
        return "{'bool': {'should': [" + many(count, clause) + "]}}";
    }

    /** By the kind of each. */
    static Map<String, String> searches() {
        Map<String, String> bodies = new LinkedHashMap<>();
        queries().forEach((kind, query) -> bodies.put(kind, "{'_source': false, 'query': " + query + "}"));
        String all = "{'_source': false, %s}";
        bodies.put(
                "include",
                all.formatted("'aggs': {'a': {'terms': {'field': 'keyword', 'include': " + LONG_LIST + "}}}"));
        bodies.put(
                "filters",
                all.formatted(
                        "'aggs': {'a': {'filters': {'filters': [" + many(CLAUSES, "{'term': {'long': #}}") + "]}}}"));
        bodies.put(
                "ranges",
                all.formatted("'aggs': {'a': {'range': {'field': 'long', 'ranges': [" + many(CLAUSES, "{'from': #}")
                        + "]}}}"));
        bodies.put("buckets", all.formatted("""
                'aggs': {'a': {'histogram': {'field': 'long', 'interval': 1, 'extended_bounds': {'min': 0, 'max': 65000}}}}"""));
        bodies.put(
                "highlight",
                all.formatted(
                        "'query': {'match': {'text': '" + words(CLAUSES) + "'}}, 'highlight': {'fields': {'*': {}}}"));
        bodies.put("script_fields", all.formatted("'script_fields': {" + many(100, "'f#': {'script': '# + 1'}") + "}"));
        bodies.put(
                "suggest",
                all.formatted("'suggest': {"
                        + many(100, "'s#': {'prefix': 'w', 'completion': {'field': 'completion', 'size': 1000}}")
                        + "}"));
        bodies.put(
                "rescore",
                all.formatted("'rescore': ["
                        + many(
                                16,
                                "{'window_size': 10000, 'query': {'rescore_query': "
                                        + any(60, "{'term': {'text': 'w#'}}") + "}}")
                        + "]"));
        return bodies;
    }

    private static Map<String, String> queries() {
        Map<String, String> all = new LinkedHashMap<>();
        Map<String, String> leaves = new LinkedHashMap<>();
        leaves.put("match_all", "{'boost': #}");
        leaves.put("match_none", "{'boost': #}");
        leaves.put("term", "{'keyword': '#" + "x".repeat(2_000) + "'}");
        leaves.put("range", "{'long': {'gte': #}}");
        leaves.put("exists", "{'field': 'text', 'boost': #}");
        leaves.put("prefix", "{'keyword': 'w#'}");
        leaves.put("wildcard", "{'keyword': '*#*'}");
        leaves.put("regexp", "{'keyword': 'w[0-9]+#'}");
        leaves.put("fuzzy", "{'keyword': 'word#'}");
        leaves.put("constant_score", "{'filter': {'term': {'long': #}}}");
        leaves.put("nested", "{'path': 'nested', 'query': {'term': {'nested.n': #}}}");
        leaves.put("rank_feature", "{'field': 'rank_features.f#'}");
        leaves.put("distance_feature", "{'field': 'geo_point', 'origin': '1.#,2', 'pivot': '1km'}");
        leaves.put("geo_distance", "{'distance': '1#km', 'geo_point': '1,2'}");
        leaves.put("geo_bounding_box", "{'geo_point': {'top_left': '3.#,1', 'bottom_right': '0,3'}}");
        leaves.put("span_term", "{'text': 'w#'}");
        leaves.put("span_first", "{'match': {'span_term': {'text': 'w#'}}, 'end': 3}");
        leaves.put("script", "{'script': {'source': 'params.n > 3', 'params': {'n': #}}}");
        leaves.forEach((kind, options) -> all.put(kind, any(CLAUSES, "{'" + kind + "': " + options + "}")));

        all.put("terms", LONG_QUERY);
        for (String type : "long ip".split(" ", -1))
            all.put("terms of " + type, "{'terms': {'" + type + "': [" + joined(TERMS, VALUES.get(type)) + "]}}");
        all.put("terms of date", any(8, "{'terms': {'date': [#," + many(CLAUSES, "#") + "]}}"));
        all.put("ids", "{'ids': {'values': " + LONG_LIST + "}}");
        all.put(
                "terms_set",
                "{'terms_set': {'keyword': {'minimum_should_match_field': 'long', 'terms': [" + many(CLAUSES, "'w#'")
                        + "]}}}");
        all.put(
                "wrapper",
                "{'wrapper': {'query': '"
                        + Base64.getEncoder()
                                .encodeToString(LONG_QUERY.replace('\'', '"').getBytes(StandardCharsets.UTF_8))
                        + "'}}");
        for (String kind : "match match_phrase match_phrase_prefix match_bool_prefix".split(" ", -1))
            all.put(kind, "{'" + kind + "': {'text': '" + words(CLAUSES) + "'}}");
        all.put("match with synonyms", "{'match': {'asked': '" + words(CLAUSES / 4) + "'}}");
        for (String kind : "multi_match simple_query_string query_string".split(" ", -1))
            all.put(
                    kind,
                    "{'" + kind + "': {'fields': ['text', 'match_only_text'], 'query': '" + words(CLAUSES / 2) + "'}}");
        all.put("combined_fields", "{'combined_fields': {'fields': ['text'], 'query': '" + words(CLAUSES) + "'}}");
        all.put(
                "more_like_this",
                "{'more_like_this': {'fields': ['text'], 'min_term_freq': 1, 'like': '" + words(5_000) + "'}}");
        String spans = many(CLAUSES, "{'span_term': {'text': 'w#'}}");
        all.put("span_or", "{'span_or': {'clauses': [" + spans + "]}}");
        all.put("span_near", "{'span_near': {'slop': 3, 'clauses': [" + spans + "]}}");
        all.put("dis_max", "{'dis_max': {'queries': [" + many(CLAUSES, "{'term': {'text': 'w#'}}") + "]}}");
        all.put("bool", "{'bool': {'filter': ".repeat(28) + LONG_QUERY + "}}".repeat(28));
        all.put(
                "boosting",
                "{'boosting': {'negative_boost': 0.5, 'positive': {'match_all': {}}, 'negative': " + LONG_QUERY + "}}");
        all.put(
                "function_score",
                "{'function_score': {'functions': ["
                        + many(CLAUSES / 2, "{'filter': {'term': {'long': #}}, 'weight': 2}") + "]}}");
        all.put(
                "script_score",
                "{'script_score': {'query': {'match_all': {}}, 'script': {'source': 'params.a.size()', 'params': {'a': ["
                        + many(10_000, "#") + "]}}}}");
        all.put("knn", any(50, "{'knn': {'knn_vector': {'k': 10000, 'boost': #, 'vector': " + VECTOR + "}}}"));
        all.put(
                "hybrid",
                "{'hybrid': {'pagination_depth': 10000, 'queries': ["
                        + many(5, any(CLAUSES / 5, "{'term': {'text': 'w#'}}")) + "]}}");
        all.put("sltr", "{'sltr': {'featureset': 'listed', 'params': {'list': " + LONG_LIST + "}}}");
        all.put(
                "sltr of large sets",
                "{'bool': {'filter': [" + many(8, "{'sltr': {'featureset': 'large#', 'active_features': ['f0']}}")
                        + "]}}");
        String ring =
                joined(2_000, n -> "[%s,%s]".formatted(Math.cos(n * Math.PI / 1_000), Math.sin(n * Math.PI / 1_000)));
        all.put("geo_polygon", "{'geo_polygon': {'geo_point': {'points': [" + ring + "]}}}");
        all.put(
                "geo_shape",
                "{'geo_shape': {'geo_shape': {'shape': {'type': 'polygon', 'coordinates': [[" + ring
                        + ",[1.0,0.0]]]}}}}");
        return all;
    }
}
