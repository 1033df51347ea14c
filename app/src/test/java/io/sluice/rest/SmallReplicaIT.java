package io.sluice.rest;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.Member;
import io.sluice.launch.TestCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The segments of a wide index crowd the heap of the replicas' node, and not that of the primaries'. */
final class SmallReplicaIT {
    private static final String SMALL = "node-2";
    private static final int SHARDS = 40;
    /** Too few for a merge in any case, and enough to fill a quarter of the small heap. */
    private static final int ROUNDS = 2;

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=2").adjusting(SmallReplicaIT::sized);

    private static Member sized(Member member) {
        if (member.role() != Member.Role.NODE) return member;
        Map<String, String> environment = new HashMap<>(member.environment());
        environment.put("SLUICE_HEAP", member.name().equals(SMALL) ? "128m" : "1g");
        return new Member(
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
        eventually(() -> assertThat(cluster.primaryOf("items", 0)).isNotEqualTo(SMALL));
        cluster.start(SMALL);
        cluster.awaitGreen();

        String bulk = ("{\"index\":{}}\n" + everyField("\"x\"") + "\n").repeat(3 * SHARDS);
        for (int round = 0; round < ROUNDS; round++)
            assertThat(cluster.callOn("node-1", "POST", "/items/_bulk?refresh=true", bulk)
                            .ok()
                            .path("errors")
                            .asBoolean())
                    .isFalse();

        eventually(() -> {
            cluster.callOn("node-1", "POST", "/items/_refresh", "").ok();
            assertThat(cluster.get("/_cluster/health").body()).contains("green").doesNotContain("open segments take");
        });
        eventually(() -> assertThat(cluster.callOn("node-1", "GET", "/items/_count?preference=_only_nodes:" + SMALL, "")
                        .json()
                        .path("count")
                        .asInt())
                .isEqualTo(ROUNDS * 3 * SHARDS));
    }
}
