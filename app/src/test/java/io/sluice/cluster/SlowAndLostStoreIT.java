package io.sluice.cluster;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import io.sluice.launch.TestCluster.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

final class SlowAndLostStoreIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @BeforeEach
    void stock() {
        cluster.createIndex("items", "{\"settings\": {\"number_of_shards\": 1, \"number_of_replicas\": 2}}");
        cluster.call("PUT", "/items/_doc/1?refresh=true", "{\"similar\": [\"1\"]}")
                .ok();
        cluster.call("PUT", "/_scripts/all", "{\"script\": {\"lang\": \"painless\", \"source\": \"true\"}}")
                .ok();
    }

    @Test
    void aWriterWithASlowStoreHandsOverAndNoWriteFails() {
        String slow = cluster.primaryOf("items", 0);
        cluster.storeFaults("{\"clients\": [\"" + slow + "\"], \"latencyMs\": 1050}");
        List<Integer> statuses = new ArrayList<>();
        eventually(() -> {
            statuses.add(cluster.call("POST", "/items/_doc", "{}").status());
            assertThat(cluster.primaryOf("items", 0)).isNotEqualTo(slow);
        });
        assertThat(statuses).containsOnly(201);
        assertThat(cluster.get("/_cluster/health").ok().at("/problems/0/node").asText())
                .isEqualTo(slow);
    }

    @Test
    void theOperatorCanKeepTheShopOpenThroughAnOutage() throws InterruptedException {
        cluster.storeFaults("{\"outage\": \"blackhole\"}");
        // Past every lease that the nodes hold.
        Thread.sleep(18_000);
        assertThat(search("node-1", "").status()).isEqualTo(503);

        assertThat(cluster.get("/items/_doc/1?realtime=false").status()).isEqualTo(503);
        assertThat(cluster.get("/items/_doc/1?realtime=false&max_staleness=1m")
                        .ok()
                        .path("staleness_millis")
                        .asLong())
                .isBetween(18_000L, 60_000L);

        assertThat(setDefault("\"30m\"").ok().path("acknowledged").asBoolean()).isTrue();
        for (String node : cluster.nodeNames()) {
            JsonNode answer = search(node, "").ok();
            assertThat(answer.at("/hits/total/value").asInt()).isOne();
            assertThat(answer.path("staleness_millis").asLong()).isGreaterThan(18_000);
            assertThat(search(node, "?max_staleness=10s").status()).isEqualTo(503);
            assertThat(cluster.callOn(node, "GET", "/_ready", "").status()).isEqualTo(200);
            assertThat(defaultOn(node)).isEqualTo("30m");
            JsonNode page = cluster.callOn(node, "POST", "/items/_mget?realtime=false", "{\"ids\": [1, 2]}")
                    .ok();
            assertThat(page.path("docs").findValuesAsText("found")).containsExactly("true", "false");
            assertThat(page.path("staleness_millis").asLong()).isGreaterThan(18_000);
        }
        String lookup = """
                {"query": {"terms": {"_id": {"index": "items", "id": "1", "path": "similar"}}}}""";
        JsonNode similar = cluster.call("POST", "/items/_search", lookup).ok();
        assertThat(similar.at("/hits/total/value").asInt()).isOne();
        assertThat(similar.path("staleness_millis").asLong()).isGreaterThan(18_000);
        assertThat(cluster.call("POST", "/items/_explain/1", lookup)
                        .ok()
                        .path("matched")
                        .asBoolean())
                .isTrue();

        setDefault("null").ok();
        assertThat(search("node-2", "").status()).isEqualTo(503);
    }

    @Test
    void aDefaultThatIsSetAheadOutlastsRestartsAndPrefersFreshCopies() {
        assertThat(setDefault("\"5s\"").status()).isEqualTo(400);
        setDefault("\"90s\"").ok();
        cluster.nodeNames().forEach(cluster::kill);
        cluster.wipe("node-3");
        cluster.start(cluster.nodeNames().toArray(String[]::new));
        eventually(() -> assertThat(defaultOn("node-3")).isEqualTo("90s"));
        cluster.awaitGreen();

        String cutOff = cluster.nodesHolding("items", 0, false).getFirst();
        cluster.storeFaults("{\"clients\": [\"" + cutOff + "\"], \"outage\": \"refuse\"}");
        cluster.callOn(cluster.primaryOf("items", 0), "PUT", "/items/_doc/2", "{}")
                .ok();
        // Until the limit has passed its copy may answer any search. Its own node may give the catalog's age instead.
        // And the primary's node would remember the refusals, and not ask that copy in the last search.
        String third = cluster.nodesHolding("items", 0, false).stream()
                .filter(node -> !node.equals(cutOff))
                .findAny()
                .orElseThrow();
        eventually(() -> assertThat(search(third, "?preference=_only_nodes:" + cutOff)
                        .ok()
                        .path("staleness_millis")
                        .asLong())
                .isGreaterThan(12_000));
        assertThat(search(cutOff, "?preference=_only_local")
                        .ok()
                        .path("staleness_millis")
                        .asLong())
                .isGreaterThan(12_000);
        JsonNode answer = search(cluster.primaryOf("items", 0), "?preference=_prefer_nodes:" + cutOff)
                .ok();
        assertThat(answer.at("/hits/total/value").asInt()).isEqualTo(2);
        assertThat(answer.has("staleness_millis")).isFalse();
    }

    private Response search(String node, String parameters) {
        return cluster.callOn(
                node,
                "POST",
                "/items/_search" + parameters,
                "{\"query\": {\"script\": {\"script\": {\"id\": \"all\"}}}}");
    }

    private Response setDefault(String json) {
        return cluster.call(
                "PUT", "/_cluster/settings", "{\"persistent\": {\"search.default_max_staleness\": " + json + "}}");
    }

    private String defaultOn(String node) {
        return cluster.callOn(node, "GET", "/_cluster/health", "")
                .ok()
                .path("default_max_staleness")
                .asText();
    }
}
