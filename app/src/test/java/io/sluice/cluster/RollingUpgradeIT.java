package io.sluice.cluster;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Formats;
import io.sluice.launch.ClusterProcess;
import io.sluice.launch.TestCluster;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The next release is this one with one more feature level, whose objects and greetings this one refuses. */
final class RollingUpgradeIT {
    private static final String NEXT_RELEASE = " -Dsluice.test.extra.levels=1";
    private static final String THIS_RELEASE = "";
    private static final String LEVEL = "/_cluster/feature_level";
    private static final int THIS = Formats.highestLevel();
    private static final int NEXT = THIS + 1;

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=2");

    @Test
    void aRollForwardAndBackFailsNoRequestAndARaisedLevelKeepsTheOldReleaseOut() throws Exception {
        cluster.createIndex("items", """
            {"settings": {"number_of_shards": 2, "number_of_replicas": 1}, "mappings": {"properties": {"run": {"type": "keyword"}}}}""");
        try (var clients = new SteadyClients(cluster, "items", "node-2")) {
            restart("node-1", NEXT_RELEASE, clients);
            assertRefused("" + NEXT, "the nodes [node-2] run a release without feature level " + NEXT);
            restart("node-2", NEXT_RELEASE, clients);
            assertLevels(cluster.get(LEVEL).ok(), THIS, NEXT);
            writeEveryKindOfObject("before");

            restart("node-1", THIS_RELEASE, clients);
            restart("node-2", THIS_RELEASE, clients);
            assertLevels(cluster.get(LEVEL).ok(), THIS, THIS);
            assertRestores("before");

            restart("node-1", NEXT_RELEASE, clients);
            restart("node-2", NEXT_RELEASE, clients);
            assertLevels(cluster.call("PUT", LEVEL, "{\"level\": " + NEXT + "}").ok(), NEXT, NEXT);
            assertRefused("" + THIS, "cannot be lowered");
            assertRefused("2.5", "a whole number");
            writeEveryKindOfObject("after");

            cluster.terminate("node-2");
            install("node-2", THIS_RELEASE);
            ClusterProcess old = cluster.launcher().launch("node-2");
            eventually(() -> assertThat(old.logTail(3)).contains("upgrade this node"));
            eventually(() -> assertThat(old.process()).isEmpty());
            assertRestores("after");
        }
    }

    private void restart(String node, String release, SteadyClients clients) throws IOException {
        clients.switchTo(node.equals("node-1") ? "node-2" : "node-1");
        cluster.terminate(node);
        install(node, release);
        cluster.start(node);
        clients.reportWait(node + " restarted" + release);
    }

    private void install(String node, String release) throws IOException {
        cluster.launcher()
                .define(cluster.launcher().members().stream()
                        .map(member -> member.name().equals(node) ? on(release, member) : member)
                        .toList());
    }

    private static ClusterProcess on(String release, ClusterProcess node) {
        Map<String, String> environment = new HashMap<>(node.environment());
        environment.compute("SLUICE_JAVA_OPTS", (_, options) -> options.replace(NEXT_RELEASE, "") + release);
        return new ClusterProcess(
                node.name(),
                node.role(),
                node.pid(),
                node.url(),
                node.dataDir(),
                node.log(),
                node.arguments(),
                environment);
    }

    /** A catalog, a definition, a change in place, a delete and a snapshot. */
    private void writeEveryKindOfObject(String name) {
        for (String id : new String[] {"kept", "gone"})
            cluster.call("PUT", "/" + name + "/_doc/" + id + "?refresh=true", "{\"price\": 1}")
                    .ok();
        cluster.call("POST", "/" + name + "/_update/kept", "{\"doc\": {\"price\": 2}}")
                .ok();
        cluster.call("DELETE", "/" + name + "/_doc/gone", "").ok();
        cluster.call(
                        "PUT",
                        "/_snapshot/bucket/" + name + "?wait_for_completion=true",
                        "{\"indices\": \"" + name + "\"}")
                .ok();
    }

    private void assertRestores(String name) {
        cluster.call(
                        "POST",
                        "/_snapshot/bucket/" + name + "/_restore?wait_for_completion=true",
                        "{\"rename_pattern\": \"(.+)\", \"rename_replacement\": \"$1-again\"}")
                .ok();
        assertThat(cluster.get("/" + name + "*/_search").ok().findValuesAsText("price"))
                .containsExactly("2", "2");
    }

    private void assertRefused(String level, String reason) {
        TestCluster.Response answer = cluster.call("PUT", LEVEL, "{\"level\": " + level + "}");
        assertThat(answer.status()).isEqualTo(400);
        assertThat(answer.body()).contains(reason);
    }

    private static void assertLevels(JsonNode answer, int level, int highest) {
        assertThat(answer.path("level").asInt()).isEqualTo(level);
        assertThat(answer.path("highest_level").asInt()).isEqualTo(highest);
    }
}
