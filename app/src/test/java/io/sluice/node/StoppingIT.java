package io.sluice.node;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Requests that are waiting for the cluster when their node stops get an answer, and not a reset. */
final class StoppingIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=1");

    @Test
    void aCreationSaysThatItsIndexExistsAndAnythingElseThatItsOutcomeIsOpen() {
        cluster.createIndex("slow", "{\"settings\": {\"number_of_replicas\": 0}}");
        // One node never gives it the second copy that it waits for.
        CompletableFuture<TestCluster.Response> creation =
                send("PUT", "/items?wait_for_active_shards=2&timeout=5m", "");
        eventually(() -> cluster.get("/items").ok());
        cluster.pause("store");
        CompletableFuture<TestCluster.Response> change = send("PUT", "/other?master_timeout=5m", "");
        cluster.get("/").ok();
        cluster.terminate("node-1");
        assertThat(creation.join().ok().path("shards_acknowledged").asBoolean()).isFalse();
        assertThat(change.join().status()).isEqualTo(503);
    }

    @Test
    void anUpdateByQueryGetsNoStatusThatClientsRepeat() {
        cluster.call("PUT", "/items/_doc/1?refresh=true", "{\"stock\": 0}").ok();
        cluster.storeFaults("{\"methods\": [\"PUT\"], \"errorRate\": 1}");
        CompletableFuture<TestCluster.Response> update =
                send("POST", "/items/_update_by_query?timeout=5m", "{\"script\": \"ctx._source.stock += 1\"}");
        cluster.get("/").ok();
        cluster.terminate("node-1");
        assertThat(update.join().status()).as(update.join().body()).isEqualTo(500);
    }

    @Test
    void aWriteThatOnlyLacksItsRefreshSaysThatItWasSaved() {
        cluster.call("PUT", "/items/_doc/1?refresh=true", "{\"stock\": 0}").ok();
        cluster.storeFaults("{\"methods\": [\"PUT\"], \"keyPattern\": \"/head\", \"errorRate\": 1}");
        CompletableFuture<TestCluster.Response> update =
                send("POST", "/items/_update/1?refresh=true", "{\"script\": \"ctx._source.stock += 1\"}");
        eventually(() -> assertThat(
                        cluster.get("/items/_doc/1").ok().path("_version").asInt())
                .isEqualTo(2));

        cluster.terminate("node-1");
        assertThat(update.join().status()).isEqualTo(500);
        assertThat(update.join().body()).contains("saved_write_exception");
    }

    private CompletableFuture<TestCluster.Response> send(String method, String path, String body) {
        return CompletableFuture.supplyAsync(() -> cluster.call(method, path, body), Thread::startVirtualThread);
    }
}
