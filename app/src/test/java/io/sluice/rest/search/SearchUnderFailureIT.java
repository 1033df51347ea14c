package io.sluice.rest.search;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import io.sluice.launch.TestCluster.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Scrolls, points in time, aliases, collapsing and {@code _msearch} when a node fails: a whole answer or an error, never a part. */
class SearchUnderFailureIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--node-arg=--allow-wildcard-deletes", "--nodes=3");

    private static final int ITEMS = 40;
    private static final List<String> ALL =
            IntStream.range(0, ITEMS).mapToObj(String::valueOf).toList();

    private String primary;

    /** The node that the client talks to. It never fails. */
    private String home;

    private String replica;

    @BeforeEach
    void load() {
        CLUSTER.call("DELETE", "/_all", "").ok();
        CLUSTER.createIndex("items", """
                {"settings": {"number_of_shards": 2, "number_of_replicas": 2},
                 "mappings": {"properties": {"seller": {"type": "keyword"}}},
                 "aliases": {"cheap": {"filter": {"range": {"price": {"lt": 20}}}}}}""");
        primary = CLUSTER.primaryOf("items", 0);
        List<String> replicas = CLUSTER.nodeNames().stream()
                .filter(node -> !node.equals(primary))
                .toList();
        home = replicas.getFirst();
        replica = replicas.getLast();
        write(0);
    }

    @Test
    void viewsOutliveTheirPrimary() {
        JsonNode page = openScroll(home, "30s");
        String pointInTime = openPointInTime(home);
        CLUSTER.kill(primary);
        try {
            write(100);
            post(home, "/items/_forcemerge?max_num_segments=1", "").ok();
            assertThat(pricesFrom(page)).isEqualTo(ALL);
            assertThat(search(pointInTime, "").ok().findValuesAsText("price")).isEqualTo(ALL);
        } finally {
            CLUSTER.start(primary);
        }
    }

    @Test
    void viewsOnAKilledNodeAreLostAndNoOtherCopyStandsIn() {
        JsonNode page = openScroll(replica, "30s");
        String pointInTime = openPointInTime(replica);
        CLUSTER.kill(replica);
        try {
            assertThat(nextPage(page).status()).isEqualTo(503);
            assertThat(search(pointInTime, "").status()).isEqualTo(503);
            assertThat(search(pointInTime, "?allow_partial_search_results=true").status())
                    .isEqualTo(503);
        } finally {
            CLUSTER.start(replica);
        }
        // It serves the same checkpoint again, but has forgotten the lease.
        CLUSTER.awaitGreen();
        eventually(() -> assertThat(nextPage(page).body()).contains("search_context_missing_exception"));
        assertThat(search(pointInTime, "").status()).isEqualTo(404);
    }

    @Test
    void aPageThatAPausedNodeFailedCanBeAskedForAgain() {
        JsonNode first = openScroll(replica, "5s");
        CLUSTER.pause(replica);
        try {
            assertThat(nextPage(first).status()).isEqualTo(503);
        } finally {
            CLUSTER.resume(replica);
        }
        CLUSTER.awaitGreen();
        assertThat(pricesFrom(first)).isEqualTo(ALL);
    }

    @Test
    void anMsearchThatCollapsesThroughAnAliasIsWholeThroughAKill() {
        String searches =
                "{'index':'cheap'}\n{'collapse':{'field':'seller'},'sort':{'price':'desc'}}\n{'index':'items'}\n{'sort':'price','size':100}\n";
        List<String> expected =
                Stream.concat(Stream.of("19", "18", "17"), ALL.stream()).toList();
        AtomicInteger answered = new AtomicInteger();
        AtomicBoolean searching = new AtomicBoolean(true);
        CompletableFuture<Void> shopper = CompletableFuture.runAsync(
                () -> {
                    while (searching.get()) {
                        JsonNode answer = post(home, "/_msearch?preference=_prefer_nodes:" + replica, searches)
                                .ok();
                        assertThat(answer.findValuesAsText("price"))
                                .as("%s", answer)
                                .isEqualTo(expected);
                        answered.incrementAndGet();
                    }
                },
                Thread::startVirtualThread);
        Runnable awaitMore = () -> {
            int goal = answered.get() + 20;
            eventually(
                    () -> assertThat(shopper.isDone() || answered.get() > goal).isTrue());
        };
        try {
            awaitMore.run();
            CLUSTER.kill(replica);
            awaitMore.run();
        } finally {
            searching.set(false);
            CLUSTER.start(replica);
        }
        shopper.join();
    }

    @Test
    void anAliasMovesWhileANodeIsPausedAndThatNodeFollowsWhenItWakes() {
        CLUSTER.createIndex("empty", "{}");
        CLUSTER.pause(replica);
        try {
            JsonNode swap = post(
                            home,
                            "/_aliases?timeout=60s",
                            "{'actions':[{'remove':{'index':'items','alias':'cheap'}},{'add':{'index':'empty','alias':'cheap'}}]}")
                    .ok();
            assertThat(swap.path("acknowledged").asBoolean())
                    .as("once the paused node no longer counts as live")
                    .isTrue();
            assertThat(CLUSTER.callOn(primary, "GET", "/_cat/aliases?h=index", "")
                            .body())
                    .isEqualTo("empty\n");
        } finally {
            CLUSTER.resume(replica);
        }
        eventually(() -> assertThat(
                        post(replica, "/cheap/_count", "").ok().path("count").asInt())
                .isZero());
    }

    private void write(int firstPrice) {
        String bulk = IntStream.range(0, ITEMS)
                .mapToObj(i ->
                        "{'index':{'_id':'%d'}}\n{'price':%d,'seller':'s%d'}\n".formatted(i, firstPrice + i, i % 3))
                .collect(Collectors.joining());
        assertThat(post(home, "/items/_bulk?refresh=true", bulk)
                        .ok()
                        .path("errors")
                        .asBoolean())
                .isFalse();
    }

    private JsonNode openScroll(String holder, String timeout) {
        return post(
                        home,
                        "/items/_search?scroll=5m&timeout=" + timeout + "&preference=_only_nodes:" + holder,
                        "{'sort':'price','size':10}")
                .ok();
    }

    private Response nextPage(JsonNode page) {
        return post(home, "/_search/scroll", "{'scroll_id':" + page.path("_scroll_id") + "}");
    }

    private List<String> pricesFrom(JsonNode first) {
        List<String> prices = new ArrayList<>();
        for (JsonNode page = first;
                !page.at("/hits/hits").isEmpty() && prices.size() <= ITEMS;
                page = nextPage(page).ok()) prices.addAll(page.findValuesAsText("price"));
        return prices;
    }

    private String openPointInTime(String holder) {
        return post(home, "/items/_search/point_in_time?keep_alive=5m&preference=_only_nodes:" + holder, "")
                .ok()
                .path("pit_id")
                .asText();
    }

    private Response search(String pointInTime, String parameters) {
        return post(home, "/_search" + parameters, "{'sort':'price','size':100,'pit':{'id':'" + pointInTime + "'}}");
    }

    private static Response post(String node, String path, String singleQuoted) {
        return CLUSTER.callOn(node, "POST", path, singleQuoted.replace('\'', '"'));
    }
}
