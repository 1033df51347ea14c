package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import io.sluice.launch.TestCluster.Response;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Index templates on a real cluster. Single quotes stand for double ones. */
class IndexTemplatesIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private static Response put(String path, String body) {
        return CLUSTER.call("PUT", path, body.replace('\'', '"'));
    }

    private static void assertRefused(Response response, String reason) {
        assertThat(response.status()).isEqualTo(400);
        assertThat(response.body()).contains(reason);
    }

    private static String text(JsonNode json, String pointer) {
        return json.at(pointer).toString().replace('"', '\'');
    }

    @Test
    void legacyTemplatesBlendByOrderOnAFirstWriteToAnotherNode() {
        put("/_template/low", """
                {'index_patterns': 'log-*', 'settings': {'number_of_shards': 2, 'number_of_replicas': 0},
                 'mappings': {'properties': {'a': {'type': 'long'}, 'b': {'type': 'long'}}}, 'aliases': {'{index}-all': {}}}""").ok();
        put("/_template/high?order=1", """
                {'index_patterns': 'log*', 'settings': {'number_of_shards': 3},
                 'mappings': {'properties': {'a': {'type': 'keyword', 'index': false}}}}""").ok();

        CLUSTER.callOn(CLUSTER.nodeNames().getLast(), "PUT", "/log-1/_doc/1", "{}")
                .ok();

        JsonNode index = CLUSTER.get("/log-1").ok().get("log-1");
        assertThat(text(index, "/settings/index/number_of_shards")).isEqualTo("'3'");
        assertThat(text(index, "/settings/index/number_of_replicas")).isEqualTo("'0'");
        assertThat(text(index, "/mappings/properties"))
                .isEqualTo("{'a':{'type':'keyword','index':false},'b':{'type':'long'}}");
        assertThat(text(index, "/aliases")).isEqualTo("{'log-1-all':{}}");
        CLUSTER.call("DELETE", "/_template/lo*", "").ok();
        assertThat(CLUSTER.call("HEAD", "/_template/low", "").status()).isEqualTo(404);
        assertThat(CLUSTER.call("HEAD", "/_template/high", "").status()).isEqualTo(200);
    }

    @Test
    void theComposableTemplateOfHighestPriorityAloneApplies() {
        String fields = "'mappings': {'properties': {'%s': {'type': 'keyword', 'ignore_above': 5}}}";
        put("/_template/old", "{'index_patterns': 'shop*', " + fields.formatted("old") + "}")
                .ok();
        put("/_index_template/weak", "{'index_patterns': 'shop*', 'template': {" + fields.formatted("weak") + "}}")
                .ok();
        put("/_component_template/a", "{'template': {" + fields.formatted("a") + "}}")
                .ok();
        put("/_component_template/b", "{'template': {" + fields.formatted("b") + "}}")
                .ok();
        assertRefused(put("/_index_template/strong", "{'index_patterns': 'sh*-1'}"), "same priority");
        put("/_index_template/strong", "{'index_patterns': 'sh*-1', 'priority': 1, 'composed_of': ['a', 'b']}")
                .ok();

        put("/shop-1", "{'mappings': {'properties': {'b': {'type': 'long'}}}}").ok();

        JsonNode mapped = CLUSTER.get("/shop-1").ok().at("/shop-1/mappings/properties");
        assertThat(mapped.fieldNames()).toIterable().containsExactly("a", "b");
        assertThat(text(mapped, "/b")).isEqualTo("{'type':'long'}");
        assertRefused(CLUSTER.call("DELETE", "/_component_template/a", ""), "still in use");
    }

    @Test
    void aFirstWriteIsJudgedByTheTemplate() {
        put("/_index_template/strict", """
                {'index_patterns': 'strict-*', 'template': {'mappings':
                  {'dynamic': 'strict', 'properties': {'raw': {'type': 'object', 'enabled': false}}}}}""").ok();

        assertRefused(put("/strict-1/_doc/1", "{'other': 1}"), "strict");
        assertThat(CLUSTER.get("/strict-1").status()).isEqualTo(404);
        put("/strict-1/_doc/1", "{'raw': [1, {'a': 2}]}").ok();
    }

    @Test
    void mistakesAreRefusedWhenTheTemplateIsStored() {
        assertRefused(put("/_index_template/bad", "{'index_patterns': 'bad', 'data_stream': {}}"), "data streams");
        assertRefused(put("/_index_template/bad", "{'index_patterns': 'bad', 'composed_of': ['none']}"), "[none]");
        assertRefused(
                put("/_template/bad", "{'index_patterns': 'bad', 'mappings': {'properties': {'a': {'type': 'oak'}}}}"),
                "oak");
        assertRefused(put("/_template/bad", "{'index_patterns': 'bad', 'aliases': {'a b': {}}}"), "Invalid alias name");
    }
}
