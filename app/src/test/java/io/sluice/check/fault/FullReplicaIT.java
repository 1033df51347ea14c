package io.sluice.check.fault;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two nodes with a copy each. Only the second has a small disk, whose floor is 21 MB. */
final class FullReplicaIT extends OnSmallDisk {

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=2")
            .adjusting(member -> member.name().equals("node-2") ? disk.host(member) : member);

    @Test
    void aDiskThatIsBeyondSavingIsLeftBehindAndOneThatIsFullStopsWrites() throws IOException {
        cluster.createIndex("items", "{\"settings\": {\"number_of_shards\": 1, \"number_of_replicas\": 1}}");
        cluster.awaitGreen();
        disk.fill(3_000_000);
        eventually(() -> assertThat(cluster.get("/_cluster/health").body()).contains("the disk is full"));
        eventually(() -> assertThat(write().status()).isBetween(200, 201));

        disk.fill(15_000_000);
        eventually(() -> assertThat(write().body()).contains("429", "node [node-2], which has a replica"));
        cluster.call("DELETE", "/items/_doc/lamp", "").ok();

        disk.free();
        eventually(() -> assertThat(write().status()).isBetween(200, 201));
        cluster.awaitGreen();
    }

    private TestCluster.Response write() {
        return cluster.call("PUT", "/items/_doc/lamp", "{}");
    }
}
