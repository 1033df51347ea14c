package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.index.IndexResources;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nested objects in the parts of an answer other than its own hits. */
final class NestedAnswersTest {
    private static final String MAPPINGS = """
            {"properties": {"g": {"type": "keyword"}, "s": {"type": "completion"}, "t": {"type": "text"},
              "o": {"type": "nested", "properties": {
                "title": {"type": "text"}, "price": {"type": "long"}, "i": {"type": "nested"}}}}}""";
    private static final String EVERY_KIND_OF_HIT = """
            {'query':{'nested':{'path':'o','_name':'outer','inner_hits':{},'query':
               {'nested':{'path':'o.i','inner_hits':{},'query':{'match_all':{'_name':'inner','boost':3}}}}}},
             'collapse':{'field':'g','inner_hits':{'name':'group'}},
             'aggs':{'best':{'top_hits':{}},'offers':{'nested':{'path':'o'},'aggs':{'best':{'top_hits':{}},
               'back':{'reverse_nested':{},'aggs':{'best':{'top_hits':{}}}}}}},
             'suggest':{'s':{'prefix':'o','completion':{'field':'s'}}}}""";
    private static final String PHRASE = "{'match_phrase':{'o.title':'{{suggestion}}'}}";

    private static SearchRig rig;

    @BeforeAll
    static void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 1, 2, new IndexResources(), MAPPINGS);
        rig.load("{'g':'x','o':{'title':'leather boots','price':9}}", "{'g':'y'}");
        rig.load("""
                {'g':'x','s':'oak','inner_hits':{'mine':{'hits':{'total':{'value':7}}}},
                 'o':[{'title':'leather boots','price':1,'i':[{},{}]},{'title':'leather boots'},{'price':2}]}""");
    }

    @AfterAll
    static void close() throws IOException {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/hits/hits/0",
                "/hits/hits/0/inner_hits/group/hits/hits/0",
                "/aggregations/best/hits/hits/0",
                "/aggregations/offers/back/best/hits/hits/0",
                "/suggest/s/0/options/0"
            })
    void theParametersThatShapeAnAnswerReachEveryHit(String place) {
        RigNode client = rig.node("client");
        JsonNode hit = client.search("rest_total_hits_as_int=true&include_named_queries_score=true", EVERY_KIND_OF_HIT)
                .at(place);
        JsonNode deepest = hit.at("/inner_hits/o/hits/hits/0/inner_hits/o.i/hits");
        assertThat(hit.at("/inner_hits/o/hits/total").toString()).isEqualTo("1");
        assertThat(deepest.path("total").toString()).isEqualTo("2");
        assertThat(hit.at("/matched_queries/outer").asDouble()).isEqualTo(3);
        assertThat(deepest.at("/hits/0/matched_queries/inner").asDouble()).isEqualTo(3);
        assertThat(hit.at("/_source/inner_hits/mine/hits/total/value").asInt()).isEqualTo(7);

        JsonNode plain = client.search("", EVERY_KIND_OF_HIT).at(place);
        assertThat(plain.at("/inner_hits/o/hits/total/value").asInt()).isOne();
        assertThat(plain.findValues("matched_queries")).isNotEmpty().allMatch(JsonNode::isArray);
    }

    @Test
    void aNestedObjectAmongTopHitsIsNotSaidToHaveNoMatches() {
        JsonNode hits = rig.node("client").search("", EVERY_KIND_OF_HIT).at("/aggregations/offers/best/hits/hits");
        assertThat(hits).hasSize(3).noneMatch(hit -> hit.has("inner_hits"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"'post_filter':%s", "'rescore':{'query':{'rescore_query':%s}}"})
    void innerHitsListTheQueriesAboutThemThatFollowTheMainOne(String place) {
        String later = """
                {'bool':{'should':[{'match_all':{'_name':'document'}},
                  {'nested':{'path':'o.i','query':{'match_all':{'_name':'deeper'}}}},
                  {'nested':{'path':'o','query':{'range':{'o.price':{'lt':2,'_name':'cheap'}}}}}]}}""";
        JsonNode hit = rig.node("client")
                .search("", """
                {'query':{'bool':{'must':[
                  {'nested':{'path':'o','query':{'match_all':{'_name':'sibling'}}}},
                  {'nested':{'path':'o','inner_hits':{'sort':'o.price'},
                    'query':{'range':{'o.price':{'lt':3,'_name':'own'}}}}}]}},%s}""".formatted(place.formatted(later)))
                .at("/hits/hits/0");
        JsonNode objects = hit.at("/inner_hits/o/hits/hits");
        assertThat(objects.at("/0/matched_queries")).map(JsonNode::asText).containsExactlyInAnyOrder("own", "cheap");
        assertThat(objects.at("/1/matched_queries")).map(JsonNode::asText).containsExactly("own");
        assertThat(hit.path("matched_queries")).map(JsonNode::asText).contains("document");
    }

    private static String collateMatch(String query) {
        return rig.node("client")
                .search(
                        "",
                        "{'suggest':{'s':{'text':'lether boots','phrase':{'field':'o.title','confidence':0,"
                                + "'collate':{'prune':true,'query':{'source':" + query + "}}}}}}")
                .at("/suggest/s/0/options")
                .valueStream()
                .filter(option -> option.path("text").asText().equals("leather boots"))
                .findFirst()
                .orElseThrow()
                .path("collate_match")
                .asText();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                PHRASE,
                "{'nested':{'path':'o','query':" + PHRASE + "}}",
                "{'bool':{'filter':[" + PHRASE + ",{'range':{'o.price':{'lt':2}}}]}}",
                "{'function_score':{'query':" + PHRASE + "}}",
                "{'match':{'o.title':{'query':'{{suggestion}}','fuzziness':1}}}",
                "{'match_phrase_prefix':{'o.title':'{{suggestion}}'}}",
                "{'simple_query_string':{'query':'{{suggestion}}'}}",
                "{'multi_match':{'query':'{{suggestion}}','type':'cross_fields','fields':['t','o.title']}}"
            })
    void collateFindsANestedObject(String query) {
        assertThat(collateMatch(query)).isEqualTo("true");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'o.price':2", "'o.price':9", "'g':'x'"})
    void collateNeedsOneLiveObjectToMatchAllOfIt(String term) {
        assertThat(collateMatch("{'bool':{'must':[" + PHRASE + ",{'term':{" + term + "}}]}}"))
                .isEqualTo("false");
    }
}
