package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each way of making an index meets the catalog's rules, and is refused before it has begun. */
final class CatalogRulesIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=1");

    private static final String SET = "{'synonyms_set': [{'synonyms': 'sofa, couch'}]}";
    private static final String OFTEN = "{'settings': {'snapshot.interval': '1h', 'snapshot.retention': '14d'}}";

    private static String naming(String set, String filters) {
        return """
                {'settings': {'analysis': {
                  'filter': {'live': {'type': 'synonym_graph', 'synonyms_set': '%s', 'updateable': true}},
                  'analyzer': {'asking': {'tokenizer': 'standard', 'filter': [%s 'live']}}}}}""".formatted(set, filters);
    }

    @Test
    void aRebuildCannotNameAMissingSet() {
        call("PUT", "/source", "").ok();
        assertRefused(call("POST", "/source/_rebuild/target", naming("absent", "")), "[absent], which does not exist");
        assertThat(CLUSTER.get("/target").status()).isEqualTo(404);
    }

    @Test
    void aSetStaysWhileATemplateNamesIt() {
        String template = "{'index_patterns': 'orders-*', 'template': " + naming("kept", "") + "}";
        assertRefused(call("PUT", "/_index_template/orders", template), "[kept], which does not exist");
        call("PUT", "/_synonyms/kept", SET).ok();
        call("PUT", "/_index_template/orders", template).ok();
        assertRefused(call("DELETE", "/_synonyms/kept", ""), "[orders]");
        call("DELETE", "/_index_template/orders", "").ok();
        call("DELETE", "/_synonyms/kept", "").ok();
    }

    @Test
    void noNewIndexTakesTheSchedulesPastTheirLimit() {
        call("PUT", "/plain", "").ok();
        call("PUT", "/saved", OFTEN).ok();
        assertRefused(call("PUT", "/second", OFTEN), "together");
        assertRefused(call("PUT", "/plain/_clone/second", OFTEN), "together");
        assertRefused(call("POST", "/plain/_rebuild/second", OFTEN), "together");
        call("PUT", "/_snapshot/bucket/night?wait_for_completion=true", "{'indices': 'plain'}")
                .ok();
        String renamed = "{'rename_pattern': 'plain', 'rename_replacement': 'second', "
                + OFTEN.substring(1).replace("settings", "index_settings");
        assertRefused(call("POST", "/_snapshot/bucket/night/_restore", renamed), "together");
    }

    @Test
    void aRuleIsNotFoundOnlyOnceNoEarlierWriteOfTheCatalogCanLand() {
        call("PUT", "/_synonyms/doubt", SET).ok();
        CLUSTER.storeFaults("{\"rules\": [{\"methods\": [\"PUT\"], \"keyPattern\": \"^catalog\", \"hold\": true}]}");
        try {
            for (String rule : new String[] {"doubt/absent", "absent/absent"})
                assertThat(call("DELETE", "/_synonyms/" + rule + "?master_timeout=500ms", "")
                                .status())
                        .isEqualTo(503);
        } finally {
            CLUSTER.storeFaults("{}");
        }
        assertThat(call("DELETE", "/_synonyms/doubt/absent", "").status()).isEqualTo(404);
    }

    @Test
    void rulesThatAnIndexLeavesOutAlreadyStopNoChangeOfTheirSet() {
        String rules = "{'synonyms_set': [{'id': 'it', 'synonyms': 'it, tech'}, {'id': 'in', 'synonyms': 'in, inch'}]}";
        call("PUT", "/_synonyms/stopped", rules).ok();
        call("PUT", "/late", naming("stopped", "'stop',")).ok();
        call("PUT", "/_synonyms/stopped/sound", "{'synonyms': 'sofa, couch'}").ok();
        assertRefused(call("PUT", "/_synonyms/stopped/the", "{'synonyms': 'the, thee'}"), "the, thee");
        call("DELETE", "/_synonyms/stopped/it", "").ok();
        call("DELETE", "/_synonyms/stopped/in", "").ok();
    }

    private static void assertRefused(TestCluster.Response response, String words) {
        assertThat(response.body()).contains(words);
        assertThat(response.status()).isEqualTo(400);
    }

    private static TestCluster.Response call(String method, String path, String body) {
        return CLUSTER.call(method, path, body.replace('\'', '"'));
    }
}
