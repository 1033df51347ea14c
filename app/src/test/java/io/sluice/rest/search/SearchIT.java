package io.sluice.rest.search;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The search endpoints on real processes. The faults come last, since copies go on moving after one. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SearchIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=4");

    private static final int ITEMS = 60;

    private static TestCluster.Response post(String node, String path, String singleQuoted) {
        return CLUSTER.callOn(node, "POST", path, singleQuoted.replace('\'', '"'));
    }

    private static void load(String index) {
        CLUSTER.createIndex(index, "{\"settings\": {\"number_of_shards\": 3, \"number_of_replicas\": 2}}");
        write(index, 0);
    }

    private static void write(String index, int edition) {
        String bulk = IntStream.range(0, ITEMS)
                .mapToObj(i -> "{'index':{'_id':'%d','routing':'s%d'}}\n{'price':%d,'seller':'s%d','edition':%d}\n"
                        .formatted(i, i % 6, i, i % 6, edition))
                .collect(Collectors.joining());
        assertThat(post("node-1", "/" + index + "/_bulk?refresh=true", bulk)
                        .ok()
                        .path("errors")
                        .asBoolean())
                .isFalse();
    }

    @Test
    void everyNodeAnswersRoutedAndWholeSearchesThroughAFilteredAlias() {
        load("shop");
        post(
                        "node-1",
                        "/_aliases",
                        "{'actions':[{'add':{'index':'shop','alias':'cheap','filter':{'range':{'price':{'lt':12}}}}}]}")
                .ok();
        for (String node : CLUSTER.nodeNames()) {
            JsonNode routed = post(
                            node,
                            "/shop/_search?routing=s2&checkpoints=true",
                            "{'query':{'term':{'seller':'s2'}},'sort':{'price':'desc'},'size':2}")
                    .ok();
            assertThat(routed.findValuesAsText("_id")).containsExactly("56", "50");
            assertThat(routed.path("checkpoints"))
                    .singleElement()
                    .satisfies(copy -> assertThat(CLUSTER.nodesHolding(
                                    "shop", copy.path("shard").asInt(), false))
                            .contains(copy.path("node").asText()));
            JsonNode cheap = post(node, "/cheap/_search?q=seller:s1", "{'aggs':{'all':{'global':{}}}}")
                    .ok();
            assertThat(cheap.findValuesAsText("_id")).containsExactlyInAnyOrder("1", "7");
            assertThat(cheap.at("/aggregations/all/doc_count").asInt()).isEqualTo(12);
            assertThat(post(node, "/shop/_count", "").ok().path("count").asInt())
                    .isEqualTo(ITEMS);
        }
    }

    @Test
    void aCountWithTwoQueriesIsRefused() {
        load("counted");
        assertThat(post("node-1", "/counted/_count?q=price:1", "")
                        .ok()
                        .path("count")
                        .asInt())
                .isOne();
        assertThat(post("node-1", "/counted/_count?q=price:1", "{'query':{'match_none':{}}}")
                        .status())
                .isEqualTo(400);
    }

    @Test
    void aTermsLookupSeesTheLatestWriteOfItsDocument() {
        load("followed");
        String query = "{'terms':{'price':{'index':'shoppers','id':'a/b','routing':'r','path':'lists.saved'}}}";
        String search = "{'query':" + query + ",'sort':'price'}";
        assertThat(post("node-2", "/followed/_search", search).status()).isEqualTo(404);
        CLUSTER.createIndex("shoppers", "{\"settings\": {\"number_of_shards\": 3, \"refresh_interval\": -1}}");
        assertThat(post("node-2", "/followed/_search", search).ok().findValuesAsText("_id"))
                .isEmpty();
        for (int last : List.of(7, 8)) {
            post("node-1", "/shoppers/_doc/a%2Fb?routing=r", "{'lists':[{'saved':[1,2]},{'saved':" + last + "}]}")
                    .ok();
            for (String path : List.of("/followed/_search", "/followed/_search?scroll=1s"))
                assertThat(post("node-2", path, search).ok().findValuesAsText("_id"))
                        .containsExactly("1", "2", "" + last);
        }
        assertThat(post("node-3", "/followed/_search", "{'aggs':{'f':{'filter':" + query + "}}}")
                        .ok()
                        .at("/aggregations/f/doc_count")
                        .asInt())
                .isEqualTo(3);
        String wrapped = query;
        for (int depth = 0; depth < 2; depth++) {
            byte[] json = wrapped.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
            wrapped = "{'wrapper':{'query':'" + Base64.getEncoder().encodeToString(json) + "'}}";
            assertThat(post("node-2", "/followed/_search?sort=price", "{'query':" + wrapped + "}")
                            .ok()
                            .findValuesAsText("_id"))
                    .containsExactly("1", "2", "8");
        }
        post("node-1", "/shoppers/_doc/a%2Fb?routing=r", "{'notes':'" + "long ".repeat(500_000) + "'}")
                .ok();
        assertThat(post("node-2", "/followed/_search", search).status()).isEqualTo(400);
    }

    @Test
    void unsignedLongsKeepEveryDigit() {
        CLUSTER.createIndex(
                "codes",
                "{\"settings\":{\"number_of_shards\":3},\"mappings\":{\"properties\":{\"n\":{\"type\":\"unsigned_long\"}}}}");
        List<String> codes = List.of(
                "0", "9223372036854775807", "9223372036854775808", "18446744073709551614", "18446744073709551615");
        post(
                        "node-1",
                        "/codes/_bulk?refresh=true",
                        codes.stream()
                                .map(code -> "{'index':{}}\n{'n':" + code + "}\n")
                                .collect(Collectors.joining()))
                .ok();
        JsonNode answer = post(
                        "node-2",
                        "/codes/_search",
                        "{'query':{'range':{'n':{'gt':-5,'lt':" + codes.getLast() + "}}},'sort':'n','search_after':["
                                + codes.get(1) + "],'aggs':{'n':{'terms':{'field':'n'}}}}")
                .ok();
        assertThat(answer.findValues("sort").stream().map(sort -> sort.get(0).asText()))
                .isEqualTo(codes.subList(2, 4));
        assertThat(answer.findValuesAsText("key")).isEqualTo(codes.subList(0, 4));

        assertThat(Stream.of(0, 1)
                        .flatMap(part -> post(
                                "node-2",
                                "/codes/_search",
                                "{'size':0,'aggs':{'n':{'terms':{'field':'n','include':{'partition':%d,'num_partitions':2}}}}}"
                                        .formatted(part))
                                .ok()
                                .findValuesAsText("key")
                                .stream()))
                .containsExactlyInAnyOrderElementsOf(codes);
        assertThat(post("node-1", "/codes/_doc", "{'n':-1}").status()).isEqualTo(400);
    }

    @Test
    void indicesWithWholeAndFractionalPricesSortAndGroupTogether() {
        post("node-1", "/mixed-whole/_doc/ten?refresh=true", "{'price':10}").ok();
        post("node-1", "/mixed-fractional/_doc/less?refresh=true", "{'price':9.5}")
                .ok();
        post("node-1", "/mixed-fractional/_doc/same?refresh=true", "{'price':10.0}")
                .ok();
        JsonNode answer = post(
                        "node-2",
                        "/mixed-*/_search",
                        "{'sort':['price','_id'],'aggs':{'prices':{'terms':{'field':'price'}}}}")
                .ok();
        assertThat(answer.findValuesAsText("_id")).containsExactly("less", "same", "ten");
        assertThat(answer.findValuesAsText("key")).containsExactly("10.0", "9.5");
        assertThat(answer.findValuesAsText("doc_count")).containsExactly("2", "1");
    }

    /** A key's values on the first page and on the rest. It gives up on a scroll that does not end. */
    private static List<String> scroll(JsonNode first, String key) {
        List<String> values = new ArrayList<>();
        JsonNode page = first;
        while (!page.at("/hits/hits").isEmpty() && values.size() <= ITEMS) {
            values.addAll(page.findValuesAsText(key));
            page = post("node-3", "/_search/scroll", "{'scroll':'1m','scroll_id':" + page.path("_scroll_id") + "}")
                    .ok();
        }
        return values;
    }

    @Test
    void aPointInTimeHasItsIndexsWindow() {
        CLUSTER.createIndex("narrow", "{\"settings\": {\"max_result_window\": 5}}");
        CLUSTER.createIndex("wide", "{\"settings\": {\"max_result_window\": 20000}}");
        Map.of("narrow", 5, "wide", 20_000).forEach((index, window) -> {
            String body = "{'size':%d,'pit':{'id':"
                    + post("node-2", "/" + index + "/_search/point_in_time?keep_alive=1m", "")
                            .ok()
                            .path("pit_id") + "}}";
            post("node-2", "/_search", body.formatted(window)).ok();
            assertThat(post("node-2", "/_search", body.formatted(window + 1)).body())
                    .contains("Result window is too large");
        });
    }

    @Test
    void aSellerSeesTheirOwnEditOnEveryCopy() {
        load("edits");
        for (String node : CLUSTER.nodeNames()) {
            String token = post("node-1", "/edits/_doc/mine?token=true", "{'editor':'" + node + "'}")
                    .ok()
                    .path("token")
                    .asText();
            assertThat(token).isNotEmpty();
            assertThat(post(node, "/edits/_search?preference=_local&q=_id:mine&token=" + token, "")
                            .ok()
                            .findValuesAsText("editor"))
                    .containsExactly(node);
        }
    }

    @Test
    void aTokenBringsADistantRefreshForward() {
        CLUSTER.createIndex("seldom", "{\"settings\": {\"refresh_interval\": \"30s\"}}");
        String token = post("node-1", "/seldom/_doc/mine?token=true", "{'editor':'me'}")
                .ok()
                .path("token")
                .asText();
        assertThat(post("node-2", "/seldom/_search?q=_id:mine&token=" + token, "")
                        .ok()
                        .findValuesAsText("editor"))
                .containsExactly("me");
    }

    @Test
    void aScrollKeepsItsViewThroughUpdatesAndAMerge() {
        load("export");
        JsonNode page = post("node-2", "/export/_search?scroll=1m", "{'size':25,'sort':'_doc'}")
                .ok();
        write("export", 1);
        post("node-1", "/export/_forcemerge?max_num_segments=1", "").ok();
        assertThat(scroll(page, "edition")).hasSize(ITEMS).containsOnly("0");
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void aPausedReplicaFailsNoSearch() {
        load("pause");
        String paused = CLUSTER.nodesHolding("pause", 0, false).getFirst();
        String gatherer = CLUSTER.primaryOf("pause", 0);
        CLUSTER.pause(paused);
        try {
            for (int i = 0; i < 20; i++) {
                JsonNode answer = post(
                                gatherer, "/pause/_search?checkpoints=true&preference=_prefer_nodes:" + paused, "")
                        .ok();
                assertThat(answer.at("/hits/total/value").asInt()).isEqualTo(ITEMS);
                assertThat(answer.findValuesAsText("node")).doesNotContain(paused);
            }
        } finally {
            CLUSTER.resume(paused);
        }
    }

    @Test
    @Order(Order.DEFAULT + 2)
    void aStoreOutageStopsSearchesUnlessTheyAskForAnOlderView() {
        load("outage");
        CLUSTER.pause("store");
        try {
            eventually(() -> {
                TestCluster.Response refused = post("node-1", "/outage/_search", "");
                assertThat(refused.status()).isEqualTo(503);
                assertThat(refused.body()).contains("outage[", "behind its primary");
            });
            JsonNode old =
                    post("node-1", "/outage/_search?max_staleness=5m", "").ok();
            assertThat(old.at("/hits/total/value").asInt()).isEqualTo(ITEMS);
            assertThat(old.path("staleness_millis").asLong()).isGreaterThan(10_000);
            TestCluster.Response change =
                    CLUSTER.call("PUT", "/outage/_settings?cluster_manager_timeout=200ms", "{\"max_terms_count\": 9}");
            assertThat(change.status()).isEqualTo(503);
            assertThat(change.body()).contains("blob store").doesNotContain("java.");
        } finally {
            CLUSTER.resume("store");
        }
        eventually(() -> post("node-1", "/outage/_search", "").ok());
    }
}
