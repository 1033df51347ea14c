package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.compare.Dice;
import io.sluice.index.IndexResources;
import io.sluice.query.WrappedQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every kind of query selects the same documents in every place of a search that takes one. */
class QueryPlacesTest {
    private static final String FIELDS = """
            "t": {"type": "text"}, "k": {"type": "keyword"}, "n": {"type": "long"}, "e": {"type": "boolean"}, "g": {"type": "geo_point"},
            "r": {"type": "rank_feature"}, "rs": {"type": "rank_features"}, "v": {"type": "knn_vector", "dimension": 2},
            "flat": {"type": "text", "similarity": "boolean"}""";
    private static final List<String> VALUES = List.of(
            "'t':'oak desk','k':'oak','n':9,'e':true,'g':[1,1],'r':2,'rs':{'a':2},'flat':'oak','v':[0,0]",
            "'t':'pine bed','k':'pine','n':1,'g':[50,50],'rs':{'b':2},'flat':'pine','v':[9,9]");

    /** A field's name follows {@code @}. Each matches the first of the values, and not the second. */
    private static final String KINDS = """
            {'term':{'@k':'oak'}}
            {'terms':{'@n':[8,9]}}
            {'terms':{'@k':['oak','ash']}}
            {'range':{'@n':{'gt':5}}}
            {'exists':{'field':'@e'}}
            {'prefix':{'@k':'oa'}}
            {'wildcard':{'@k':'o*k'}}
            {'regexp':{'@k':'o.k'}}
            {'fuzzy':{'@t':'oaks'}}
            {'match':{'@t':'oak'}}
            {'match_phrase':{'@t':'oak desk'}}
            {'match_phrase_prefix':{'@t':'oak de'}}
            {'match_bool_prefix':{'@t':'oak de'}}
            {'multi_match':{'query':'oak','fields':['@t','@flat'],'type':'cross_fields'}}
            {'query_string':{'query':'@t:oak'}}
            {'simple_query_string':{'query':'oak','fields':['@t']}}
            {'span_term':{'@t':'oak'}}
            {'span_or':{'clauses':[{'span_term':{'@t':'oak'}}]}}
            {'span_first':{'match':{'span_term':{'@t':'oak'}},'end':1}}
            {'span_near':{'clauses':[{'span_term':{'@t':'oak'}},{'span_term':{'@t':'desk'}}],'slop':0}}
            {'geo_distance':{'distance':'9km','@g':[1,1]}}
            {'geo_bounding_box':{'@g':{'top_left':[0,2],'bottom_right':[2,0]}}}
            {'geo_polygon':{'@g':{'points':[[0,0],[4,0],[0,4]]}}}
            {'rank_feature':{'field':'@r'}}
            {'rank_feature':{'field':'@r','log':{'scaling_factor':2},'boost':2}}
            {'rank_feature':{'field':'@rs.a'}}
            {'knn':{'@v':{'vector':[0,0],'max_distance':1}}}
            {'more_like_this':{'fields':['@t'],'like':'oak','min_term_freq':1,'min_doc_freq':1}}
            {'bool':{'must_not':{'term':{'@k':'pine'}}}}
            {'constant_score':{'filter':{'term':{'@k':'oak'}}}}
            {'dis_max':{'queries':[{'term':{'@k':'oak'}},{'match_none':{}}]}}
            {'boosting':{'positive':{'term':{'@k':'oak'}},'negative':{'match_all':{}},'negative_boost':0.5}}
            {'script':{'script':'doc[\\'@n\\'].value > 5'}}
            {'script':{'script':{'source':'doc.containsKey(\\'@n\\') && doc[\\'@n\\'].value > params.n','params':{'n':5}}}}
            {'script':{'script':{'source':'doc[params.k].value > params[\\'n\\']','params':{'k':'@n','n':5}}}}
            {'script':{'script':{'source':'for (f in params.n.keySet()) { return doc[f].value > 5 } return false','params':{'n':{'@n':1}}}}}
            {'bool':{'must_not':{'bool':{'must_not':{'bool':{'filter':[{'exists':{'field':'@e'}},{'script':{'script':'doc[\\'@e\\'].value'}}]}}}}}}
            {'bool':{'filter':{'exists':{'field':'@e'}},'must_not':{'script':{'script':'!doc[\\'@e\\'].value'}}}}
            {'bool':{'must_not':[{'term':{'@k':'pine'}},{'script':{'script':'!doc[\\'@e\\'].value'}}]}}
            {'bool':{'must_not':{'bool':{'filter':[{'range':{'@n':{'lt':5}}},{'script':{'script':'1 / (doc[\\'@n\\'].value - 9) == 0'}}]}}}}
            {'script_score':{'query':{'match_all':{}},'script':'doc[\\'@n\\'].value','min_score':5}}
            {'function_score':{'field_value_factor':{'field':'@n','missing':0},'min_score':5}}
            {'function_score':{'functions':[{'filter':{'rank_feature':{'field':'@r'}},'weight':9}],'min_score':5}}
            {'function_score':{'query':{'match':{'@flat':'oak'}},'min_score':0.99}}""";

    private static final String TOP = "'aggs':{'top':{'top_hits':{'size':9}}}";
    private static final String TWO_NEAREST_OBJECTS =
            "{'nested':{'path':'o','query':{'knn':{'o.v':{'vector':[9,9],'k':2}}}}}";
    private static final String NESTED_KNN =
            "{'query':{'nested':{'path':'o','query':{'knn':{'o.v':{'vector':[0,0],'k':9,'filter':#}}}}}}";

    /** The query goes in place of {@code #}. */
    private static final List<String> PLACES = List.of(
            "{'query':#}",
            "{'query':{'bool':{'filter':#}},'sort':'n'}",
            "{'query':{'bool':{'must_not':{'bool':{'must_not':#}}}}}",
            "{'post_filter':#}",
            "{'query':{'knn':{'v':{'vector':[0,0],'k':9,'filter':#}}}}",
            NESTED_KNN,
            "{'query':{'function_score':{'functions':[{'filter':#,'weight':9}]}},'min_score':5}",
            "{'query':{'boosting':{'positive':{'match_all':{}},'negative':#,'negative_boost':9}},'min_score':5}",
            "{'query':{'hybrid':{'queries':[#,{'match_none':{}}]}}}",
            "{'query':{'hybrid':{'filter':#,'queries':[{'match_all':{}},{'knn':{'v':{'vector':[0,0],'k':2}}}]}}}",
            "{'query':{'hybrid':{'filter':#,'queries':[" + TWO_NEAREST_OBJECTS + "]}}}",
            "{'size':0,'aggs':{'a':{'filter':#," + TOP + "}}}",
            "{'size':0,'aggs':{'a':{'filters':{'filters':[#]}," + TOP + "}}}");

    private static SearchRig rig;

    @BeforeAll
    static void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 1, 2, new IndexResources(), """
                {"properties": {%s, "o": {"type": "nested", "properties": {%s}}}}""".formatted(FIELDS, FIELDS));
        rig.load(IntStream.range(0, 4)
                .mapToObj(i -> "{%s,'o':{%s}}".formatted(VALUES.get(i / 2), VALUES.get(i % 2)))
                .toArray(String[]::new));
    }

    @AfterAll
    static void close() throws IOException {
        rig.close();
    }

    static Stream<String> kinds() {
        return KINDS.lines();
    }

    private static void assertSelects(String place, String query, Predicate<JsonNode> chosen, String... ids) {
        String body = place.replace("#", query);
        JsonNode answer = rig.node("client").search("", body);
        JsonNode hits = (answer.has("aggregations") ? answer.findPath("top") : answer).at("/hits/hits");
        assertThat(hits.valueStream().filter(chosen).map(hit -> hit.path("_id").asText()))
                .as(body)
                .containsExactlyInAnyOrder(ids);
    }

    private static void assertSelectsEverywhere(String query, String... ids) {
        for (String place : PLACES) assertSelects(place, query, _ -> true, ids);
        var _ = rig.catalog.update(
                old -> old.with(rig.catalog.index().withAliases(Dice.json("{'some':{'filter':" + query + "}}"))));
        for (String asked : List.of("{'match_all':{}}", "{'knn':{'v':{'vector':[9,9],'k':2}}}", TWO_NEAREST_OBJECTS)) {
            JsonNode answer = rig.node("client")
                    .search(
                            "index=some",
                            "{'query':" + asked
                                    + ",'aggs':{'all':{'global':{},'aggs':{'top':{'top_hits':{'sort':'n','track_scores':true}}}}}}");
            assertThat(SearchRig.ids(answer)).as("%s through %s", asked, query).containsExactlyInAnyOrder(ids);
            assertThat(answer.findPath("top").findValuesAsText("_id")).containsExactlyInAnyOrder(ids);
            assertThat(answer.findPath("top").findValuesAsText("_score")).containsOnly("1.0");
        }
        assertSelects("{'query':{'wrapper':{'query':'#'}}}", WrappedQuery.wrap(SearchRig.json(query)), _ -> true, ids);
        assertSelects(
                "{'rescore':{'query':{'rescore_query':{'constant_score':{'filter':#}}}}}",
                query,
                hit -> hit.path("_score").asDouble() > 1,
                ids);
        assertSelects(
                "{'query':{'bool':{'should':[{'match_all':{}},{'bool':{'must':#,'_name':'it'}}]}}}",
                query,
                hit -> hit.has("matched_queries"),
                ids);
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void aboutTheDocument(String kind) {
        assertSelectsEverywhere(kind.replace("@", ""), "0", "1");
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void aboutANestedObject(String kind) {
        String query = kind.replace("@", "o.");
        assertSelectsEverywhere("{'nested':{'path':'o','query':" + query + "}}", "0", "2");
        assertSelects(NESTED_KNN, query, _ -> true, "0", "2");
        assertSelects(
                "{'aggs':{'o':{'nested':{'path':'o'},'aggs':{'a':{'filter':#," + TOP + "}}}}}",
                query,
                _ -> true,
                "0",
                "2");
        assertSelects(
                "{'sort':{'o.n':{'missing':0,'nested':{'path':'o','filter':#}}}}",
                query,
                hit -> hit.at("/sort/0").asLong() > 0,
                "0",
                "2");
    }

    @Test
    void oneScriptAboutBothLevelsIsRefusedInTheFilterOfNestedVectors() {
        String body = NESTED_KNN.replace("#", "{'script':{'script':'doc[\\'n\\'].size() == doc[\\'o.n\\'].size()'}}");
        SearchRig.assertFails(rig.node("client").request("search", "", body), 400, "may join fields");
    }

    @ParameterizedTest
    @MethodSource("kinds")
    void aboutBothInTheFilterOfNestedVectors(String kind) {
        String without = "{'bool':{'filter':%s,'must_not':%s}}";
        String ofRoot = kind.replace("@", "");
        String ofObject = kind.replace("@", "o.");
        assertSelects(NESTED_KNN, without.formatted(ofRoot, ofObject), _ -> true, "1");
        assertSelects(NESTED_KNN, without.formatted(ofObject, ofRoot), _ -> true, "2");
    }
}
