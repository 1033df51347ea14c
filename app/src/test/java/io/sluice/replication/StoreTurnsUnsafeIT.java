package io.sluice.replication;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A store that has stopped keeping conditions is found out before a write that rests on them, not a minute later. */
final class StoreTurnsUnsafeIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=1", "--node-arg=--cleanup-grace=60s");

    @Test
    void theCatalogIsNotChanged() {
        cluster.awaitGreen();
        // The write waits half a second for the node's test (ConditionWatchTest), and a busy machine may need longer.
        // With no test it would still win in time.
        cluster.storeFaults("""
                {"rules": [
                  {"quirks": ["ignoredConditions"]},
                  {"keyPattern": "^catalog$", "methods": ["PUT"], "latencyMs": 7000}]}
                """);
        assertThat(cluster.call("PUT", "/items?cluster_manager_timeout=10s", "").status())
                .isEqualTo(503);
        eventually(() -> assertThat(cluster.get("/_cluster/health").body()).contains("not atomic"));
    }
}
