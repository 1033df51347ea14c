package io.sluice.cluster;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What nodes say and do while they hear from no controller. */
final class MembersIT {
    private static final String ALONE = "{\"settings\":{\"number_of_replicas\":0}}";

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=3");

    private String controller(String asked) {
        return cluster.callOn(asked, "GET", "/_cat/nodes?format=json", "")
                .ok()
                .valueStream()
                .filter(row -> row.path("cluster_manager").asText().equals("*"))
                .map(row -> row.path("name").asText())
                .findFirst()
                .orElse("");
    }

    private boolean acknowledges(String node, String method, String path, String body) {
        return cluster.callOn(node, method, path, body)
                .ok()
                .path("acknowledged")
                .asBoolean();
    }

    @Test
    void aNodeThatWakesUsesNoAliasThatWasSwappedMeanwhile() throws Exception {
        for (String index : List.of("blue", "green")) {
            cluster.createIndex(index, ALONE);
            cluster.call("PUT", "/" + index + "/_doc/1?refresh=true", "{}").ok();
        }
        cluster.call("PUT", "/blue/_alias/shop", "").ok();
        String writer = cluster.primaryOf("blue", 0);
        eventually(() -> assertThat(controller(writer)).isNotIn("", writer));
        String awake = controller(writer);
        String sleeper = cluster.nodeNames().stream()
                .filter(node -> !node.equals(awake) && !node.equals(writer))
                .findFirst()
                .orElseThrow();
        cluster.callOn(sleeper, "GET", "/shop/_doc/1", "").ok();
        // Its own reads must not bring the change sooner than the get arrives.
        cluster.storeFaults("{\"clients\": [\"" + sleeper + "\"], \"outage\": \"refuse\"}");
        cluster.pause(sleeper);
        eventually(() -> assertThat(cluster.callOn(awake, "GET", "/_nodes", "")
                        .ok()
                        .path("nodes")
                        .has(sleeper))
                .isFalse());
        assertThat(acknowledges(awake, "POST", "/_aliases", """
            {"actions": [{"remove": {"index": "blue", "alias": "shop"}}, {"add": {"index": "green", "alias": "shop"}}]}""")).isTrue();
        CompletableFuture<TestCluster.Response> get =
                CompletableFuture.supplyAsync(() -> cluster.callOn(sleeper, "GET", "/shop/_doc/1", ""));
        Thread.sleep(500);
        cluster.resume(sleeper);
        Thread.sleep(500);
        cluster.storeFaults("{}");
        assertThat(get.join().ok().path("_index").asText()).isEqualTo("green");
    }

    @Test
    void withNoControllerHealthIsRedAndTheWorkGoesOn() {
        for (String index : List.of("items", "scratch")) cluster.createIndex(index, ALONE);
        String writer = cluster.primaryOf("items", 0);
        List<String> unfit = List.of("", writer, cluster.primaryOf("scratch", 0));
        eventually(() -> assertThat(controller(writer)).isNotIn(unfit));
        String controller = controller(writer);
        cluster.storeFaults("""
            {"methods": ["PUT"], "keyPattern": "^(members|roster|attendance)$", "errorRate": 1}""");
        cluster.kill(controller);

        eventually(() -> {
            JsonNode health =
                    cluster.callOn(writer, "GET", "/_cluster/health", "").ok();
            assertThat(health.path("status").asText()).isEqualTo("red");
            assertThat(health.path("discovered_cluster_manager").asBoolean()).isFalse();
        });
        assertThat(controller(writer)).isEmpty();
        assertThat(cluster.callOn(writer, "GET", "/_ready", "").status()).isEqualTo(200);
        long term = cluster.callOn(writer, "PUT", "/items/_doc/1", "{}")
                .ok()
                .path("_primary_term")
                .asLong();
        // The deletion would seal the writer after 10 s.
        cluster.callOn(writer, "DELETE", "/scratch?timeout=12s", "").ok();
        assertThat(cluster.callOn(writer, "PUT", "/items/_doc/2", "{}")
                        .ok()
                        .path("_primary_term")
                        .asLong())
                .isEqualTo(term);
        cluster.callOn(writer, "GET", "/items/_search", "").ok();

        CompletableFuture<Void> joined = CompletableFuture.runAsync(() -> cluster.start(controller));
        eventually(() ->
                assertThatCode(() -> cluster.callOn(controller, "GET", "/", "")).doesNotThrowAnyException());
        assertThat(cluster.callOn(controller, "GET", "/_nodes/_all/http", "").status())
                .isEqualTo(503);
        assertThat(cluster.callOn(controller, "GET", "/_search/point_in_time/_all", "")
                        .status())
                .isEqualTo(503);
        assertThat(acknowledges(controller, "PUT", "/items/_alias/shop?timeout=1s", ""))
                .isFalse();
        cluster.storeFaults("{}");
        joined.join();
    }

    @Test
    void aNodeWithoutTheStoreDoesNotStayTheController() {
        cluster.kill("node-3");
        cluster.createIndex("items", "");
        String sick = cluster.primaryOf("items", 0);
        String healthy = sick.equals("node-1") ? "node-2" : "node-1";
        eventually(() -> assertThat(controller(healthy)).isEqualTo(healthy));
        cluster.storeFaults("{\"clients\": [\"" + sick + "\"], \"outage\": \"refuse\"}");
        eventually(() -> assertThat(cluster.callOn(healthy, "GET", "/_cat/shards/items?h=prirep,state,node", "")
                        .body())
                .containsPattern("p +STARTED +" + healthy));
        for (int round = 0; round < 3; round++)
            cluster.callOn(healthy, "PUT", "/orders-" + round + "?timeout=3s", ALONE)
                    .ok();
        cluster.callOn(healthy, "PUT", "/orders-2/_doc/1", "{}").ok();
        // This index's replica cannot start, and the wait for it must leave the write some of its time.
        cluster.callOn(healthy, "PUT", "/first-written/_doc/1?timeout=16s", "{}")
                .ok();
    }
}
