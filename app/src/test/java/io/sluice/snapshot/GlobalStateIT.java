package io.sluice.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a snapshot holds beside its indices. */
final class GlobalStateIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=1");

    private static final String GLOBAL = "{'include_global_state': true}";
    private static final String ONLY_GLOBAL = "{'include_global_state': true, 'indices': '-*'}";

    private record Stored(String path, String body) {}

    private static final List<Stored> STATE = List.of(
            new Stored(
                    "/_component_template/part",
                    "{'template': {'mappings': {'properties': {'n': {'type': 'short'}}}}}"),
            new Stored("/_index_template/whole", "{'index_patterns': ['new-*'], 'composed_of': ['part']}"),
            new Stored("/_template/old", "{'index_patterns': ['old-*']}"),
            new Stored(
                    "/_ltr/_featureset/set",
                    "{'featureset': {'features': [{'name': 'a', 'template': {'match_all': {}}}]}}"),
            new Stored("/_scripts/one", "{'script': {'lang': 'painless', 'source': '1'}}"),
            new Stored(
                    "/_search/pipeline/ranks",
                    "{'phase_results_processors': [{'score-ranker-processor': {'combination': {'technique': 'rrf'}}}]}"));

    @Test
    void aFeatureThatNoSearchCouldRunFailsItsValidation() {
        CLUSTER.createIndex("ranked", "{\"settings\": {\"number_of_replicas\": 0}}");
        TestCluster.Response answer = call("PUT", "/_ltr/_featureset/invalid", """
                {'featureset': {'features': [{'name': 'a', 'template': {'term': {'_index': 'ranked'}}}]},
                 'validation': {'index': 'ranked', 'params': {}}}""");
        call("DELETE", "/ranked", "").ok();
        assertThat(answer.status()).isEqualTo(400);
        assertThat(answer.body()).contains("[_index]");
    }

    @Test
    void aRestoreBringsBackAllThatItIsAskedForOrNothing() {
        CLUSTER.createIndex("items", "{\"settings\": {\"number_of_replicas\": 0}}");
        assertThat(take("early", "{'include_global_state': false}")).isFalse();
        for (Stored one : STATE) call("PUT", one.path(), one.body()).ok();
        List<String> saved = state();
        assertThat(take("full", "")).isTrue();
        assertThat(CLUSTER.get("/_snapshot/bucket/full?verbose=false").body())
                .contains("SUCCESS")
                .doesNotContain("start_time");
        assertThat(take("bare", "{'include_global_state': false}")).isFalse();
        for (Stored one : STATE.reversed()) call("DELETE", one.path(), "").ok();
        call("PUT", "/_scripts/one", "{'script': {'lang': 'painless', 'source': '2'}}")
                .ok();
        call("PUT", "/_scripts/later", "{'script': {'lang': 'painless', 'source': '3'}}")
                .ok();
        call("PUT", "/_index_template/rival", "{'index_patterns': ['new-*']}").ok();
        call("DELETE", "/items", "").ok();
        List<String> changed = state();

        assertRefused(restore("bare", GLOBAL), "taken without");
        assertRefused(restore("full", GLOBAL), "same priority");
        assertThat(CLUSTER.get("/items").status()).isEqualTo(404);
        restore("early", GLOBAL).ok();
        call("DELETE", "/items", "").ok();
        restore("full", "").ok();
        assertThat(state()).isEqualTo(changed);

        call("DELETE", "/_index_template/rival", "").ok();
        assertThat(restore("full", ONLY_GLOBAL)
                        .ok()
                        .at("/snapshot/shards/total")
                        .asText())
                .isEqualTo("0");
        assertThat(state()).isEqualTo(saved);
        CLUSTER.get("/_scripts/later").ok();

        for (Stored one : STATE.reversed()) call("DELETE", one.path(), "").ok();
        call("DELETE", "/items", "").ok();
        restore("full", GLOBAL).ok();
        assertThat(state()).isEqualTo(saved);
        CLUSTER.get("/items").ok();
    }

    private static List<String> state() {
        return STATE.stream().map(one -> CLUSTER.get(one.path()).body()).toList();
    }

    /** Returns whether it says that it has the global state. */
    private static boolean take(String name, String body) {
        return call("PUT", "/_snapshot/bucket/" + name + "?wait_for_completion=true", body)
                .ok()
                .at("/snapshot/include_global_state")
                .booleanValue();
    }

    private static TestCluster.Response restore(String name, String body) {
        return call("POST", "/_snapshot/bucket/" + name + "/_restore?wait_for_completion=true", body);
    }

    private static void assertRefused(TestCluster.Response response, String words) {
        assertThat(response.body()).contains(words);
        assertThat(response.status()).isEqualTo(400);
    }

    private static TestCluster.Response call(String method, String path, String body) {
        return CLUSTER.call(method, path, body.replace('\'', '"'));
    }
}
