package io.sluice.catalog;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A bulk of several batches is under way when its index stops being the place for it. */
final class ForbiddenWritesIT {
    private static final int ITEMS = 40_000;
    private static final String ALONE = "{\"settings\":{\"number_of_replicas\":0}}";

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=2", "--heap=1g");

    private static CompletableFuture<JsonNode> startBulk(String name) {
        String body = IntStream.range(0, ITEMS)
                .mapToObj(id -> "{\"index\":{\"_id\":\"" + id + "\"}}\n{}\n")
                .collect(Collectors.joining());
        CompletableFuture<JsonNode> bulk = CompletableFuture.supplyAsync(
                () -> CLUSTER.call("POST", "/" + name + "/_bulk", body).ok());
        while (!bulk.isDone() && CLUSTER.get("/" + name + "/_doc/0").status() != 200) Thread.onSpinWait();
        return bulk;
    }

    private static void change(String method, String path, String body) {
        assertThat(CLUSTER.call(method, path, body).ok().path("acknowledged").asBoolean())
                .isTrue();
    }

    private static long count(String index) {
        CLUSTER.call("POST", "/" + index + "/_refresh", "").ok();
        return CLUSTER.get("/" + index + "/_count").ok().path("count").asLong();
    }

    private static long created(JsonNode bulk) {
        return bulk.path("items")
                .valueStream()
                .filter(item -> item.at("/index/status").asInt() == 201)
                .count();
    }

    @Test
    void nothingLandsOnceABlockIsAcknowledged() {
        CLUSTER.createIndex("blocked", ALONE);
        CompletableFuture<JsonNode> bulk = startBulk("blocked");
        change("PUT", "/blocked/_settings", "{\"blocks.write\":true}");
        long copied = count("blocked");
        assertThat(created(bulk.join())).isEqualTo(copied);
        assertThat(count("blocked")).isEqualTo(copied);
    }

    @Test
    void theRestFollowsAnAliasOnceItsSwapIsAcknowledged() {
        CLUSTER.createIndex("blue", ALONE);
        CLUSTER.createIndex("green", ALONE);
        change("PUT", "/blue/_alias/shop", "");
        CompletableFuture<JsonNode> bulk = startBulk("shop");
        change("POST", "/_aliases", """
            {"actions": [{"remove": {"index": "blue", "alias": "shop"}}, {"add": {"index": "green", "alias": "shop"}}]}""");
        long left = count("blue");
        assertThat(created(bulk.join())).isEqualTo(ITEMS);
        assertThat(count("blue")).isEqualTo(left);
        assertThat(count("green")).isEqualTo(ITEMS - left);
    }

    @Test
    void aRestoreOfAnAliasWaitsForTheWritesThatWentThroughIt() throws Exception {
        CLUSTER.createIndex("ledger", ALONE);
        change("PUT", "/ledger/_alias/books", "");
        CLUSTER.call("PUT", "/_snapshot/bucket/books?wait_for_completion=true", "{\"indices\":\"ledger\"}")
                .ok();
        CLUSTER.storeFaults("{\"methods\": [\"PUT\"], \"keyPattern\": \"/log/\", \"hold\": true}");
        CompletableFuture<JsonNode> write = CompletableFuture.supplyAsync(
                () -> CLUSTER.call("PUT", "/books/_doc/1", "{}").ok(), Thread::startVirtualThread);
        TestCluster.Response restored;
        try {
            eventually(() -> assertThat(CLUSTER.get("/ledger/_stats")
                            .ok()
                            .at("/_all/primaries/indexing/index_total")
                            .asInt())
                    .isOne());
            restored = CLUSTER.call("POST", "/_snapshot/bucket/books/_restore?timeout=1s", """
                {"rename_pattern": ".+", "rename_replacement": "ledger-2"}""");
        } finally {
            CLUSTER.storeFaults("{}");
        }

        assertThat(restored.status()).as("the write had not landed yet").isEqualTo(503);
        assertThat(restored.body()).contains("has not confirmed its aliases");
        write.exceptionally(_ -> null).join();
        change("PUT", "/ledger-2/_alias/books", "");
    }
}
