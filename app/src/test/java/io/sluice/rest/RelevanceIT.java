package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Sets of synonyms and search templates, as a client manages them. */
final class RelevanceIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=2");

    private static final String INDEX = """
            {'settings': {'number_of_shards': 2, 'analysis': {
              'filter': {'live': {'type': 'synonym_graph', 'synonyms_set': 'shop', 'updateable': true}},
              'analyzer': {'asking': {'tokenizer': 'standard', 'filter': ['lowercase', 'stop', 'live']}}}},
             'mappings': {'properties': {'title': {'type': 'text', 'analyzer': 'standard', 'search_analyzer': 'asking'}}}}""";
    private static final String SOFA = "{'query': {'match': {'title': 'sofa'}}}";

    @Test
    void aSetChangesWhileItsIndexIsOpenAndGoesWithItsSnapshots() {
        assertRefused(call("PUT", "/items", INDEX), "does not exist");
        assertThat(put("{'id': 'one', 'synonyms': 'sofa, couch'}").status()).isEqualTo(201);
        call("PUT", "/items", INDEX).ok();
        for (String title : List.of("sofa", "couch", "settee", "divan"))
            call("PUT", "/items/_doc/" + title, "{'title': '" + title + "'}").ok();
        call("POST", "/items/_refresh", "").ok();
        assertThat(found()).containsOnly("sofa", "couch");

        assertRefused(put("{'synonyms': 'sofa, divan'}, {'synonyms': 'a => b => c'}"), "line 2");
        assertRefused(put("{'synonyms': 'sofa, divan'}, {'synonyms': 'the, an'}"), "line 2");
        assertRefused(call("DELETE", "/_synonyms/shop", ""), "[items]");
        assertThat(found()).containsOnly("sofa", "couch");

        call("PUT", "/_synonyms/shop/two", "{'synonyms': 'sofa, settee'}").ok();
        assertThat(found()).containsOnly("sofa", "couch", "settee");
        call("DELETE", "/_synonyms/shop/one", "").ok();
        assertThat(found()).containsOnly("sofa", "settee");
        assertThat(CLUSTER.get("/_synonyms").body())
                .isEqualTo("{'count':1,'results':[{'synonyms_set':'shop','count':1}]}".replace('\'', '"'));
        assertThat(call("POST", "/items/_analyze", "{'analyzer': 'asking', 'text': 'sofa'}")
                        .body())
                .contains("settee");

        String saved = CLUSTER.get("/_synonyms/shop").body();
        call("PUT", "/_snapshot/bucket/bare?wait_for_completion=true", "{'include_global_state': false}")
                .ok();
        assertThat(call("POST", "/items/_delete_by_query", SOFA)
                        .ok()
                        .get("deleted")
                        .asInt())
                .isEqualTo(2);
        call("DELETE", "/items", "").ok();
        call("DELETE", "/_synonyms/shop", "").ok();
        call("POST", "/_snapshot/bucket/bare/_restore?wait_for_completion=true", "")
                .ok();
        assertThat(CLUSTER.get("/_synonyms/shop").body()).isEqualTo(saved).contains("sofa, settee");
        assertThat(found()).containsOnly("sofa", "settee");
    }

    @Test
    void aTemplateIsStoredReplacedAndDeletedAsAScriptIs() throws IOException {
        assertThat(ManualExamples.run("docs/use/templates.md", CLUSTER)).isEqualTo(2);
        String search = "{'id': 'by-words', 'params': {'words': 'desk'}}";
        assertThat(call("POST", "/shop/_search/template", search).ok().findValuesAsText("_id"))
                .containsExactly("1");
        call(
                        "PUT",
                        "/_scripts/by-words",
                        "{'script': {'lang': 'mustache', 'source': {'query': {'ids': {'values': '{{words}}'}}}}}")
                .ok();
        assertThat(call("POST", "/shop/_search/template", search).ok().findValuesAsText("_id"))
                .isEmpty();
        call("PUT", "/_scripts/by-words", "{'script': {'lang': 'painless', 'source': '1'}}")
                .ok();
        assertRefused(call("POST", "/_render/template", search), "not a search template");
        call("PUT", "/_scripts/by-words", "{'script': {'lang': 'mustache', 'source': {}}}")
                .ok();
        assertThat(CLUSTER.get("/_scripts/by-words").body()).contains("mustache");
        call("DELETE", "/_scripts/by-words", "").ok();
        assertThat(CLUSTER.get("/_scripts/by-words").status()).isEqualTo(404);
    }

    private static TestCluster.Response put(String rules) {
        return call("PUT", "/_synonyms/shop", "{'synonyms_set': [" + rules + "]}");
    }

    private static List<String> found() {
        return call("POST", "/items/_search", SOFA).ok().findValuesAsText("_id");
    }

    private static void assertRefused(TestCluster.Response response, String words) {
        assertThat(response.body()).contains(words);
        assertThat(response.status()).isEqualTo(400);
    }

    private static TestCluster.Response call(String method, String path, String body) {
        return CLUSTER.call(method, path, body.replace('\'', '"'));
    }
}
