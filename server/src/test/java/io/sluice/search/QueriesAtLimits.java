package io.sluice.search;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** An index with every kind of field, and searches of it that are each about as costly as the limits allow. JSON is in single quotes. */
final class QueriesAtLimits {
    static final String MAPPINGS = """
            {"properties": {
              "text": {"type": "text"}, "body": {"type": "text"}, "word": {"type": "keyword"}, "number": {"type": "long"},
              "real": {"type": "double"}, "day": {"type": "date"}, "address": {"type": "ip"}, "flag": {"type": "boolean"},
              "unindexed": {"type": "long", "index": false}, "span": {"type": "long_range"}, "place": {"type": "geo_point"},
              "area": {"type": "geo_shape"}, "fame": {"type": "rank_feature"}, "typed": {"type": "completion"},
              "vector": {"type": "knn_vector", "dimension": 4},
              "parts": {"type": "nested", "properties": {"number": {"type": "long"}}}}}""";

    record Case(String name, String body) {}

    private static final int CLAUSES = 1_000;

    private QueriesAtLimits() {}

    static String document(Random random) {
        String place = "[%.4f, %.4f]".formatted(random.nextDouble(10), 1 + random.nextDouble(8));
        return """
                {'text': '%s', 'body': '%s', 'word': 'k%d', 'number': %d, 'real': %.3f, 'day': %d, 'address': '10.0.%d.%d', 'flag': %b,
                 'unindexed': %d, 'span': {'gte': %d, 'lte': 200000}, 'place': %s, 'area': {'type': 'point', 'coordinates': %s},
                 'fame': %d, 'typed': 'k%d', 'vector': [%d, 1, 2, 3], 'parts': [{'number': %d}]}""".formatted(
                        joined(12, " ", _ -> "w" + random.nextInt(6)),
                        joined(6, " ", _ -> "w" + random.nextInt(CLAUSES)),
                        random.nextInt(1_000_000),
                        random.nextInt(100_000),
                        random.nextDouble(100_000),
                        random.nextInt(100_000) * 1_000_000L,
                        random.nextInt(256),
                        random.nextInt(256),
                        random.nextBoolean(),
                        random.nextInt(100_000),
                        random.nextInt(100_000),
                        place,
                        place,
                        1 + random.nextInt(100),
                        random.nextInt(1_000_000),
                        random.nextInt(1_000),
                        random.nextInt(100_000));
    }

    private static String joined(int count, String between, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(between));
    }

    private static String list(int count, String item) {
        return joined(count, ",", n -> numbered(item, n));
    }

    /** # is the number, and @ a few of the six common words, which differ with it. */
    private static String numbered(String item, int n) {
        return item.replace("#", "" + n)
                .replace("@", "w%d w%d w%d w%d".formatted(n % 6, n / 6 % 6, n / 36 % 6, n / 216 % 6));
    }

    /** Its teeth cross every latitude that has places, so each place is tested against all of them. */
    private static String comb(int corners) {
        return joined(corners - 3, ",", n -> "[%.6f,%d]".formatted(10.0 * n / corners, n % 2 == 0 ? 0 : 10))
                + ",[10,-1],[0,-1],[0.0,0]";
    }

    /** Each is repeated about as often as the limit on clauses allows. */
    private static final List<String> REPEATED = List.of(
            "{'match_all': {'boost': 1.#}}",
            "{'match_none': {'boost': 1.#}}",
            "{'term': {'body': 'w#'}}",
            "{'term': {'flag': {'value': true, 'boost': 1.#}}}",
            "{'exists': {'field': 'number', 'boost': 1.#}}",
            "{'ids': {'values': ['#', '1#']}}",
            "{'terms': {'number': [#, 5#, 9#]}}",
            "{'range': {'number': {'gte': #}}}",
            "{'range': {'unindexed': {'gte': #}}}",
            "{'range': {'real': {'gte': #}}}",
            "{'range': {'day': {'gte': 1#000000}}}",
            "{'range': {'word': {'gte': 'k1#'}}}",
            "{'range': {'span': {'gte': #, 'lte': 99#}}}",
            "{'range': {'address': {'gte': '::#'}}}",
            "{'prefix': {'word': {'value': 'k', 'boost': 1.#}}}",
            "{'wildcard': {'word': '*#*'}}",
            "{'wildcard': {'word': '*#x'}}",
            "{'regexp': {'word': '.*#.*[a-j]'}}",
            "{'fuzzy': {'word': {'value': 'k123#', 'max_expansions': 1}}}",
            "{'geo_distance': {'distance': '500.#km', 'place': [5, 5]}}",
            "{'geo_bounding_box': {'place': {'top_left': [0.#, 9], 'bottom_right': [9, 0]}}}",
            "{'geo_polygon': {'place': {'points': [[0.#, 0], [9, 1], [8, 9], [1, 9]]}}}",
            "{'geo_shape': {'area': {'shape': {'type': 'circle', 'coordinates': [5, 5], 'radius': '500.#km'}}}}",
            "{'distance_feature': {'field': 'place', 'origin': [5.#, 5], 'pivot': '9km'}}",
            "{'distance_feature': {'field': 'day', 'origin': '#000000', 'pivot': '9d'}}",
            "{'rank_feature': {'field': 'fame', 'saturation': {'pivot': 1.#}}}",
            "{'script': {'script': {'source': 'doc.number.value > params.n', 'params': {'n': #}}}}",
            "{'knn': {'vector': {'vector': [#, 1, 2, 3], 'k': 1000}}}",
            "{'span_term': {'text': {'value': 'w1', 'boost': 1.#}}}",
            "{'match_phrase': {'text': {'query': '@', 'slop': 9}}}",
            "{'match_phrase': {'text': '@'}}",
            "{'match_phrase_prefix': {'text': '@ w'}}",
            "{'match': {'text': '@'}}",
            "{'match_bool_prefix': {'text': '@'}}",
            "{'multi_match': {'query': '@', 'fields': ['text', 'body'], 'type': 'cross_fields'}}",
            "{'combined_fields': {'query': '@', 'fields': ['text', 'body']}}",
            "{'query_string': {'query': 'text:(@) AND word:*#*'}}",
            "{'simple_query_string': {'query': '@ w#*', 'fields': ['body']}}",
            "{'more_like_this': {'like': '@', 'fields': ['text'], 'min_term_freq': 1}}",
            "{'terms_set': {'text': {'terms': ['w1', 'w2', 'w#'], 'minimum_should_match_field': 'number'}}}",
            "{'span_first': {'match': {'span_term': {'text': 'w1'}}, 'end': 1#}}",
            "{'span_or': {'boost': 1.#, 'clauses': [{'span_term': {'text': 'w1'}}, {'span_term': {'text': 'w2'}}]}}",
            "{'span_near': {'slop': #, 'clauses': [{'span_term': {'text': 'w1'}}, {'span_term': {'text': 'w2'}}]}}",
            "{'nested': {'path': 'parts', 'query': {'range': {'parts.number': {'gte': #}}}}}",
            "{'constant_score': {'filter': {'range': {'number': {'gte': #}}}}}",
            "{'dis_max': {'tie_breaker': 0.#, 'queries': [{'term': {'text': 'w1'}}, {'term': {'text': 'w2'}}]}}",
            "{'boosting': {'positive': {'term': {'text': 'w1'}}, 'negative': {'term': {'body': 'w#'}}, 'negative_boost': 0.5}}",
            "{'function_score': {'gauss': {'place': {'origin': [5.#, 5], 'scale': '99km'}}, 'min_score': 0.001}}",
            "{'script_score': {'query': {'match_all': {}}, 'script': {'source': 'doc.real.value + params.n', 'params': {'n': #}}}}");

    /** @param isTaken whether a query is within the limits */
    static List<Case> searches(Predicate<String> isTaken) {
        List<Case> cases = new ArrayList<>();
        for (String clause : REPEATED) {
            for (String occur : List.of("should", "filter")) {
                int count = CLAUSES;
                while (count > 1 && !isTaken.test(bool(occur, count, clause))) count = count * 3 / 4;
                cases.add(
                        new Case(count + " " + occur + " " + clause, "{'query': " + bool(occur, count, clause) + "}"));
            }
        }
        for (String query : largeQueries()) cases.add(named("{'query': " + query + "}"));
        for (String body : otherParts()) cases.add(named(body));
        return cases;
    }

    private static Case named(String body) {
        return new Case(body.substring(0, Math.min(body.length(), 140)), body);
    }

    private static String bool(String occur, int count, String clause) {
        return "{'bool': {'" + occur + "': [" + list(count, clause) + "]}}";
    }

    private static List<String> largeQueries() {
        String wrapped = bool("should", CLAUSES - 1, "{'range': {'unindexed': {'gte': #}}}");
        List<String> queries = new ArrayList<>(List.of(
                "{'geo_polygon': {'place': {'points': [" + comb(20_000) + "]}}}",
                "{'geo_polygon': {'boost': 2, 'place': {'points': [" + comb(20_000) + "]}}}",
                "{'geo_shape': {'place': {'shape': {'type': 'linestring', 'coordinates': [" + comb(10_000) + "]}}}}",
                "{'geo_shape': {'place': {'shape': {'type': 'multipoint', 'coordinates': [" + comb(10_000) + "]}}}}",
                "{'terms': {'number': [" + list(65_536, "#") + "]}}",
                "{'terms': {'real': [" + list(65_536, "#") + "]}}",
                "{'terms': {'word': [" + list(65_536, "'k#'") + "]}}",
                "{'terms': {'address': [" + joined(65_536, ",", n -> "'10.0.%d.%d'".formatted(n >> 8, n & 255)) + "]}}",
                "{'ids': {'values': [" + list(65_536, "'#'") + "]}}",
                "{'match': {'body': {'fuzziness': 2, 'max_expansions': 1, 'query': '" + joined(500, " ", n -> "w" + n)
                        + "'}}}",
                "{'match_phrase': {'text': {'slop': 1000, 'query': '" + "w1 w2 w3 ".repeat(300) + "'}}}",
                "{'function_score': {'functions': ["
                        + list(CLAUSES, "{'gauss': {'place': {'origin': [5.#, 5], 'scale': '99km'}}}") + "]}}",
                "{'function_score': {'functions': ["
                        + list(500, "{'filter': {'range': {'unindexed': {'gte': #}}}, 'random_score': {}}") + "]}}",
                "{'nested': {'path': 'parts', 'query': "
                        + bool("should", CLAUSES / 2, "{'range': {'parts.number': {'gte': #}}}") + "}}",
                "{'knn': {'vector': {'vector': [0, 1, 2, 3], 'k': 10000, 'filter': " + wrapped + "}}}",
                "{'script_score': {'query': {'match_all': {}}, 'script': 'double s; for (int i = 0; i < 900000; i++) s += i % 7; s'}}",
                "{'wrapper': {'query': '"
                        + Base64.getEncoder()
                                .encodeToString(wrapped.replace('\'', '"').getBytes(StandardCharsets.UTF_8))
                        + "'}}"));
        String asked = "{'geo_shape': {'%s': {'relation': '%s', 'shape': {'type': 'polygon', 'coordinates': [[%s]]}}}}";
        for (String relation : List.of("intersects", "within", "disjoint", "contains")) {
            queries.add(asked.formatted("place", relation, comb(10_000)));
            // Lucene cuts it into triangles in one call, which takes over a second at the limit.
            boolean isCutUp = relation.equals("within") || relation.equals("contains");
            queries.add(asked.formatted("area", relation, comb(isCutUp ? 2_000 : 10_000)));
        }
        return queries;
    }

    private static List<String> otherParts() {
        String costly = bool("should", CLAUSES - 1, "{'range': {'unindexed': {'gte': #}}}");
        String polygon = "{'geo_polygon': {'place': {'points': [" + comb(20_000) + "]}}}";
        return List.of(
                "{'size': 0, 'track_total_hits': true, 'query': " + costly + "}",
                "{'sort': 'number', 'query': " + costly + "}",
                "{'sort': 'word', 'query': " + costly + "}",
                "{'collapse': {'field': 'word'}, 'query': " + costly + "}",
                "{'query': {'hybrid': {'queries': [" + costly + ", {'term': {'text': 'w1'}}]}}}",
                "{'post_filter': " + costly + "}",
                "{'size': 1000, 'explain': true, 'query': " + costly + "}",
                "{'size': 1000, 'query': "
                        + bool("should", CLAUSES / 2, "{'range': {'real': {'gte': #, '_name': 'n#'}}}") + "}",
                "{'size': 1000, 'highlight': {'fields': {'text': {}}}, 'query': "
                        + bool("should", 200, "{'match_phrase': {'text': {'query': '@', 'slop': 9}}}") + "}",
                "{'rescore': [" + list(16, "{'window_size': 10000, 'query': {'rescore_query': " + costly + "}}") + "]}",
                "{'sort': {'_geo_distance': {'place': [" + list(100, "[5.#, 5]") + "]}}}",
                "{'sort': {'parts.number': {'nested': {'path': 'parts', 'filter': "
                        + bool("filter", CLAUSES / 2, "{'range': {'parts.number': {'gte': #}}}") + "}}}}",
                "{'size': 0, 'aggs': {'a': {'filter': " + polygon + "}}}",
                "{'size': 0, 'aggs': {'a': {'filter': " + costly + "}}}",
                "{'size': 0, 'aggs': {'a': {'filters': {'filters': ["
                        + list(CLAUSES, "{'geo_distance': {'distance': '500.#km', 'place': [5, 5]}}") + "]}}}}",
                "{'size': 0, 'aggs': {" + list(100, "'a#': {'percentiles': {'field': 'real'}}") + "}}",
                "{'size': 0, 'aggs': {" + list(100, "'a#': {'cardinality': {'field': 'word'}}") + "}}",
                "{'size': 0, 'aggs': {'a': {'range': {'field': 'real', 'ranges': [" + list(CLAUSES, "{'from': #}")
                        + "]}," + " 'aggs': {'b': {'stats': {'field': 'number'}}}}}}",
                "{'size': 0, 'aggs': {" + list(100, "'a#': {'terms': {'field': 'word', 'include': '.*#.*'}}") + "}}",
                "{'suggest': {" + list(100, "'s#': {'text': 'k123#', 'term': {'field': 'word', 'size': 1000}}") + "}}",
                "{'suggest': {"
                        + list(
                                100,
                                "'s#': {'prefix': 'k1#', 'completion': {'field': 'typed', 'size': 100, 'fuzzy': {'fuzziness': 2}}}")
                        + "}}");
    }
}
