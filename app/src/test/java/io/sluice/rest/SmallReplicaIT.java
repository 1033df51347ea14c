package io.sluice.rest;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.ClusterProcess;
import io.sluice.launch.TestCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The segments of a wide index crowd the heap of the replicas' node, and not that of the primaries'. */
final class SmallReplicaIT {
    private static final String LARGE = "node-1";
    private static final String SMALL = "node-2";
    private static final int SHARDS = 80;
    private static final int DOCS_A_ROUND = 4 * SHARDS;
    /** Too few for a merge in any case, and enough to fill a quarter of the small heap. */
    private static final int ROUNDS = 2;

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=2").adjusting(SmallReplicaIT::sized);

    private static ClusterProcess sized(ClusterProcess member) {
        if (member.role() != ClusterProcess.Role.NODE) return member;
        Map<String, String> environment = new HashMap<>(member.environment());
        environment.put("SLUICE_HEAP", member.name().equals(SMALL) ? "256m" : "2g");
        return new ClusterProcess(
                member.name(),
                member.role(),
                member.pid(),
                member.url(),
                member.dataDir(),
                member.log(),
                member.arguments(),
                environment);
    }

    private static String everyField(String value) {
        return IntStream.range(0, 980)
                .mapToObj(n -> "\"f" + n + "\":" + value)
                .collect(Collectors.joining(",", "{", "}"));
    }

    @Test
    void itsPrimariesMergeUntilItHasRoom() {
        cluster.createIndex("items", """
                {"settings": {"number_of_shards": %d, "number_of_replicas": 1, "refresh_interval": "30s"},
                 "mappings": {"properties": %s}}""".formatted(SHARDS, everyField("{\"type\":\"keyword\"}")));
        cluster.awaitGreen();
        cluster.kill(SMALL);
        eventually(this::everyPrimaryIsOnTheLargeNode);
        cluster.start(SMALL);
        cluster.awaitGreen();
        everyPrimaryIsOnTheLargeNode();

        String document = everyField("\"x\"");
        for (int round = 0; round < ROUNDS; round++) {
            String bulk = IntStream.range(round * DOCS_A_ROUND, (round + 1) * DOCS_A_ROUND)
                    .mapToObj(id -> "{\"index\":{\"_id\":\"" + id + "\"}}\n" + document + "\n")
                    .collect(Collectors.joining());
            assertThat(cluster.callOn(LARGE, "POST", "/items/_bulk?refresh=true", bulk)
                            .ok()
                            .path("errors")
                            .asBoolean())
                    .isFalse();
        }

        eventually(() -> {
            cluster.callOn(LARGE, "POST", "/items/_refresh", "").ok();
            // First, since a node that has yet to open the segments has room too.
            assertThat(cluster.callOn(LARGE, "GET", "/items/_count?preference=_only_nodes:" + SMALL, "")
                            .json()
                            .path("count")
                            .asInt())
                    .isEqualTo(ROUNDS * DOCS_A_ROUND);
            assertThat(cluster.get("/_cluster/health").body()).contains("green").doesNotContain("open segments take");
        });
        everyPrimaryIsOnTheLargeNode();
    }

    /** One on the small node would merge for its own sake. */
    private void everyPrimaryIsOnTheLargeNode() {
        assertThat(cluster.get("/_cat/shards/items?format=json").ok())
                .filteredOn(copy -> copy.path("prirep").asText().equals("p"))
                .map(copy ->
                        copy.path("state").asText() + " on " + copy.path("node").asText())
                .hasSize(SHARDS)
                .containsOnly("STARTED on " + LARGE);
    }
}
