package io.sluice.search;

import static io.sluice.search.SearchRig.assertFails;
import static io.sluice.search.SearchRig.ids;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.transport.UnreachableException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The {@code hybrid} query over three shards, which are on one node for {@link #ONE_NODE} and on two otherwise. */
class HybridSearchTest {
    private static final String ONE_NODE = "preference=_primary";
    private static final int SHARDS = 3;
    private static final String WORDS = "{'match':{'title':{'query':'red','_name':'words'}}}";
    private static final String DEAR = scoredBy("price", "{'range':{'price':{'gte':100}}}");
    private static final String BY_RANK = pipeline("'score-ranker-processor':{}");

    private static SearchRig rig;

    @BeforeAll
    static void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, SHARDS);
        List<String> documents = new ArrayList<>(
                List.of("{'weight':8,'cost':1}", "{'weight':4,'cost':2}", "{'weight':1}", "{'cost':2}"));
        for (int n = 4; n < 300; n++) {
            documents.add("{'title':'%s hat','brand':'b%d','price':%d}"
                    .formatted("red ".repeat(n % 4) + "old ".repeat(n % 11), n % 5, n * 37 % 301));
        }
        rig.load(documents.toArray(String[]::new));
    }

    @AfterAll
    static void close() throws IOException {
        rig.close();
    }

    private static String scoredBy(String field, String query) {
        return "{'function_score':{'query':%s,'field_value_factor':{'field':'%s'}}}".formatted(query, field);
    }

    private static String pipeline(String processor) {
        return "'search_pipeline':{'phase_results_processors':[{" + processor + "}]}";
    }

    private static String hybrid(String options, String rest) {
        return "{'query':{'hybrid':{%s'queries':[%s,%s]}},%s}".formatted(options, WORDS, DEAR, rest);
    }

    private static JsonNode search(String parameters, String body) {
        return rig.node("client").search(parameters, body);
    }

    private static Map<String, Double> scores(JsonNode answer) {
        Map<String, Double> scores = new HashMap<>();
        answer.at("/hits/hits")
                .forEach(hit ->
                        scores.put(hit.path("_id").asText(), hit.path("_score").asDouble()));
        return scores;
    }

    /** The first query scores documents 0 to 2 with 8, 4 and 1. The second scores 0, 1 and 3 with 1, 2 and 2. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            'normalization-processor':{}; 0.5005 0.714286 0.0005 0.5
            'normalization-processor':{'combination':{'parameters':{'weights':[0.3,0.7]}}}; 0.3007 0.828571 0.0003 0.7
            'normalization-processor':{'combination':{'technique':'geometric_mean'}}; 0.031623 0.654654 0.001 1
            'normalization-processor':{'combination':{'technique':'harmonic_mean'}}; 0.001998 0.6 0.001 1
            'normalization-processor':{'normalization':{'technique':'l2'}}; 0.611111 0.555556 0.055556 0.333333
            'normalization-processor':{'normalization':{'technique':'z_score'}}; 0.522537 0.289175 0.0005 0.288675
            'normalization-processor':{'normalization':{'parameters':{'lower_bounds':[{'mode':'clip','min_score':2},{}]}}}; 0.75 0.666667 0.0005 0.5
            'normalization-processor':{'normalization':{'parameters':{'upper_bounds':[{'mode':'clip','max_score':5},{'max_score':3}]}}}; 0.5005 0.625 0.0005 0.25
            'score-ranker-processor':{'combination':{'technique':'rrf','rank_constant':1}}; 0.75 0.666667 0.25 0.5
            'score-ranker-processor':{'combination':{'rank_constant':1,'parameters':{'weights':[0.8,0.2]}}}; 0.45 0.333333 0.2 0.1
            """)
    void scoresFollowTheFormulas(String processor, String expected) {
        String body = "{'query':{'hybrid':{'queries':[%s,%s]}},%s}"
                .formatted(
                        scoredBy("weight", "{'exists':{'field':'weight'}}"),
                        scoredBy("cost", "{'exists':{'field':'cost'}}"),
                        pipeline(processor));
        for (String parameters : List.of("", ONE_NODE)) {
            Map<String, Double> scores = scores(search(parameters, body));
            assertThat(scores).hasSize(4);
            for (int id = 0; id < 4; id++)
                assertThat(scores.get("" + id))
                        .isCloseTo(Double.parseDouble(expected.split(" ", -1)[id]), within(2e-6));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ONE_NODE})
    void pagesRankTheBestOfEachShardForEachQuery(String parameters) {
        String filter = "{'terms':{'brand':['b1','b2','b3']}}";
        Map<String, Double> expected = new HashMap<>();
        for (String query : List.of(WORDS, DEAR)) {
            List<JsonNode> ranked = IntStream.range(0, SHARDS)
                    .mapToObj(shard -> search(
                            "preference=_shards:" + shard,
                            "{'size':12,'query':%s,'post_filter':%s}".formatted(query, filter)))
                    .flatMap(answer -> answer.at("/hits/hits").valueStream())
                    .sorted(Comparator.comparingDouble(
                            hit -> -hit.path("_score").asDouble()))
                    .toList();
            for (int i = 0; i < ranked.size(); i++)
                expected.merge(ranked.get(i).path("_id").asText(), 1.0 / (61 + i), Double::sum);
        }
        List<JsonNode> shown = new ArrayList<>();
        for (int from = 0; from < 90; from += 10) {
            search(parameters, hybrid("'pagination_depth':12,'filter':" + filter + ",", BY_RANK + ",'from':" + from))
                    .at("/hits/hits")
                    .forEach(shown::add);
        }
        assertThat(shown).map(hit -> hit.path("_id").asText()).containsExactlyInAnyOrderElementsOf(expected.keySet());
        assertThat(shown).map(hit -> -hit.path("_score").asDouble()).isSorted();
        for (JsonNode hit : shown)
            assertThat(expected.get(hit.path("_id").asText()))
                    .isCloseTo(hit.path("_score").asDouble(), within(1e-7));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ONE_NODE})
    void totalsAndFacetsCoverWhatMatchesAnyQuery(String parameters) {
        String facet = "'aggs':{'brands':{'terms':{'field':'brand'}}}";
        for (String rest : List.of(
                "'size':3",
                "'size':0",
                "'track_total_hits':20",
                "'track_total_hits':false",
                facet,
                facet + ",'post_filter':{'term':{'brand':'b2'}}")) {
            JsonNode any = search(parameters, "{'query':{'bool':{'should':[%s,%s]}},%s}".formatted(WORDS, DEAR, rest));
            JsonNode fused = search(parameters, hybrid("", rest));
            assertThat(fused.at("/hits/total")).as(rest).isEqualTo(any.at("/hits/total"));
            assertThat(fused.path("aggregations")).isEqualTo(any.path("aggregations"));
            assertThat(ids(fused)).hasSameSizeAs(ids(any));
            if (rest.contains("post_filter"))
                assertThat(fused.path("hits").findValuesAsText("brand")).containsOnly("b2");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"'highlight':{'fields':{'title':{}}}", "'_source':['title']"})
    void hitsThatAreFetchedLaterShowTheSame(String rest) {
        JsonNode hits = search(ONE_NODE, hybrid("", rest)).path("hits");
        assertThat(hits.findValues("matched_queries")).isNotEmpty();
        assertThat(hits.path("max_score")).isEqualTo(hits.at("/hits/0/_score"));
        for (int repeat = 0; repeat < 3; repeat++)
            assertThat(search("", hybrid("", rest)).path("hits")).isEqualTo(hits);
    }

    @Test
    void itOutlivesTwoNodesThatAreLostInTurnBetweenItsRounds(@TempDir Path root) throws IOException {
        try (SearchRig failing = new SearchRig(root, 2)) {
            failing.load("{'price':200}", "{'price':100}");
            for (String node : List.of("a1", "a2"))
                failing.node(node).gate = _ -> failing.node(node).received.contains("search/fetch")
                        ? CompletableFuture.failedFuture(new UnreachableException("closed", false))
                        : CompletableFuture.completedFuture(null);
            assertThat(ids(failing.node("client").search("", hybrid("", "'size':2"))))
                    .containsExactly("0", "1");
            assertThat(List.of("a1", "a2", "p"))
                    .allMatch(node -> failing.node(node).received.contains("search/fetch"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"'query':%s", "'post_filter':%s", "'rescore':{'query':{'rescore_query':%s}}"})
    void soDoTheNamedQueriesOfAnySearch(String part) {
        String body = "{'size':50," + part.formatted(WORDS) + "}";
        assertThat(search("", body).findValues("matched_queries"))
                .isNotEmpty()
                .isEqualTo(search(ONE_NODE, body).findValues("matched_queries"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ONE_NODE})
    void theLeastScoreIsOfTheFusedScore(String parameters) {
        Map<String, Double> all = scores(search(parameters, hybrid("'pagination_depth':10,", "'size':60")));
        all.values().removeIf(score -> score < 0.4);
        assertThat(all).hasSizeBetween(1, 40);
        JsonNode passing = search(
                parameters, hybrid("'pagination_depth':10,", "'size':60,'min_score':0.4,'track_total_hits':true"));
        assertThat(scores(passing)).isEqualTo(all);
        assertThat(passing.at("/hits/total/value").asInt()).isEqualTo(all.size());
    }

    @Test
    void aSortByFieldsOrdersEveryMatch() {
        assertThat(search("", hybrid("", "'size':3,'sort':{'price':'desc'},'search_after':[200]"))
                        .findValuesAsText("price"))
                .containsExactly("199", "198", "197");
    }

    @Test
    void aRescoreChangesEachQuerysCandidates() {
        String rescore =
                "'size':3,'rescore':{'window_size':100,'query':{'rescore_query':{'term':{'brand':'b4'}},'rescore_query_weight':1e4}}";
        assertThat(search("", hybrid("", rescore)).findValuesAsText("brand")).containsExactly("b4", "b4", "b4");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            ``; 'from':5; pagination_depth
            'pagination_depth':0,; 'size':5; pagination_depth
            'pagination_depth':10001,; 'size':5; pagination_depth
            'boost':2,; 'size':5; boost
            'fusion':{},; 'size':5; fusion
            ``; 'explain':true; explain
            ``; 'collapse':{'field':'brand'}; collapse
            ``; 'sort':['_score','price']; _score
            ``; 'search_pipeline':'absent'; absent
            ``; 'search_pipeline':{'request_processors':[{'filter_query':{}}]}; filter_query
            ``; 'search_pipeline':{'response_processors':[{'rerank':{}}]}; rerank
            ``; 'search_pipeline':{'phase_results_processors':[{'other':{}}]}; other
            ``; 'search_pipeline':{'phase_results_processors':[{'normalization-processor':{'combination':{'parameters':{'weights':[1]}}}}]}; 1 [weights]
            ``; 'search_pipeline':{'phase_results_processors':[{'normalization-processor':{'combination':{'parameters':{'weights':[1,1]}}}}]}; add up to 1
            """)
    void whatIsNotSupportedIsNamed(String options, String rest, String named) {
        assertFails(rig.node("client").request("search", "", hybrid(options, rest)), 400, named);
    }

    @Test
    void itStandsOnlyAtTheTopOfAPlainSearch() {
        String inside = "{'query':{'bool':{'must':{'hybrid':{'queries':[" + WORDS + "]}}}}}";
        assertFails(rig.node("client").request("search", "", inside), 400, "[hybrid]");
        assertFails(rig.node("client").request("search", "scroll=1m", hybrid("", "'size':5")), 400, "[hybrid]");
    }
}
