package io.sluice.rest.byquery;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.blob.BlobStore;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.TestSettings;
import io.sluice.format.Keys;
import io.sluice.launch.TestCluster;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A job outlives the primary whose log had its step, and an operator gives that part of the log up. */
final class GivenUpStepIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=2");

    @Test
    void theJobStopsWithTheReasonAndTheTrueCounts() {
        cluster.createIndex("items", """
                {"settings": {"number_of_replicas": 0, "refresh_interval": -1}, "mappings": {"properties": {"k": {"type": "long"}}}}""");
        cluster.call("POST", "/items/_bulk?refresh=true", "{\"index\": {}}\n{\"k\": 0}\n".repeat(3))
                .ok();
        String writer = cluster.primaryOf("items", 0);
        String runner = writer.equals("node-1") ? "node-2" : "node-1";
        String task = cluster.callOn(
                        runner,
                        "POST",
                        "/items/_update_by_query?wait_for_completion=false&scroll_size=1&requests_per_second=0.001",
                        "{\"script\": \"ctx._source.k++\"}")
                .ok()
                .path("task")
                .asText();
        eventually(() -> assertThat(cluster.get("/_tasks/" + task)
                        .ok()
                        .at("/task/status/updated")
                        .asInt())
                .isOne());

        emptyTheLogOf(writer);
        cluster.kill(writer);
        cluster.start(writer);
        eventually(
                () -> cluster.callOn(runner, "POST", "/_cluster/reroute", """
                {"commands": [{"allocate_stale_primary": {"index": "items", "shard": 0, "accept_data_loss": true}}]}""").ok());
        cluster.callOn(runner, "POST", "/_update_by_query/" + task + "/_rethrottle?requests_per_second=-1", "")
                .ok();

        eventually(() -> assertThat(
                        cluster.get("/_tasks/" + task).ok().path("completed").asBoolean())
                .isTrue());
        JsonNode response = cluster.get("/_tasks/" + task).ok().path("response");
        assertThat(response.path("failures").toString()).contains("has lost some of this job's writes");
        assertThat(response.path("updated").asInt(-1)).isZero();
    }

    private void emptyTheLogOf(String writer) {
        try (var store = new S3BlobStore(TestSettings.unsecured(List.of(URI.create(cluster.url("store"))), "test"))) {
            for (BlobStore.Entry entry :
                    store.list(Keys.WRITERS + writer + "-", null).join().entries()) {
                if (entry.key().contains("/log/"))
                    store.put(entry.key(), BlobStore.Body.of(new byte[0]), BlobStore.Condition.NONE)
                            .join();
            }
        }
    }
}
