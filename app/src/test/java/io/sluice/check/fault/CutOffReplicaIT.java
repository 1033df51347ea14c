package io.sluice.check.fault;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.check.fault.Network.Cut;
import io.sluice.check.history.HistoryFile;
import io.sluice.check.load.Http;
import io.sluice.check.load.Http.Answer;
import io.sluice.launch.PortBlock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** P3 for a replica that loses the store, its primary, or both, and for copies whose primary cannot publish. */
final class CutOffReplicaIT {
    private static final Duration PAST_THE_LIMIT = Duration.ofSeconds(11);

    private static PortBlock ports;
    private static HistoryFile history;
    private static Rig rig;

    private Http primary;
    private Http replica;
    private final List<Cut> cuts = new ArrayList<>();

    @BeforeAll
    static void start(@TempDir Path directory) throws Exception {
        ports = PortBlock.reserve();
        history = new HistoryFile(directory.resolve("history"));
        rig = new Rig(directory, history);
        rig.start(
                4,
                List.of(
                        "--port=" + ports.first(),
                        "--heap=512m",
                        "--processors=2",
                        "--java-opts=-XX:TieredStopAtLevel=1"),
                List.of());
        assertThat(rig.nodes()
                        .getFirst()
                        .send("PUT", "/items", "{\"settings\": {\"number_of_replicas\": 3}}")
                        .ok())
                .isTrue();
    }

    @AfterAll
    static void stop() throws IOException {
        rig.close();
        history.close();
        ports.close();
    }

    /**
     * The replica is not the controller, which would move the primary on losing sight of it. Nor is the primary, or it would soon give
     * that office to another node.
     */
    @BeforeEach
    void chooseNodes() {
        Http any = rig.nodes().getFirst();
        Predicate<JsonNode> controls =
                node -> node.path("cluster_manager").asText().equals("*");
        Predicate<JsonNode> writes = node -> node.path("primaries").asInt() > 0;
        eventually(() -> {
            assertThat(health(any)).isEqualTo("green");
            List<JsonNode> nodes = any.get("/_cat/nodes?format=json&h=name,primaries,cluster_manager")
                    .body()
                    .valueStream()
                    .toList();
            assertThat(nodes).anyMatch(controls);
            primary = first(nodes, writes.and(controls.negate()));
            replica = first(nodes, writes.or(controls).negate());
        });
    }

    @AfterEach
    void catchesUpOnceHealed() {
        rig.network.mend(cuts);
        String id = write();
        eventually(() -> assertThat(hits(searchReplica(id, ""))).isOne());
    }

    @Test
    void withoutTheStoreItRefuses() throws InterruptedException {
        assertRefusesWithout(Rig.STORE);
    }

    @Test
    void withoutTheStoreAndItsPrimaryItRefuses() throws InterruptedException {
        assertRefusesWithout(Rig.STORE, primary.name());
    }

    @Test
    void withoutItsPrimaryItStaysFresh() throws InterruptedException {
        cutOffFrom(primary.name());
        Thread.sleep(PAST_THE_LIMIT);

        String id = write();

        eventually(() -> assertThat(hits(searchReplica(id, ""))).isOne());
    }

    /** The primary fails over meanwhile, and no successor can publish either. */
    @Test
    void whileNothingCanBePublishedOnlyCopiesThatLackAnOverdueWriteRefuse() throws Exception {
        for (String index : List.of("idle", "manual")) {
            String interval = index.equals("idle") ? "1s" : "-1";
            String settings =
                    "{\"settings\": {\"number_of_replicas\": 3, \"refresh_interval\": \"%s\"}}".formatted(interval);
            assertThat(primary.send("PUT", "/" + index, settings).ok()).isTrue();
            assertThat(primary.send("PUT", "/" + index + "/_doc/1?refresh=true", "{}")
                            .ok())
                    .isTrue();
        }
        eventually(() -> assertThat(health(primary)).isEqualTo("green"));
        String rule = "{\"methods\": [\"PUT\"], \"keyPattern\": \"/packs/\", \"errorRate\": 1}";
        rig.changeStoreRules(rules -> rules.add(rule));
        try {
            assertThat(primary.send("PUT", "/manual/_doc/2", "{}").ok()).isTrue();
            String id = write();
            Thread.sleep(PAST_THE_LIMIT.plusMillis(1_500));

            for (Http node : rig.nodes()) {
                String local = "?preference=_only_local";
                assertThat(node.get("/items/_count" + local).call().status()).isEqualTo(503);
                assertThat(node.get("/items/_search" + local + "&scroll=1m")
                                .call()
                                .status())
                        .isEqualTo(503);
                Answer old = node.get("/items/_search" + local + "&max_staleness=5m&q=_id:" + id);
                assertThat(hits(old)).isZero();
                assertThat(old.body().path("staleness_millis").asLong()).isGreaterThanOrEqualTo(11_500);
                assertThat(hits(node.get("/idle,manual/_search" + local))).isEqualTo(2);
            }
            assertThat(health(replica)).isEqualTo("red");
            assertThat(replica.get("/_cat/shards/items?format=json&h=reason")
                            .body()
                            .toString())
                    .contains("may lack acknowledged writes");
        } finally {
            rig.changeStoreRules(rules -> rules.remove(rule));
        }
        eventually(() -> assertThat(health(primary)).isEqualTo("green"));
        assertThat(primary.send("DELETE", "/idle,manual", "").ok()).isTrue();
    }

    private void assertRefusesWithout(String... others) throws InterruptedException {
        cutOffFrom(others);
        String id = write();
        Thread.sleep(PAST_THE_LIMIT);

        assertThat(searchReplica(id, "").call().status()).isEqualTo(503);
        Answer old = searchReplica(id, "&max_staleness=5m");
        assertThat(hits(old)).isZero();
        assertThat(old.body().path("staleness_millis").asLong()).isGreaterThan(10_000);
        assertThat(health(primary)).isNotEqualTo("green");
        for (Http node : rig.nodes()) {
            assertThat(hits(node.get("/items/_search?preference=_prefer_nodes:" + replica.name() + "&q=_id:" + id)))
                    .isOne();
        }
    }

    private void cutOffFrom(String... others) {
        for (String other : others)
            cuts.addAll(List.of(new Cut(replica.name(), other), new Cut(other, replica.name())));
        rig.network.cut(cuts);
    }

    private String write() {
        String id = "item" + System.nanoTime();
        assertThat(primary.send("PUT", "/items/_doc/" + id, "{}").call().status())
                .isEqualTo(201);
        return id;
    }

    private Answer searchReplica(String id, String parameters) {
        return replica.get("/items/_search?preference=_only_local&q=_id:" + id + parameters);
    }

    private static int hits(Answer answer) {
        assertThat(answer.ok()).as("%s", answer).isTrue();
        return answer.body().at("/hits/total/value").asInt();
    }

    private static String health(Http node) {
        return node.get("/_cluster/health").body().path("status").asText();
    }

    private static Http first(List<JsonNode> rows, Predicate<JsonNode> wanted) {
        String name = rows.stream()
                .filter(wanted)
                .findFirst()
                .orElseThrow()
                .path("name")
                .asText();
        return rig.nodes().stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
