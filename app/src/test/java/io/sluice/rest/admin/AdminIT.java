package io.sluice.rest.admin;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AdminIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--node-arg=--allow-wildcard-deletes", "--nodes=3");

    @AfterEach
    void deleteIndices() {
        CLUSTER.call("DELETE", "/_all", "").ok();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            /Items; {}; must be lowercase
            /..%2Fetc; {}; must not contain
            /a%0Ab; {}; control characters
            /items; {"setings": {}}; unknown field [setings]
            /items; {"settings": {"index": {"sort.field": "a"}}}; unknown index sort field:[a]
            /items; {"settings": {"number_of_shards": 0}}; must be >= 1
            /items; {"settings": {"number_of_shards": 4000}}; maximum shards open
            /items; {"settings": {"number_of_shards": 3, "number_of_routing_shards": 4}}; must be a multiple
            /items; {"settings": {"refresh_interval": "soon"}}; [index.refresh_interval]
            /items; {"mappings": {"properties": {"a": {"type": "percolator"}}}}; percolator
            /items; {"aliases": {"items": {}}}; same name as the alias
            /items; {"aliases": {"a": {"filter": {"script": {}}}}}; script
            /items?wait_for_active_shards=9; {}; wait_for_active_shards
            """)
    void aBadIndexIsRefusedByNameAndNotCreated(String path, String body, String reason) {
        TestCluster.Response refusal = CLUSTER.call("PUT", path, body);
        assertThat(refusal.status()).isEqualTo(400);
        assertThat(refusal.json().at("/error/reason").asText()).contains(reason);
        assertThat(CLUSTER.get("/_all").ok()).isEmpty();
    }

    @Test
    void firstWritesOnEveryNodeAtOnceCreateOneIndex() {
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, 30)
                    .mapToObj(n -> CompletableFuture.runAsync(
                            () -> CLUSTER.callOn(
                                            "node-" + (n % 3 + 1), "PUT", "/caf%C3%A9/_doc/" + n + "?refresh", "{}")
                                    .ok(),
                            clients))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        assertThat(CLUSTER.get("/_cat/indices?h=index,docs.count").body()).isEqualTo("café 30\n");
    }

    @Test
    void aSortedIndexKeepsItsOrderThroughMergesAndNoSearchTrustsIt() {
        CLUSTER.createIndex("items", """
            {"settings": {"index.sort.field": ["price", "kind"], "index.sort.order": ["desc", "asc"]},
             "mappings": {"properties": {"price": {"type": "long"}, "kind": {"type": "keyword"}}}}""");
        for (String item : List.of("b2", "a1", "c3", "a2"))
            CLUSTER.call(
                            "PUT",
                            "/items/_doc/" + item + "?refresh&routing=" + item,
                            "{\"kind\": \"%c\", \"price\": %c}".formatted(item.charAt(0), item.charAt(1)))
                    .ok();
        CLUSTER.call("POST", "/items/_update/a1?refresh&routing=a1", "{\"doc\": {\"price\": 9}}")
                .ok();
        CLUSTER.call("POST", "/items/_forcemerge?max_num_segments=1", "").ok();
        CLUSTER.call("POST", "/items/_refresh", "").ok();

        assertThat(CLUSTER.get("/items/_search?sort=_doc").ok().findValuesAsText("_id"))
                .as("a change in place moves no document")
                .containsExactly("c3", "a2", "b2", "a1");
        assertThat(CLUSTER.get("/items/_search?sort=price:desc,kind&size=1&track_total_hits=false")
                        .ok()
                        .findValuesAsText("_id"))
                .containsExactly("a1");
        assertThat(CLUSTER.call("PUT", "/items/_settings", "{\"sort.field\": \"kind\"}")
                        .body())
                .contains("non dynamic setting [index.sort.field]");
    }

    @Test
    void anAliasSwapIsAtomicAndHoldsOnEveryNodeOnceAcknowledged() throws Exception {
        for (String index : List.of("blue", "green"))
            CLUSTER.call("PUT", "/" + index + "/_doc/1?refresh", "{}").ok();
        CLUSTER.call("PUT", "/blue/_alias/live", "").ok();
        AtomicBoolean swapping = new AtomicBoolean(true);
        CompletableFuture<Void> shopper = CompletableFuture.runAsync(() -> {
            while (swapping.get())
                assertThat(CLUSTER.callOn("node-2", "GET", "/live/_count", "")
                                .ok()
                                .path("count")
                                .asInt())
                        .isOne();
        });
        try {
            for (int swap = 0; swap < 10; swap++) {
                String to = swap % 2 == 0 ? "green" : "blue";
                String actions =
                        "{\"actions\": [{\"remove\": {\"index\": \"*\", \"alias\": \"live\"}}, {\"add\": {\"index\": \""
                                + to + "\", \"alias\": \"live\"}}]}";
                assertThat(CLUSTER.call("POST", "/_aliases", actions)
                                .ok()
                                .path("acknowledged")
                                .asBoolean())
                        .isTrue();
                assertThat(CLUSTER.callOn("node-3", "GET", "/live/_search", "")
                                .ok()
                                .at("/hits/hits/0/_index")
                                .asText())
                        .isEqualTo(to);
            }
        } finally {
            swapping.set(false);
        }
        shopper.get();
        String halfValid =
                "{\"actions\": [{\"remove\": {\"index\": \"blue\", \"alias\": \"live\"}}, {\"add\": {\"index\": \"absent\", \"alias\": \"live\"}}]}";
        assertThat(CLUSTER.call("POST", "/_aliases", halfValid).status()).isEqualTo(404);
        assertThat(CLUSTER.get("/_cat/aliases?h=alias,index").body()).isEqualTo("live blue\n");
    }

    @Test
    void aTableShowsControlCharactersAsEscapes() {
        CLUSTER.createIndex("keyed", "{\"aliases\": {\"odd-key\": {\"index_routing\": \"a\\nb\\u001b\"}}}");
        String table = CLUSTER.get("/_cat/aliases/odd-key?h=routing.index").body();
        CLUSTER.call("DELETE", "/keyed", "").ok();
        assertThat(table).isEqualTo("a\\u000ab\\u001b\n");
    }

    @Test
    void aSwapMayAddBeforeItRemovesFromEveryIndex() {
        CLUSTER.createIndex("stock-1", "{\"aliases\": {\"stock\": {}}}");
        CLUSTER.createIndex("stock-2", "{}");
        CLUSTER.call("POST", "/_aliases", """
                {"actions": [{"add": {"index": "stock-2", "alias": "stock"}},
                             {"remove": {"index": "stock-*", "alias": "stock", "must_exist": true}}]}""").ok();
        assertThat(CLUSTER.get("/_cat/aliases/stock?h=index").body()).isEqualTo("stock-2\n");
        CLUSTER.call("DELETE", "/stock-1,stock-2", "").ok();
    }

    @Test
    void aFilteredAliasHidesOtherDocumentsFromHitsAndGlobalAggregations() {
        CLUSTER.createIndex("items", """
                {"settings": {"number_of_shards": 3}, "mappings": {"properties": {"seller": {"type": "keyword"}}},
                 "aliases": {"mine": {"routing": "me", "filter": {"term": {"seller": "me"}}}}}""");
        CLUSTER.call("PUT", "/mine/_doc/1?refresh", "{\"seller\": \"me\"}").ok();
        CLUSTER.call("PUT", "/items/_doc/2?routing=me&refresh", "{\"seller\": \"you\"}")
                .ok();
        String everything = "{\"aggs\": {\"all\": {\"global\": {}}}}";
        assertThat(CLUSTER.call("POST", "/items/_search?routing=me", everything)
                        .ok()
                        .at("/hits/total/value")
                        .asInt())
                .isEqualTo(2);
        JsonNode found = CLUSTER.call("POST", "/mine/_search", everything).ok();
        assertThat(found.at("/hits/hits").findValuesAsText("_routing")).containsExactly("me");
        assertThat(found.at("/aggregations/all/doc_count").asInt()).isOne();
        assertThat(found.at("/_shards/total").asInt()).isOne();
    }

    @Test
    void addressesAreFoundByValueNetworkAndRangeHoweverTheyAreSpelled() {
        CLUSTER.createIndex("visits", "{\"mappings\": {\"properties\": {\"from\": {\"type\": \"ip\"}}}}");
        for (String address : List.of("10.0.0.9", "::ffff:10.0.0.9", "10.0.0.10", "0:0::1")) {
            CLUSTER.call("POST", "/visits/_doc?refresh", "{\"from\": \"" + address + "\"}")
                    .ok();
        }
        Map.of(
                        "{'term': {'from': '::1'}}",
                        1,
                        "{'term': {'from': '10.0.0.0/8'}}",
                        3,
                        "{'terms': {'from': ['10.0.0.9']}}",
                        2,
                        "{'range': {'from': {'gt': '10.0.0.9'}}}",
                        1)
                .forEach((query, count) -> assertThat(
                                CLUSTER.call("POST", "/visits/_count", "{\"query\": " + query.replace('\'', '"') + "}")
                                        .ok()
                                        .path("count")
                                        .asInt())
                        .as(query)
                        .isEqualTo(count));
        assertThat(CLUSTER.call("POST", "/visits/_search", "{\"aggs\": {\"a\": {\"terms\": {\"field\": \"from\"}}}}")
                        .ok()
                        .findValuesAsText("key"))
                .containsExactlyInAnyOrder("10.0.0.9", "10.0.0.10", "::1");
        assertThat(CLUSTER.call("POST", "/visits/_doc", "{\"from\": \"example.com\"}")
                        .status())
                .isEqualTo(400);
        assertThat(CLUSTER.get("/visits/_search?sort=from").body()).contains("not supported");
    }

    @Test
    void searchSynonymsChangeWhileTheIndexIsClosed() {
        CLUSTER.createIndex("items", """
    {"settings": {"analysis": {"filter": {"same": {"type": "synonym_graph", "synonyms": ["lamp, light"]}},
                               "analyzer": {"wide": {"tokenizer": "standard", "filter": ["same"]}}}},
     "mappings": {"properties": {"title": {"type": "text", "analyzer": "standard", "search_analyzer": "wide"}}}}""");
        CLUSTER.call("PUT", "/items/_doc/1?refresh", "{\"title\": \"sofa\"}").ok();
        assertThat(CLUSTER.get("/items/_count?q=title:couch").ok().path("count").asInt())
                .isZero();
        String synonyms = "{\"analysis.filter.same.synonyms\": [\"sofa, couch\"]}";
        assertThat(CLUSTER.call("PUT", "/items/_settings", synonyms).body()).contains("Close it first");
        CLUSTER.call("POST", "/items/_close", "").ok();
        assertThat(CLUSTER.get("/items/_count").body()).contains("index_closed_exception");
        assertThat(CLUSTER.call("PUT", "/items/_doc/2", "{}").body()).contains("index_closed_exception");
        assertThat(CLUSTER.get("/_count").ok().path("count").asInt()).isZero();
        CLUSTER.call("PUT", "/items/_settings", synonyms).ok();
        CLUSTER.call("POST", "/items/_open", "").ok();
        assertThat(CLUSTER.get("/items/_count?q=title:couch").ok().path("count").asInt())
                .isOne();
    }

    @Test
    void settingsTakeEffect() {
        CLUSTER.createIndex("items", "{\"settings\": {\"number_of_replicas\": 0}}");
        CLUSTER.call(
                        "PUT",
                        "/items/_settings",
                        "{\"index\": {\"number_of_replicas\": 2, \"max_result_window\": 5, \"mapping.total_fields.limit\": 1}}")
                .ok();
        assertThat(CLUSTER.get("/_cluster/health?wait_for_status=green&timeout=60s")
                        .ok()
                        .path("active_shards")
                        .asInt())
                .isEqualTo(3);
        assertThat(CLUSTER.get("/items/_search?size=6").status()).isEqualTo(400);
        assertThat(CLUSTER.call("PUT", "/items/_doc/1", "{\"a\": 1, \"b\": 2}").status())
                .isEqualTo(400);
        assertThat(CLUSTER.call("PUT", "/items/_settings", "{\"number_of_shards\": 2}")
                        .body())
                .contains("non dynamic");
        CLUSTER.call("PUT", "/items/_settings", "{\"blocks.write\": true}").ok();
        assertThat(CLUSTER.call("PUT", "/items/_doc/1", "{}").status()).isEqualTo(403);
        CLUSTER.call("PUT", "/items/_settings", "{\"blocks.write\": null}").ok();
        CLUSTER.call("PUT", "/items/_doc/1", "{}").ok();
    }

    @Test
    void aPrimaryMovesAndItsNodeDrainsWithNothingLost() {
        CLUSTER.createIndex("items", "{}");
        CLUSTER.call("PUT", "/items/_doc/1?refresh", "{}").ok();
        String target = CLUSTER.nodesHolding("items", 0, false).getFirst();
        String move =
                "{\"commands\": [{\"move\": {\"index\": \"items\", \"shard\": 0, \"from_node\": \"%s\", \"to_node\": \"%s\"}}]}";
        assertThat(CLUSTER.call("POST", "/_cluster/reroute", move.formatted("nowhere", target))
                        .status())
                .isEqualTo(400);
        CLUSTER.call("POST", "/_cluster/reroute", move.formatted(CLUSTER.primaryOf("items", 0), target))
                .ok();
        eventually(() -> assertThat(CLUSTER.primaryOf("items", 0)).isEqualTo(target));

        String drain = "/_nodes/" + target + "/_drain";
        assertThat(CLUSTER.call("POST", drain, "").ok().path("draining").asBoolean())
                .isTrue();
        eventually(() ->
                assertThat(CLUSTER.get(drain).ok().path("done").asBoolean()).isTrue());
        CLUSTER.awaitGreen();
        assertThat(CLUSTER.get("/_cat/shards?format=json").ok().findValuesAsText("node"))
                .hasSize(2)
                .doesNotContain(target);
        assertThat(CLUSTER.get("/_cat/shards?h=docs").body()).isEqualTo("1\n1\n");
        assertThat(CLUSTER.call("DELETE", drain, "").ok().path("draining").asBoolean())
                .isFalse();
    }

    /** Last, because the controller keeps primaries off a node for a while after it has been cut off. */
    @Test
    @Order(Integer.MAX_VALUE)
    void healthIsNotGreenWhileAReplicaRefuses() {
        CLUSTER.createIndex("items", "{\"settings\": {\"number_of_replicas\": 2}}");
        String replica = CLUSTER.nodesHolding("items", 0, false).getFirst();
        CLUSTER.storeFaults("{\"clients\": [\"" + replica + "\"], \"errorRate\": 1}");
        try {
            eventually(() -> assertThat(CLUSTER.get("/_cat/segment_replication?h=target_node,refusing")
                            .body())
                    .contains(replica + " true"));
            TestCluster.Response health = CLUSTER.get("/_cluster/health?wait_for_status=green&timeout=50ms");
            assertThat(health.status()).isEqualTo(408);
            assertThat(health.json().path("status").asText()).isEqualTo("yellow");
        } finally {
            CLUSTER.storeFaults("{}");
        }
        CLUSTER.awaitGreen();
    }
}
