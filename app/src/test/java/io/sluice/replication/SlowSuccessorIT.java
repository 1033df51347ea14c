package io.sluice.replication;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The node that is to take over gets small answers from the store at once, and would need minutes to read the log. */
final class SlowSuccessorIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=3");

    @Test
    void anotherReplicaTakesOverWithEveryWrite() {
        Shop shop = new Shop(cluster, 2);
        String primary = shop.primary();
        String controller = cluster.get("/_nodes/_cluster_manager")
                .ok()
                .path("nodes")
                .fieldNames()
                .next();
        // The order in which the controller picks among equals.
        String slow = shop.replicas().stream()
                .filter(node -> !node.equals(controller))
                .sorted()
                .findFirst()
                .orElseThrow();
        String fast = shop.replicas().stream()
                .filter(node -> !node.equals(slow))
                .findFirst()
                .orElseThrow();
        shop.setRefreshInterval("1h");
        shop.write(primary, "true");
        cluster.storeFaults("""
                {"clients": ["%s"], "methods": ["GET"], "bytesPerSecond": 20000}""".formatted(slow));
        shop.writeMegabytes(primary, 3, "false");

        cluster.kill(primary);
        eventually(() -> assertThat(shop.owner().writer()).startsWith(fast));
        shop.write(fast, "true");
        shop.assertCompleteOn(fast);
    }
}
