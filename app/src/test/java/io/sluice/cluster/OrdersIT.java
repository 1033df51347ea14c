package io.sluice.cluster;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Acknowledged moves and drains, and a restart of every node at once. */
final class OrdersIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=3");

    private void restartAll(Consumer<String> stop) {
        cluster.nodeNames().stream()
                .map(node -> CompletableFuture.runAsync(() -> stop.accept(node), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
        cluster.start(cluster.nodeNames().toArray(String[]::new));
        cluster.awaitGreen();
    }

    private void assertDrained(String node) {
        eventually(() -> assertThat(cluster.get("/_nodes/" + node + "/_drain")
                        .ok()
                        .path("done")
                        .asBoolean())
                .isTrue());
    }

    @Test
    void movesAndDrainsOutlastACrashAndAStop() {
        cluster.createIndex("items", "{\"settings\": {\"number_of_shards\": 2, \"number_of_replicas\": 1}}");
        cluster.awaitGreen();
        String writer = cluster.primaryOf("items", 0);
        String target = cluster.nodesHolding("items", 0, false).getFirst();
        String drained = cluster.nodeNames().stream()
                .filter(node -> !List.of(writer, target).contains(node))
                .findFirst()
                .orElseThrow();
        String move = """
            {"commands": [{"move": {"index": "items", "shard": %d, "from_node": "%s", "to_node": "%s"}}]}""";
        cluster.call("POST", "/_cluster/reroute", move.formatted(0, writer, target))
                .ok();
        // Left to itself, the cluster would keep both primaries on one node.
        cluster.call("POST", "/_cluster/reroute", move.formatted(1, writer, target))
                .ok();
        eventually(() -> assertThat(cluster.primaryOf("items", 1)).isEqualTo(target));
        cluster.call("POST", "/_cluster/reroute", move.formatted(1, target, writer))
                .ok();
        cluster.call("POST", "/_nodes/" + drained + "/_drain", "").ok();

        for (Consumer<String> stop : List.<Consumer<String>>of(cluster::kill, cluster::terminate)) {
            restartAll(stop);
            assertDrained(drained);
            assertThat(cluster.primaryOf("items", 0)).isEqualTo(target);
            assertThat(cluster.primaryOf("items", 1)).isEqualTo(writer);
        }

        cluster.call("DELETE", "/_nodes/" + drained + "/_drain", "").ok();
        restartAll(cluster::kill);
        assertThat(cluster.get("/_nodes/" + drained + "/_drain")
                        .ok()
                        .path("draining")
                        .asBoolean())
                .isFalse();
    }
}
