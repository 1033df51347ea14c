package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What storefronts ask of a search beyond words and facets, over several shards. */
class StorefrontIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=2");

    @BeforeAll
    static void load() {
        call("PUT", "/shops", """
                {'settings': {'number_of_shards': 3, 'analysis': {
                   'char_filter': {'slow': {'type': 'pattern_replace', 'pattern': '(.*a){20}x'}},
                   'filter': {'glued': {'type': 'shingle', 'token_separator': ''},
                              'irregular': {'type': 'stemmer_override', 'rules': ['mice, mouses => mouse', 'news => news']},
                              'digits': {'type': 'pattern_replace', 'pattern': '(?<=[0-9])-(?=[0-9])'}},
                   'analyzer': {'default': {'tokenizer': 'whitespace', 'filter': ['lowercase', 'digits', 'unique', 'glued']},
                                'stems': {'tokenizer': 'whitespace', 'filter': ['irregular', 'porter_stem']},
                                'slow': {'tokenizer': 'keyword', 'char_filter': 'slow'}}}},
                 'mappings': {
                   'dynamic_templates': [{'codes': {'match_pattern': 'regex', 'match': 'code_[0-9]+', 'mapping': {'type': 'keyword'}}},
                                         {'hidden': {'path_match': 'extra*', 'mapping': {'index': false}}}],
                   'properties': {'at': {'type': 'geo_point'}, 'opened': {'type': 'date'}, 'slow': {'type': 'text', 'analyzer': 'slow'}}}}""").ok();
        call("POST", "/shops/_bulk?refresh=true", """
                {'index': {'_id': 'paris'}}
                {'name': 'Dish Washer 12-34', 'at': '48.8566,2.3522', 'stars': 2, 'opened': 1700000000001, 'code_1': 7, 'code_x': 7}
                {'index': {'_id': 'london'}}
                {'at': '51.5074,-0.1278', 'stars': 4, 'opened': 1700000000002, 'extra': {'note': 'x', 'size': 1}}
                {'index': {'_id': 'chain'}}
                {'at': ['40.7128,-74.006', '50.8503,4.3517'], 'stars': [4, 4, 5, 5, 7, 9], 'opened': 1700000000003}
                {'index': {'_id': 'online'}}
                {'name': 'washer'}
                """).ok();
    }

    @ParameterizedTest
    @CsvSource({"default,Big big Dish 12-34,big bigdish dish dish1234 1234", "stems,mice news views,mouse news view"})
    void theFiltersMakeTheirTokens(String analyzer, String text, String tokens) {
        assertThat(call("POST", "/shops/_analyze", "{'analyzer': '" + analyzer + "', 'text': '" + text + "'}")
                        .ok()
                        .findValuesAsText("token"))
                .containsExactly(tokens.split(" "));
    }

    @Test
    void aQueryDoesNotFollowEveryPathThroughItsShingles() {
        String words = IntStream.range(0, 40).mapToObj(n -> "w" + n).collect(Collectors.joining(" "));
        assertThat(search("{'query': {'match': {'name': 'dishwasher " + words + "'}}}")
                        .findValuesAsText("_id"))
                .containsExactly("paris");
    }

    @Test
    void aTextThatWouldStallAPatternFailsAloneAndChangesNothing() {
        JsonNode items = call("POST", "/shops/_bulk", """
                {'index': {'_id': 'online'}}
                {'slow': '%s', 'stowaway': 1}
                {'update': {'_id': 'online'}}
                {'doc': {'name': 'washer'}}
                """.formatted("a".repeat(100)))
                .ok()
                .path("items");
        assertThat(items.at("/0/index/error/reason").asText()).contains("too many steps");
        assertThat(items.at("/1/update/result").asText()).isEqualTo("noop");
        assertThat(CLUSTER.get("/shops/_mapping").body()).doesNotContain("stowaway");
    }

    @Test
    void templatesMatchByRegexAndMayLeaveTheTypeOpen() {
        JsonNode fields = CLUSTER.get("/shops/_mapping").ok().at("/shops/mappings/properties");
        assertThat(fields.at("/code_1/type").asText()).isEqualTo("keyword");
        assertThat(fields.at("/code_x/type").asText()).isEqualTo("long");
        assertThat(fields.at("/extra/properties").toString().replace('"', '\''))
                .isEqualTo("{'note':{'type':'text','index':false},'size':{'type':'long','index':false}}");
    }

    @ParameterizedTest
    @CsvSource({
        "asc,min,paris:0 chain:264 london:344 online:Infinity",
        "asc,max,paris:0 london:344 chain:5837 online:Infinity",
        "desc,avg,online:Infinity chain:3051 london:344 paris:0"
    })
    void hitsAreSortedAndPagedByDistance(String order, String mode, String expected) {
        String sort =
                "'size': 1, 'sort': {'_geo_distance': {'at': [2.3522, 48.8566], 'unit': 'km', 'order': '%s', 'mode': '%s'}}"
                        .formatted(order, mode);
        List<String> found = new ArrayList<>();
        for (JsonNode hits = search("{" + sort + "}");
                !hits.isEmpty() && found.size() < 9;
                hits = search("{" + sort + ", 'search_after': " + hits.at("/0/sort") + "}")) {
            found.add(hits.at("/0/_id").asText() + ":"
                    + "%.0f".formatted(hits.at("/0/sort/0").asDouble()));
        }
        assertThat(found).containsExactly(expected.split(" "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'_script': {'type': 'date', 'script': '1'}} | [type]
            {'_geo_distance': {'stars': [1, 2]}}           | needs a geo_point
            {'_geo_distance': {'at': [1, 200]}}            | must be a point
            '_geo_distance'                                | exactly one field
            """)
    void aSortThatCannotWorkSaysWhy(String sort, String complaint) {
        var answer = call("POST", "/shops/_search", "{'sort': [" + sort + "]}");
        assertThat(answer.status()).isEqualTo(400);
        assertThat(answer.body()).contains(complaint);
    }

    @Test
    void extendedStatsAreExactAlsoForLargeValuesThatLieCloseTogether() {
        JsonNode found = call("POST", "/shops/_search", """
                {'aggs': {'stars': {'extended_stats': {'field': 'stars', 'sigma': 3}}, 'opened': {'extended_stats': {'field': 'opened'}}}}""").ok().path("aggregations");
        Map.of(
                        "/stars/count",
                        8.0,
                        "/stars/avg",
                        5.0,
                        "/stars/sum_of_squares",
                        232.0,
                        "/stars/variance",
                        4.0,
                        "/stars/variance_sampling",
                        32.0 / 7,
                        "/stars/std_deviation_bounds/lower",
                        -1.0,
                        "/opened/variance_sampling",
                        1.0)
                .forEach((path, value) ->
                        assertThat(found.at(path).asDouble()).as(path).isCloseTo(value, within(1e-9)));
    }

    private static JsonNode search(String body) {
        return call("POST", "/shops/_search", body).ok().at("/hits/hits");
    }

    private static TestCluster.Response call(String method, String path, String singleQuoted) {
        return CLUSTER.call(method, path, singleQuoted.replace('\'', '"'));
    }
}
