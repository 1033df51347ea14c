package io.sluice.search;

import static io.sluice.search.SearchRig.assertFails;
import static io.sluice.search.SearchRig.ids;
import static io.sluice.search.SearchRig.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.index.IndexResources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Suggesters, likeness, names and the rarer ways to score, over shards that lie on two nodes. */
class FindingTest {
    private static SearchRig rig;

    @BeforeAll
    static void open(@TempDir Path root) throws IOException {
        rig = new SearchRig(root, 2, 2, new IndexResources(), """
                {"properties": {"title": {"type": "text"}, "note": {"type": "text", "similarity": "boolean"},
                  "price": {"type": "integer"}, "brand": {"type": "keyword"}, "place": {"type": "geo_point"},
                  "sales": {"type": "rank_feature"}, "clicks": {"type": "rank_features"}, "hint": {"type": "completion"}}}""");
        rig.load(
                "{'title':'black leather boots','note':'new new','price':40,'brand':'b','sales':8,'hint':['Boots','Bootees'],'place':'0,0'}",
                "{'title':'brown leather boots','note':'new and boxed','price':30,'brand':'a','sales':24,'hint':{'input':'Boots','weight':900},'place':'0,1'}",
                "{'title':'black leather belt','price':20,'hint':'Belt','brand':['a','c'],'clicks':{'belt':4}}",
                "{'title':'feather pillow','price':10}");
    }

    @AfterAll
    static void close() throws IOException {
        rig.close();
    }

    private static JsonNode search(String body) {
        return rig.node("client").request("search", "", body);
    }

    private static List<Double> scores(String body) {
        return search(body).findValues("_score").stream()
                .map(JsonNode::asDouble)
                .toList();
    }

    @Test
    void aTermsFrequencyIsThatOfAllShardsAndFacetsComeBesideIt() {
        JsonNode answer = search(
                "{'suggest':{'s':{'text':'a Lether','term':{'field':'title'}}},'aggs':{'top':{'max':{'field':'price'}}}}");
        assertThat(answer.at("/suggest/s/1/options").findValuesAsText("text")).containsExactly("leather");
        assertThat(answer.at("/suggest/s/1/options/0/freq").asInt()).isEqualTo(3);
        assertThat(answer.at("/aggregations/top/value").asInt()).isEqualTo(40);
    }

    @Test
    void aFuzzyCompletionWeighsEachLetterThatWasTypedRightly() {
        String body =
                "{'suggest':{'c':{'prefix':'%s','completion':{'field':'hint','skip_duplicates':true,'fuzzy':%s}}}}";
        assertThat(search(body.formatted("boost", true))
                        .at("/suggest/c/0/options")
                        .findValuesAsText("text"))
                .containsExactly("Boots", "Bootees");
        assertThat(scores(body.formatted("boost", true))).containsExactly(2_700.0, 3.0);
        assertThat(scores(body.formatted("boost", false))).isEmpty();
        assertThat(scores(body.formatted("belts", "{'fuzziness':1}"))).containsExactly(4.0);
        assertThat(scores(body.formatted("melt", true))).isEmpty();
        assertFails(search(body.formatted("b".repeat(300), true)), 400, "256 bytes");
    }

    @Test
    void collatingDropsOrMarksAPhraseThatFindsNothing() {
        String body = """
                {'suggest':{'text':'%s','s':{'phrase':{'field':'title','size':1,'highlight':{'pre_tag':'<','post_tag':'>'},
                 'collate':{'prune':%s,'query':{'source':{'match_phrase':{'title':'{{suggestion}}'}}}}}}}}""";
        assertThat(search(body.formatted("lether belt", false)).findValuesAsText("highlighted"))
                .containsExactly("<leather> belt");
        assertThat(search(body.formatted("lether pillow", false)).at("/suggest/s/0/options"))
                .isEqualTo(json("[]"));
        assertThat(search(body.formatted("lether pillow", true)).findValuesAsText("collate_match"))
                .containsExactly("false");
    }

    @Test
    void aLikedDocumentFindsOthersButNotItselfOrByUnlikedWords() {
        String body = """
                {'sort':'price','query':{'more_like_this':{'fields':['title'],'min_term_freq':1,'min_doc_freq':1,
                 'like':{'_id':'0','doc':{'title':'Black boots'}},'unlike':'%s'}}}""";
        assertThat(ids(search(body.formatted("")))).containsExactly("2", "1");
        assertThat(ids(search(body.formatted("black")))).containsExactly("1");
        assertThat(ids(search(body.formatted("")
                        .replace(
                                "'doc':{'title':'Black boots'}",
                                "'_index':" + search("{}").findValue("_index")))))
                .containsExactly("2", "1");
    }

    @Test
    void aHitListsTheNamedQueriesThatItMatches() {
        JsonNode hits = search("""
                {'sort':'price','query':{'bool':{'should':[{'match':{'title':{'query':'belt','_name':'belt'}}},{'match_all':{}}]}}}""").at("/hits/hits");
        assertThat(hits.findValues("matched_queries")).containsExactly(json("['belt']"));
        assertThat(hits.get(1).has("matched_queries")).isTrue();
    }

    @Test
    void rescoringReachesPastThePageButNotPastItsWindow() {
        String body = "{'size':1,'rescore':{'window_size':%d,'query':{'rescore_query':{'match':{'title':'pillow'}}}}}";
        assertThat(ids(search(body.formatted(2)))).containsExactly("3");
        assertThat(ids(search(body.formatted(1)))).containsExactly("0");
    }

    @Test
    void featuresPlacesSimilaritiesAndIndicesScore() {
        assertThat(scores("{'query':{'rank_feature':{'field':'sales','saturation':{'pivot':8}}}}"))
                .containsExactly(0.75, 0.5);
        assertThat(scores("{'query':{'rank_feature':{'field':'clicks.belt','linear':{}}}}"))
                .containsExactly(4.0);
        assertThat(scores("{'query':{'match':{'note':'new'}},'indices_boost':[{'*':3}]}"))
                .containsExactly(3.0, 3.0);
        assertThat(scores("{'query':{'function_score':{'exp':{'place':{'origin':'0,0','scale':'111.195km'}}}}}")
                        .getLast())
                .isCloseTo(0.5, within(1e-4));
    }

    @Test
    void aSeedFixesARandomOrder() {
        String body = "{'size':%d,'query':{'function_score':{'random_score':{'seed':%d,'field':'price'}}}}";
        assertThat(scores(body.formatted(4, 1)))
                .hasSize(4)
                .doesNotHaveDuplicates()
                .allMatch(score -> score >= 0 && score < 1)
                .isEqualTo(scores(body.formatted(5, 1)))
                .isNotEqualTo(scores(body.formatted(4, 2)));
    }

    @Test
    void completionsComeHeaviestFirstAndOnceForADocument() {
        JsonNode options = search("{'suggest':{'s':{'prefix':'BOO','completion':{'field':'hint'}}}}")
                .at("/suggest/s/0/options");
        assertThat(options.findValuesAsText("text")).containsExactly("Boots", "Bootees");
        assertThat(options.findValuesAsText("_id")).containsExactly("1", "0");
    }

    @Test
    void compositePagesFollowEachOtherAcrossShards() {
        String body = """
                {'aggs':{'a':{'composite':{'size':2,'after':%s,'sources':[{'b':{'terms':{'field':'brand','missing_bucket':true}}}]},
                 'aggs':{'p':{'percentiles':{'field':'price','percents':[100]}}}}}}""";
        JsonNode first = search(body.formatted("null")).at("/aggregations/a");
        assertThat(first.findValuesAsText("doc_count")).containsExactly("1", "2");
        assertThat(first.findValuesAsText("100.0")).containsExactly("10.0", "30.0");
        assertThat(search(body.formatted(first.get("after_key")))
                        .at("/aggregations/a/buckets")
                        .findValuesAsText("b"))
                .containsExactly("b", "c");
    }

    @Test
    void aQueryIsValidatedOrExplainedAndFieldsAreDescribed() {
        RigNode node = rig.node("client");
        String cheap = "{'query':{'range':{'price':{'lte':%s,'boost':2}}}}";
        assertThat(node.request("validate_query", "", cheap.formatted(20))
                        .get("valid")
                        .asBoolean())
                .isTrue();
        assertThat(node.request("validate_query", "explain=true", cheap.formatted("'few'"))
                        .get("error")
                        .asText())
                .contains("few");
        String id = "index=" + search("{}").findValue("_index").asText() + "&id=";
        assertThat(node.request("explain", id + 2, cheap.formatted(20))
                        .at("/explanation/value")
                        .asInt())
                .isEqualTo(2);
        assertThat(node.request("explain", id + 1, cheap.formatted(20))
                        .get("matched")
                        .asBoolean())
                .isFalse();
        assertThat(node.request("field_caps", "fields=tit*", "").get("fields"))
                .isEqualTo(json("{'title':{'text':{'type':'text','searchable':true,'aggregatable':false}}}"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'sort':'price','rescore':{'query':{'rescore_query':{'match_all':{}}}}} | [rescore]
            {'rescore':{'window_size':10001}} | [window_size]
            {'suggest':{'s':{'text':'a','term':{'field':'none'}}}} | [none]
            {'suggest':{'s':{'text':'a','phrase':{'field':'title','collate':{'query':'{{#each}}'}}}}} | {{#each}}
            {'query':{'more_like_this':{'fields':['price'],'like':'a'}}} | [price]
            {'query':{'rank_feature':{'field':'price'}}} | [integer]
            """)
    void whatCannotBeDoneIsRefusedByName(String body, String named) {
        assertFails(search(body), 400, named);
    }
}
