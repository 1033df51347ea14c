package io.sluice.teststore;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.format.Keys;
import io.sluice.launch.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** MinIO locks a key only within one pool, so its conditional writes stop being atomic when it is expanded. */
final class MinioPoolsIT {
    @RegisterExtension
    static final Minio MINIO = new Minio(4);

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster("--nodes=2", "--store-url=" + MINIO.url(), "--node-arg=--cleanup-grace=10s");

    @Test
    void onePoolWorksAndASecondStopsEveryWriteAndEveryStart() throws Exception {
        cluster.createIndex("shop", "{\"settings\": {\"number_of_shards\": 1, \"number_of_replicas\": 1}}");
        cluster.call("PUT", "/shop/_doc/1?refresh=true", "{}").ok();
        String first = cluster.primaryOf("shop", 0);
        cluster.kill(first);
        cluster.call("PUT", "/shop/_doc/2?refresh=true", "{}").ok();
        cluster.start(first);
        cluster.awaitGreen();

        MINIO.addPool();

        eventually(() -> {
            JsonNode health = cluster.get("/_cluster/health").ok();
            assertThat(health.path("status").asText()).isEqualTo("red");
            assertThat(health.path("problems")
                            .valueStream()
                            .filter(problem -> problem.path("reason").asText().contains("not atomic")))
                    .hasSize(2);
        });
        for (String node : cluster.nodeNames()) {
            TestCluster.Response write = cluster.callOn(node, "PUT", "/shop/_doc/3", "{}");
            assertThat(write.status()).isEqualTo(429);
            assertThat(write.body()).contains("not atomic");
            eventually(() -> assertThat(cluster.callOn(node, "GET", "/shop/_count", "")
                            .ok()
                            .path("count")
                            .asInt())
                    .isEqualTo(2));
        }

        try (S3BlobStore store = new S3BlobStore(MINIO.settings())) {
            eventually(() -> store.get(Keys.FAILED_RACE).join());
        }
        cluster.kill(first);
        assertThatThrownBy(() -> cluster.start(first))
                .hasStackTraceContaining("not atomic")
                .hasStackTraceContaining("will not start");
    }
}
