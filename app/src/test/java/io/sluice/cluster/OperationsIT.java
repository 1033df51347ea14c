package io.sluice.cluster;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.format.Keys;
import io.sluice.launch.TestCluster;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Planned changes and failures on real processes, while clients write and search. No request may fail. */
class OperationsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=4", "--store-latency=standard");

    private static final String INDEX = "items";
    private static final int SHARDS = 4;

    @BeforeEach
    void createIndex() {
        CLUSTER.call("DELETE", "/" + INDEX, "");
        CLUSTER.createIndex(INDEX, """
                {"settings": {"number_of_shards": 4, "number_of_replicas": 2}, "mappings": {"properties": {"run": {"type": "keyword"}}}}""");
    }

    @Test
    void copiesMoveAndTheirNumberChanges() throws Exception {
        try (var clients = new SteadyClients(CLUSTER, INDEX, "node-1")) {
            String spare = nodeWithoutShardZero();
            move(writer(), spare);
            eventually(() -> assertThat(writer()).isEqualTo(spare));
            eventually(() -> assertThat(replicas()).hasSize(2));
            clients.reportWait("primary moved");

            String from = replicas().getFirst();
            String to = nodeWithoutShardZero();
            move(from, to);
            eventually(() -> assertThat(replicas()).contains(to).doesNotContain(from));

            for (int count : new int[] {3, 1}) {
                CLUSTER.call("PUT", "/" + INDEX + "/_settings", "{\"number_of_replicas\":" + count + "}")
                        .ok();
                eventually(() -> assertThat(replicas()).hasSize(count));
            }
            assertThat(writer()).isEqualTo(spare);
        }
    }

    @Test
    void aDrainedNodeEmptiesAndFillsAgainWhenItRejoins() throws Exception {
        String drained = writer();
        try (var clients = new SteadyClients(CLUSTER, INDEX, otherThan(drained))) {
            CLUSTER.call("POST", "/_nodes/" + drained + "/_drain", "").ok();
            eventually(() -> assertThat(nodesWithCopies()).hasSize(3).doesNotContain(drained));
            clients.reportWait("writer drained");
            CLUSTER.terminate(drained);
            CLUSTER.wipe(drained);
            CLUSTER.start(drained);
            CLUSTER.call("DELETE", "/_nodes/" + drained + "/_drain", "").ok();
            eventually(() -> assertThat(nodesWithCopies()).contains(drained));
            CLUSTER.awaitGreen();
        }
    }

    @Test
    void aRollingRestartFailsNoRequest() throws Exception {
        try (var clients = new SteadyClients(CLUSTER, INDEX, "node-1")) {
            for (String node : CLUSTER.nodeNames()) {
                clients.switchTo(otherThan(node));
                CLUSTER.terminate(node);
                CLUSTER.start(node);
                CLUSTER.awaitGreen();
            }
            clients.reportWait("rolling restart");
        }
        eventually(() -> assertThat(writers()).hasSize(1));
    }

    @Test
    void writesOutlastAKilledAndAPausedWriter() throws Exception {
        String killed = writerThatIsNotController();
        try (var clients = new SteadyClients(CLUSTER, INDEX, otherThan(killed))) {
            clients.reportWait("no fault");
            CLUSTER.kill(killed);
            clients.reportWait("writer killed");
            CLUSTER.start(killed);
            CLUSTER.awaitGreen();

            String paused = writerThatIsNotController();
            assertThat(paused).isNotEqualTo(killed);
            clients.switchTo(killed);
            CLUSTER.pause(paused);
            clients.reportWait("writer paused");
            CLUSTER.resume(paused);
            CLUSTER.awaitGreen();
        }
    }

    @Test
    void writesOutlastLosingTheControllerAndTheWriterTogether() throws Exception {
        String writer = writerThatIsNotController();
        String controller = controller();
        try (var clients = new SteadyClients(CLUSTER, INDEX, otherThan(writer, controller))) {
            CLUSTER.kill(controller);
            CLUSTER.kill(writer);
            clients.reportWait("controller and writer killed");
            CLUSTER.start(controller, writer);
            CLUSTER.awaitGreen();
        }
    }

    @Test
    void theClusterWorksWhileNobodyCanBeElectedAndHealsWhenItsRollIsLost() throws Exception {
        String writer = writerThatIsNotController();
        String controller = controller();
        try (var clients = new SteadyClients(CLUSTER, INDEX, otherThan(writer, controller))) {
            CLUSTER.storeFaults("""
            {"methods": ["PUT"], "keyPattern": "^(members|roster|attendance)$", "errorRate": 1}""");
            CLUSTER.kill(writer);
            clients.reportWait("writer killed with a roll that takes no writes");
            CLUSTER.storeFaults("{}");
            CLUSTER.start(writer);
            CLUSTER.awaitGreen();

            for (String key : Keys.ROLL)
                assertThat(CLUSTER.callOn("store", "DELETE", "/sluice/" + key, "")
                                .status())
                        .isEqualTo(204);
            // The controller may still have the primaries that it took over, and with no roll its successor needs over
            // 10 s.
            clients.allowStaleRefusalsWithoutAPrimary();
            CLUSTER.kill(controller);
            eventually(() -> assertThat(controller()).isNotEqualTo(controller));
            CLUSTER.start(controller);
            CLUSTER.awaitGreen();
        }
    }

    @Test
    void theBucketAloneRestoresEverything() throws Exception {
        new SteadyClients(CLUSTER, INDEX, "node-1").close();
        CLUSTER.call("PUT", "/" + INDEX + "/_settings", "{\"refresh_interval\":\"1h\"}")
                .ok();
        CLUSTER.call("POST", "/" + INDEX + "/_refresh", "").ok();
        int count = CLUSTER.get("/" + INDEX + "/_count").ok().path("count").asInt();
        CLUSTER.call("PUT", "/" + INDEX + "/_doc/only-in-the-log", "{}").ok();

        List<String> members = CLUSTER.nodeNames();
        members.forEach(CLUSTER::kill);
        members.forEach(CLUSTER::wipe);
        CLUSTER.start(members.toArray(String[]::new));
        CLUSTER.awaitGreen();
        CLUSTER.call("POST", "/" + INDEX + "/_refresh", "").ok();
        assertThat(CLUSTER.get("/" + INDEX + "/_count").ok().path("count").asInt())
                .isEqualTo(count + 1);
        assertThat(CLUSTER.get("/" + INDEX + "/_mapping").body()).contains("keyword");
    }

    private static void move(String from, String to) {
        CLUSTER.call("POST", "/_cluster/reroute", """
                {"commands": [{"move": {"index": "%s", "shard": 0, "from_node": "%s", "to_node": "%s"}}]}""".formatted(INDEX, from, to))
                .ok();
    }

    private static String writer() {
        return CLUSTER.primaryOf(INDEX, 0);
    }

    private static String writerThatIsNotController() {
        eventually(() -> assertThat(writers()).hasSize(1).doesNotContain(controller()));
        return writer();
    }

    private static Set<String> writers() {
        return IntStream.range(0, SHARDS)
                .mapToObj(shard -> CLUSTER.primaryOf(INDEX, shard))
                .collect(Collectors.toSet());
    }

    private static List<String> replicas() {
        return CLUSTER.nodesHolding(INDEX, 0, false);
    }

    private static String controller() {
        return CLUSTER.get("/_cat/nodes?format=json")
                .ok()
                .valueStream()
                .filter(row -> row.path("cluster_manager").asText().equals("*"))
                .findFirst()
                .orElseThrow()
                .path("name")
                .asText();
    }

    private static Set<String> nodesWithCopies() {
        return copies().map(row -> row.path("node").asText()).collect(Collectors.toSet());
    }

    private static String nodeWithoutShardZero() {
        eventually(() -> assertThat(copies().filter(row -> row.path("shard").asInt() == 0))
                .hasSize(3));
        return otherThan(Stream.concat(Stream.of(writer()), replicas().stream()).toArray(String[]::new));
    }

    private static Stream<JsonNode> copies() {
        return CLUSTER.get("/_cat/shards/" + INDEX + "?format=json").ok().valueStream();
    }

    private static String otherThan(String... nodes) {
        return CLUSTER.nodeNames().stream()
                .filter(node -> !List.of(nodes).contains(node))
                .findFirst()
                .orElseThrow();
    }
}
