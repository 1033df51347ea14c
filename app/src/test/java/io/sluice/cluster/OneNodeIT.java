package io.sluice.cluster;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

final class OneNodeIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=2", "--node-arg=--replace-after=1s");

    @Test
    void itIsGreenUntilItHasHadAndLostASecondNode() {
        dropTheSecondNode();
        cluster.call("PUT", "/items/_doc/1", "{}").ok();
        cluster.awaitGreen();
        assertThat(health().path("unassigned_shards").asInt()).isZero();

        cluster.start("node-2");
        eventually(() -> assertThat(cluster.nodesHolding("items", 0, false)).hasSize(1));
        // The controller tends the catalog in rounds, and this shows that one has passed.
        cluster.call("PUT", "/rounds", "{\"settings\": {\"number_of_replicas\": 0, \"auto_expand_replicas\": \"0-1\"}}")
                .ok();
        eventually(() -> assertThat(cluster.nodesHolding("rounds", 0, false)).hasSize(1));

        dropTheSecondNode();
        eventually(
                () -> assertThat(health().at("/indices/rounds/status").asText()).isEqualTo("green"));
        assertThat(health().at("/indices/items/status").asText()).isEqualTo("yellow");
    }

    private void dropTheSecondNode() {
        cluster.terminate("node-2");
        eventually(() ->
                assertThat(cluster.get("/_cluster/status").ok().path("nodes")).hasSize(1));
    }

    private JsonNode health() {
        return cluster.get("/_cluster/health?level=indices").ok();
    }
}
