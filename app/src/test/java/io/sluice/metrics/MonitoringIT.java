package io.sluice.metrics;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.id.Release;
import io.sluice.launch.Script;
import io.sluice.launch.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What an operator is shown, against what can be seen from outside. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MonitoringIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=3");

    /** A node's status is a fifth of a second old at best, and a hint takes a moment to arrive. */
    private static final double SLACK_SECONDS = 2;

    @BeforeAll
    static void createIndex() {
        CLUSTER.createIndex("items", "{\"settings\": {\"number_of_replicas\": 2}}");
    }

    @AfterEach
    void heal() {
        CLUSTER.storeFaults("{}");
        CLUSTER.awaitGreen();
    }

    /** First, since a new primary or an ageing pack makes checkpoints of its own, and this counts them. */
    @Test
    @Order(1)
    void aReplicaThatIsCutOffReportsTheLagThatClientsSee() throws Exception {
        String primary = CLUSTER.primaryOf("items", 0);
        String replica = CLUSTER.nodesHolding("items", 0, false).getFirst();
        CLUSTER.callOn(primary, "PUT", "/items/_doc/early?refresh=true", "{}").ok();
        assertThat(metric(replica, "sluice_replica_lag_seconds")).isLessThan(SLACK_SECONDS);

        CLUSTER.storeFaults("{\"clients\": [\"%s\"], \"outage\": \"refuse\"}".formatted(replica));
        long written = System.nanoTime();
        CLUSTER.callOn(primary, "PUT", "/items/_doc/late", "{}").ok();
        eventually(() -> assertThat(count(primary)).isEqualTo(2));
        long published = System.nanoTime();
        eventually(() -> assertThat(metric(replica, "sluice_copies_refusing")).isEqualTo(1));

        double atLeast = secondsSince(published) - SLACK_SECONDS;
        double inMetrics = metric(replica, "sluice_replica_lag_seconds");
        JsonNode row = CLUSTER.callOn(primary, "GET", "/_cat/segment_replication?format=json&time=ms", "")
                .ok()
                .valueStream()
                .filter(each -> each.path("target_node").asText().equals(replica))
                .findFirst()
                .orElseThrow();
        assertThat(inMetrics).isBetween(atLeast, secondsSince(written));
        assertThat(row.path("current_lag").asDouble() / 1_000).isBetween(atLeast, secondsSince(written));
        assertThat(row.path("checkpoints_behind").asInt()).isEqualTo(1);
        assertThat(count(replica)).isEqualTo(1);
        assertThat(CLUSTER.callOn(replica, "GET", "/items/_count?preference=_only_nodes:" + replica, "")
                        .status())
                .isEqualTo(503);
        assertThat(metric(replica, "sluice_search_refusals_total")).isPositive();
        assertThat(metric(replica, "sluice_replica_proof_age_seconds")).isGreaterThan(10);
        assertThat(metric(replica, "sluice_blob_failing_seconds")).isPositive();
        assertThat(CLUSTER.callOn(replica, "GET", "/_ready", "").status())
                .as("it still routes to other copies")
                .isEqualTo(200);
        assertThat(Script.run("status", "--url", CLUSTER.url(primary)).failure())
                .startsWith("The blob store cannot be reached: 1 copy refuses searches, on " + replica)
                .contains("is yellow")
                .containsPattern(replica + " +refusing");
        checkPage(primary, replica);

        heal();
        eventually(
                () -> assertThat(metric(replica, "sluice_replica_lag_seconds")).isZero());
        assertThat(count(replica)).isEqualTo(2);
    }

    @Test
    void inAStoreOutageIdleCopiesShowHowStaleTheyMayBeAndWhy() {
        CLUSTER.storeFaults("{\"outage\": \"refuse\"}");
        eventually(() -> {
            JsonNode status = CLUSTER.get("/_cluster/status").ok();
            assertThat(status.path("indices").findValuesAsText("state")).containsOnly("refusing");
            assertThat(status.findValues("lag_millis")).allMatch(lag -> lag.asLong() > 9_000);
            assertThat(status.at("/causes/0").asText()).startsWith("The blob store cannot be reached: 3 copies refuse");
        });
    }

    @Test
    void checkpointNumbersRunOnThroughAFailoverSoTheirDifferenceIsHowFarACopyIsBehind() {
        for (int i = 0; i < 10; i++)
            CLUSTER.call("PUT", "/items/_doc/early?refresh=true", "{}").ok();
        JsonNode before = CLUSTER.get("/_cluster/status").ok().at("/indices/0/shards/0");
        String old = CLUSTER.primaryOf("items", 0);
        String other = CLUSTER.nodesHolding("items", 0, false).getFirst();
        CLUSTER.kill(old);
        CLUSTER.callOn(other, "PUT", "/items/_doc/early?refresh=true", "{}").ok();
        JsonNode after = CLUSTER.callOn(other, "GET", "/items/_count?checkpoints", "")
                .ok()
                .at("/checkpoints/0");
        CLUSTER.start(old);
        assertThat(after.path("term").asLong())
                .isGreaterThan(before.path("term").asLong());
        assertThat(after.path("number").asLong())
                .isGreaterThan(before.path("checkpoint").asLong());
    }

    @Test
    @Order(2)
    void aFencedWriterIsCounted() {
        String old = CLUSTER.primaryOf("items", 0);
        // A head may be written for other reasons, but the one after a pack names a new manifest.
        holdPuts(old, "/packs/");
        CLUSTER.callOn(old, "PUT", "/items/_doc/early", "{}").ok();
        awaitHeld("/packs/");
        holdPuts(old, "/head");
        awaitHeld("/head");
        CLUSTER.pause(old);
        String other = CLUSTER.nodeNames().stream()
                .filter(name -> !name.equals(old))
                .findFirst()
                .orElseThrow();
        CLUSTER.callOn(other, "PUT", "/items/_doc/early", "{}").ok();
        CLUSTER.storeFaults("{}");
        CLUSTER.resume(old);
        eventually(() -> assertThat(metric(old, "sluice_writers_ended_total")).isEqualTo(1));
        assertThat(metric(old, "sluice_fenced_manifests_total")).isEqualTo(1);
    }

    @Test
    void dashboardAlertsAndDocsNameOnlyMetricsThatExist() throws IOException {
        List<String> named = new ArrayList<>();
        for (String file : List.of(
                "ops/grafana/sluice.json",
                "ops/prometheus/alerts.yml",
                "docs/reference/metrics.md",
                "docs/operate/monitoring.md",
                "docs/operate/runbook.md"))
            Pattern.compile("\\b(sluice|process|jvm)_\\w+")
                    .matcher(Files.readString(Path.of(file)))
                    .results()
                    .map(MatchResult::group)
                    .forEach(named::add);
        assertThat(named).hasSizeGreaterThan(40);
        eventually(() -> assertThat(
                        scrape("node-1").map(line -> line.split("[{ ]", 2)[0]).distinct())
                .containsAll(named));
    }

    @Test
    void theStatusCountsEachItemOfABulkOrMultiSearchOnTheNodeThatTookIt() {
        CLUSTER.createIndex("counted", "{\"mappings\": {\"dynamic\": \"strict\"}}");
        JsonNode before =
                CLUSTER.callOn("node-1", "GET", "/_cluster/status", "").ok().at("/traffic/node-2");
        CLUSTER.callOn(
                        "node-2",
                        "POST",
                        "/counted/_bulk?filter_path=errors",
                        "{\"index\":{}}\n{}\n".repeat(3) + "{\"index\":{}}\n{\"a\":1}\n")
                .ok();
        CLUSTER.callOn("node-2", "POST", "/counted/_msearch", "{}\n{}\n{}\n{\"sort\":\"absent\"}\n")
                .ok();
        CLUSTER.callOn("node-2", "GET", "/counted/_count", "").ok();
        JsonNode after =
                CLUSTER.callOn("node-1", "GET", "/_cluster/status", "").ok().at("/traffic/node-2");
        Map.of(
                        "/writes/done",
                        3,
                        "/writes/invalid",
                        1,
                        "/writes/answered",
                        1,
                        "/searches/done",
                        2,
                        "/searches/invalid",
                        1,
                        "/searches/answered_within_millis/30000",
                        2)
                .forEach((path, growth) -> assertThat(
                                after.at(path).asInt() - before.at(path).asInt())
                        .as(path)
                        .isEqualTo(growth));
        CLUSTER.call("DELETE", "/counted", "").ok();
    }

    @Test
    void aDeletedIndexLeavesNoSeries() {
        CLUSTER.createIndex("brief", "{}");
        eventually(() -> assertThat(scrape("node-1")).anyMatch(line -> line.contains("index=\"brief\"")));
        CLUSTER.call("DELETE", "/brief", "").ok();
        eventually(() -> assertThat(scrape("node-1")).noneMatch(line -> line.contains("index=\"brief\"")));
    }

    private static void holdPuts(String node, String keyPart) {
        CLUSTER.storeFaults("{\"clients\": [\"%s\"], \"methods\": [\"PUT\"], \"keyPattern\": \"%s\", \"hold\": true}"
                .formatted(node, keyPart));
    }

    private static void awaitHeld(String keyPart) {
        eventually(() -> assertThat(CLUSTER.storeStats().path("held").findValuesAsText("key"))
                .anyMatch(key -> key.contains(keyPart)));
    }

    private static void checkPage(String via, String cutOff) throws Exception {
        CLUSTER.callOn(via, "PUT", "/_snapshot/bucket/monday?wait_for_completion=true", "")
                .ok();
        // It passes over its first match, which writes nothing, and then waits.
        String slowly = "/items/_update_by_query?wait_for_completion=false&scroll_size=1&requests_per_second=0.001";
        String job = CLUSTER.callOn(via, "POST", slowly, "{\"script\": \"ctx.op = 'noop'\"}")
                .ok()
                .path("task")
                .asText();
        ProcessBuilder node = new ProcessBuilder("node", "--test", "status.test.js")
                .directory(Path.of("app/src/test/js").toFile())
                .redirectErrorStream(true);
        node.environment()
                .putAll(Map.of(
                        "SLUICE_URL", CLUSTER.url(via), "SLUICE_CUT_OFF", cutOff, "SLUICE_RELEASE", Release.VERSION));
        Process process = node.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        CLUSTER.callOn(via, "POST", "/_tasks/" + job + "/_cancel?wait_for_completion=true", "")
                .ok();
    }

    private static int count(String node) {
        return CLUSTER.callOn(node, "GET", "/items/_count?max_staleness=5m&preference=_only_nodes:" + node, "")
                .ok()
                .path("count")
                .asInt();
    }

    private static double secondsSince(long nanos) {
        return (System.nanoTime() - nanos) / 1e9;
    }

    private static double metric(String node, String name) {
        return scrape(node)
                .filter(line -> line.matches(name + "[{ ].*"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    private static Stream<String> scrape(String node) {
        return CLUSTER.callOn(node, "GET", "/_metrics", "").body().lines();
    }
}
