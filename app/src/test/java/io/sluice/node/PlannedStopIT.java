package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

final class PlannedStopIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=2");

    @Test
    void noRefreshWaitsOutTheProofOfAReplicaThatHasStopped() {
        cluster.createIndex("items", "{\"settings\": {\"number_of_replicas\": 1}}");
        String primary = cluster.primaryOf("items", 0);
        cluster.callOn(primary, "PUT", "/items/_doc/1?refresh=true", "{}").ok();
        cluster.terminate(cluster.nodesHolding("items", 0, false).getFirst());

        long start = System.nanoTime();
        cluster.callOn(primary, "PUT", "/items/_doc/2?refresh=true", "{}").ok();
        assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(Duration.ofSeconds(7));
    }
}
