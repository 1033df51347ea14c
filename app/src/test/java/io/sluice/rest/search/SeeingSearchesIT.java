package io.sluice.rest.search;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An operator finds and stops a slow search. It enters at one node and runs on the other. */
class SeeingSearchesIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=2");

    /** Minutes of work over all the documents. */
    private static final String ENDLESS = """
            {"track_total_hits": true, "query": {"script": {"script":
            "double x = doc['n'].value; for (int i = 0; i < 900000; i++) x = Math.sin(x); return x < 2"}}}""";

    private static String holder;
    private static String entry;

    @BeforeAll
    static void load() {
        CLUSTER.createIndex("items", "{\"settings\": {\"number_of_replicas\": 0}}");
        CLUSTER.call(
                        "POST",
                        "/items/_bulk?refresh=true&filter_path=errors",
                        "{\"index\":{}}\n{\"n\":1}\n".repeat(10_000))
                .ok();
        holder = CLUSTER.primaryOf("items", 0);
        entry = holder.equals("node-1") ? "node-2" : "node-1";
    }

    private static JsonNode get(String path) {
        return CLUSTER.callOn(entry, "GET", path, "").ok();
    }

    @Test
    void aSlowSearchIsListedCancelledLoggedAndRanked() {
        assertThat(CLUSTER.call("PUT", "/items/_settings", "{\"search.slowlog.threshold.query.warn\": \"soon\"}")
                        .status())
                .isEqualTo(400);
        CLUSTER.callOn(
                        holder,
                        "PUT",
                        "/items/_settings",
                        "{\"index.search.slowlog.threshold.query\": {\"warn\": \"1h\", \"info\": \"0ms\"}}")
                .ok();
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            var answer = http.sendAsync(
                    HttpRequest.newBuilder(URI.create(CLUSTER.url(entry) + "/items/_search?timeout=2m"))
                            .headers("Content-Type", "application/json", "X-Opaque-Id", "team \"a\"")
                            .POST(HttpRequest.BodyPublishers.ofString(ENDLESS))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
            eventually(() -> assertThat(get("/items/_stats/search")
                            .at("/_all/total/search/query_current")
                            .asInt())
                    .isOne());
            JsonNode row = CLUSTER.callOn(holder, "GET", "/_cat/tasks?format=json&h=task_id,node,x", "")
                    .ok()
                    .path(0);
            assertThat(row.path("node").asText()).isEqualTo(entry);
            assertThat(row.path("x").asText()).isEqualTo("team \"a\"");
            assertThat(CLUSTER.get("/_cat/tasks?detailed").body())
                    .hasLineCount(1)
                    .contains("Math.sin");

            CLUSTER.callOn(holder, "POST", "/_tasks/" + row.path("task_id").asText() + "/_cancel", "")
                    .ok();
            assertThat(answer.join().body()).contains("task_cancelled_exception");
        }
        eventually(
                () -> assertThat(CLUSTER.launcher().member(holder).logTail(50).lines())
                        .anySatisfy(line -> assertThat(line)
                                .contains("\"level\":\"info\"", "\"finished\":false", "team \\\"a\\\"", "Math.sin")));
        JsonNode counts = get("/_nodes/stats/indices/search").at("/nodes/" + holder + "/indices/search");
        assertThat(counts.path("query_current").asInt(-1)).isZero();
        assertThat(counts.path("query_total").asInt()).isPositive();
        JsonNode costliest = get("/_cluster/status").path("costliest");
        assertThat(costliest.findValuesAsText("opaque_id")).contains("team \"a\"");
        assertThat(costliest.findValuesAsText("shape")).contains("query(script(script)), track_total_hits");
    }

    @Test
    void aProfileTimesEachStepHoweverOftenTheSearchRepeats() {
        for (int i = 0; i < 4; i++) {
            JsonNode call =
                    CLUSTER.callOn(entry, "POST", "/items/_search", """
                    {"profile": true, "query": {"term": {"n": 1}}, "aggs": {"top": {"max": {"field": "n"}}}}""").ok().at("/profile/shards/0");
            assertThat(call.path("id").asText()).isEqualTo("[" + holder + "][items][0]");
            assertThat(List.of(
                            "/cpu_time_in_nanos",
                            "/searches/0/query/0/time_in_nanos",
                            "/aggregations/0/time_in_nanos",
                            "/fetch_time_in_nanos"))
                    .allMatch(path -> call.at(path).asLong() > 0);
        }
    }

    @Test
    void techniquesAreShownCountedAndTurnedOffByARequestOrByTheIndex() {
        String search =
                "{\"profile\": true, \"query\": {\"term\": {\"n\": 1}}, \"aggs\": {\"top\": {\"max\": {\"field\": \"n\"}}}";
        assertThat(used(search + "}")).contains("total.from_facets", "facets.scan", "query.matchers");
        assertThat(CLUSTER.callOn(holder, "GET", "/_metrics", "").body())
                .containsPattern("sluice_search_techniques_used_total\\{.*technique=\"facets.scan\".*} [1-9]");
        assertThat(used(search + ", \"disabled_techniques\": \"facets.*, total.from_facets\"}"))
                .contains("facets.lucene", "query.matchers")
                .doesNotContain("facets.scan", "total.from_facets");

        CLUSTER.callOn(entry, "PUT", "/items/_settings", "{\"search.disabled_techniques\": [\"*\"]}")
                .ok();
        try {
            assertThat(used(search + "}")).containsExactly("hits.lucene", "total.lucene", "facets.lucene");
        } finally {
            CLUSTER.callOn(entry, "PUT", "/items/_settings", "{\"search.disabled_techniques\": null}")
                    .ok();
        }
        assertThat(used(search + "}")).contains("facets.scan");

        for (var refused : List.of(
                CLUSTER.call("PUT", "/items/_settings", "{\"search.disabled_techniques\": \"cache.term\"}"),
                CLUSTER.call("POST", "/items/_search", "{\"disabled_techniques\": [\"hits.lucene\"]}"))) {
            assertThat(refused.status()).isEqualTo(400);
            assertThat(refused.body()).contains("matches none of", "cache.terms");
        }
    }

    private static List<String> used(String search) {
        JsonNode shard =
                CLUSTER.callOn(entry, "POST", "/items/_search", search).ok().at("/profile/shards/0/techniques/0");
        assertThat(shard.path("index").asText()).isEqualTo("items");
        return shard.path("used").valueStream().map(JsonNode::asText).toList();
    }
}
