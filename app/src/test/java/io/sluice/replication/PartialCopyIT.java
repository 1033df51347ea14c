package io.sluice.replication;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.launch.TestCluster;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A copy answers, and a primary takes writes, while the sources of a large segment are still on their way. */
final class PartialCopyIT {
    private static final int DOCUMENTS = 3_600;

    /** The sources then take minutes, and the rest a second or two. */
    private static final String SLOW_SEGMENTS = "{\"keyPattern\": \"/segments/\", \"bytesPerSecond\": 500000}";

    private static final List<String> SEARCHES = List.of("""
            {"query": {"match": {"title": "w7"}}, "sort": ["n"], "from": 2, "size": 3, "highlight": {"fields": {"title": {}}}}""", """
            {"query": {"match_phrase": {"title": "oak w3"}}, "_source": ["n"], "aggs": {"most": {"max": {"field": "n"}}}}""");

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes", "2");

    @Test
    void searchesAndWritesDoNotWaitForTheSources() {
        stock();
        String primary = cluster.primaryOf("items", 0);
        String replica = primary.equals("node-1") ? "node-2" : "node-1";
        cluster.storeFaults(SLOW_SEGMENTS);
        cluster.call("PUT", "/items/_settings", "{\"number_of_replicas\": 1}").ok();
        for (String search : SEARCHES)
            eventually(() -> assertThat(answerOf(replica, search)).isEqualTo(answerOf(primary, search)));
        assertThat(cluster.callOn(replica, "GET", "/_metrics", "").body())
                .containsPattern("partial_fetches_total\\{source=\"copy\"} [1-9]");
        assertThat(health()).isEqualTo("yellow");
        assertThat(cluster.call("POST", "/items/_search?scroll=1m&preference=_only_nodes:" + replica, "{}")
                        .status())
                .isEqualTo(503);

        JsonNode right = answerOf(primary, SEARCHES.getFirst());
        cluster.kill(primary);
        eventually(() -> cluster.callOn(replica, "POST", "/items/_update/3500", "{\"doc\": {\"title\": \"elm\"}}")
                .ok());
        assertThat(cluster.callOn(replica, "GET", "/items/_doc/3500", "")
                        .ok()
                        .at("/_source/noise")
                        .asText())
                .isEqualTo(noiseOf(3_500));
        eventually(() -> assertThat(answerOf(replica, SEARCHES.getFirst()).findValues("_source"))
                .isEqualTo(right.findValues("_source")));
        assertThat(cluster.callOn(replica, "GET", "/_metrics", "").body())
                .containsPattern("partial_fetches_total\\{source=\"store\"} [1-9]");

        cluster.storeFaults("{}");
        cluster.start(primary);
        cluster.awaitGreen();
        cluster.call("POST", "/items/_refresh", "").ok();
        for (String search : SEARCHES) assertThat(answerOf(replica, search)).isEqualTo(answerOf(primary, search));
    }

    private void stock() {
        cluster.createIndex("items", """
                {"settings": {"number_of_shards": 1, "number_of_replicas": 0},
                 "mappings": {"dynamic": false, "properties": {"title": {"type": "text"}, "n": {"type": "long"}}}}""");
        for (int from = 0; from < DOCUMENTS; from += 100) {
            StringBuilder bulk = new StringBuilder();
            for (int n = from; n < from + 100; n++)
                bulk.append("{\"index\": {\"_id\": %d}}\n{\"title\": \"oak w%d\", \"n\": %d, \"noise\": \"%s\"}\n"
                        .formatted(n, n % 50, n, noiseOf(n)));
            assertThat(cluster.call("POST", "/items/_bulk", bulk.toString())
                            .ok()
                            .path("errors")
                            .asBoolean())
                    .isFalse();
        }
        cluster.call("POST", "/items/_refresh", "").ok();
        cluster.call("POST", "/items/_forcemerge?max_num_segments=1", "").ok();
        cluster.call("POST", "/items/_refresh", "").ok();
    }

    private static String noiseOf(int n) {
        byte[] noise = new byte[20_000];
        new Random(n).nextBytes(noise);
        return Base64.getEncoder().encodeToString(noise);
    }

    private JsonNode answerOf(String node, String search) {
        return ((ObjectNode) cluster.callOn(node, "POST", "/items/_search?preference=_only_local", search)
                        .ok())
                .without("took");
    }

    private String health() {
        return cluster.get("/_cluster/health").ok().path("status").asText();
    }
}
