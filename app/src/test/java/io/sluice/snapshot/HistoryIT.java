package io.sluice.snapshot;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.blob.BlobStore;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.TestSettings;
import io.sluice.json.Json;
import io.sluice.launch.Script;
import io.sluice.launch.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rewinds, clones and scheduled snapshots, as an operator uses them. */
final class HistoryIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=2");

    @Test
    void theManualsRecipeUndoesABadFeedThatEndedInAFailover() throws IOException {
        Iterator<String> recipe = Pattern.compile("(?s)```sh\n(.*?)```")
                .matcher(Files.readString(Path.of("docs/recipes/bad-feed.md")))
                .results()
                .map(block -> block.group(1))
                .iterator();
        CLUSTER.createIndex("items-1", json("{'settings': {'number_of_shards': 2}, 'aliases': {'items': {}}}"));
        bulk("items", 0, 20, "{'index': {'_id': '%d'}}\n{'seller': 'acme', 'price': 10}\n");
        shell(recipe.next());
        bulk("items", 20, 30, "{'index': {'_id': '%d'}}\n{'seller': 'other', 'price': 100, 'colour': 'red'}\n");
        bulk("items", 0, 5, "{'update': {'_id': '%d'}}\n{'doc': {'price': 11}}\n");
        JsonNode good = contents("items");
        String instant = passingInstant();

        bulk("items", 0, 15, "{'update': {'_id': '%d'}}\n{'doc': {'price': 0}}\n");
        bulk("items", 15, 20, "{'delete': {'_id': '%d'}}\n");
        bulk("items", 30, 33, "{'index': {'_id': '%d'}}\n{'seller': 'acme', 'price': 1, 'junk': true}\n");
        call("POST", "/items/_forcemerge?max_num_segments=1", "").ok();
        String primary = CLUSTER.primaryOf("items-1", 0);
        CLUSTER.kill(primary);
        CLUSTER.start(primary);
        CLUSTER.awaitGreen();
        bulk("items", 20, 30, "{'update': {'_id': '%d'}}\n{'doc': {'price': 200}}\n");

        assertThat(shell(recipe.next())).contains("in place", "###", "items-1 can be rewound to");
        for (String interval : List.of("1m", "1s")) {
            JsonNode writes = CLUSTER.get("/items/_history?from=now-20m&interval=" + interval)
                    .ok()
                    .path("writes");
            assertThat(sum(writes, "indexed") + sum(writes, "changed_in_place")).isEqualTo(43);
            assertThat(sum(writes, "deleted")).isEqualTo(5);
        }
        assertThat(shell(recipe.next().replace("2027-01-08T14:02:00Z", instant)))
                .contains("items-2 is items as it was");
        assertThat(contents("items-2")).isEqualTo(good);
        String repeated = call("POST", "/items/_rewind/items-2", "{'to': '" + instant + "'}")
                .ok()
                .path("task")
                .asText();
        assertThat(CLUSTER.get("/_tasks/" + repeated).body())
                .contains("\"completed\":true")
                .doesNotContain("made");
        assertThat(CLUSTER.get("/items-2").body()).contains("colour", "24h").doesNotContain("junk");

        call("POST", "/items/_refresh", "").ok();
        shell(recipe.next());
        assertThat(sum(contents("items"), "price")).isEqualTo(5 * 11 + 15 * 10 + 10 * 200);
        shell(recipe.next());
        assertThat(contents("items")).isEqualTo(good);
        assertThat(recipe).isExhausted();
        assertThat(Script.run("verify", "--cluster", CLUSTER.directory().toString())
                        .succeeded()
                        .output())
                .contains("No damage");
    }

    @Test
    void mistakesAreRefusedAndChangeNothing() {
        CLUSTER.createIndex("plain", "{}");
        CLUSTER.createIndex("kept", json("{'settings': {'history.retention': '1h'}}"));
        assertRefused("POST", "/plain/_rewind/wrong", "{'to': 'now'}", 400, "index.history.retention");
        assertRefused("GET", "/plain/_history", "", 400, "keeps no history");
        assertRefused("POST", "/absent/_rewind/wrong", "{'to': 'now'}", 404, "absent");
        assertRefused("POST", "/kept/_rewind/plain", "{'to': 'now'}", 400, "already exists");
        assertRefused("POST", "/kept/_rewind/Wrong", "{'to': 'now'}", 400, "lowercase");
        Map.of(
                        "", "[to] is missing",
                        "{'to': '2027-01-08T14:02:00'}", "with its offset",
                        "{'to': '2999-01-08T14:02:00Z'}", "in the future",
                        "{'to': 'now-59m'}", "its history begins at",
                        "{'to': 'now', 'mappings': {}}", "mappings",
                        "{'to': 'now', 'settings': {'number_of_shards': 2}}", "must be the same")
                .forEach((body, words) -> assertRefused("POST", "/kept/_rewind/wrong", body, 400, words));
        assertRefused("PUT", "/plain/_clone/wrong", "{'settings': {'sort.field': 'n'}}", 400, "non dynamic");
        assertRefused("GET", "/kept/_history?from=now-7d", "", 400, "longer [interval]");
        assertRefused("PUT", "/kept/_settings", "{'history.retention': '32d'}", 400, "<= 31d");
        assertRefused("PUT", "/kept/_settings", "{'snapshot.interval': '1m'}", 400, "500 snapshots");
        assertRefused("PUT", "/kept,plain/_settings", "{'snapshot.interval': '30m'}", 400, "together");
        assertThat(CLUSTER.get("/wrong").status()).isEqualTo(404);
    }

    @Test
    void aCloneSharesItsSourcesFilesAndGoesItsOwnWay() throws IOException {
        CLUSTER.createIndex("original", "{}");
        bulk("original", 0, 10, "{'index': {'_id': '%d'}}\n{'price': 1}\n");
        JsonNode before = contents("original");
        JsonNode answer = call("PUT", "/original/_clone/twin?timeout=2m", "{'aliases': {'other': {}}}")
                .ok();
        assertThat(answer).hasToString(json("{'acknowledged':true,'shards_acknowledged':true,'index':'twin'}"));
        assertThat(contents("other")).isEqualTo(before);
        String uuid = CLUSTER.get("/twin").ok().findValue("uuid").asText();
        for (String node : CLUSTER.nodeNames()) {
            List<Object> links = new ArrayList<>();
            try (Stream<Path> files =
                    Files.list(Path.of(CLUSTER.launcher().member(node).dataDir(), "shards", uuid + ".0"))) {
                for (Path file : files.toList()) links.add(Files.getAttribute(file, "unix:nlink"));
            }
            assertThat(links).contains(2);
        }

        bulk("twin", 0, 4, "{'update': {'_id': '%d'}}\n{'doc': {'price': 2}}\n");
        assertThat(contents("original")).isEqualTo(before);
        call("DELETE", "/original", "").ok();
        assertThat(sum(contents("twin"), "price")).isEqualTo(14);
    }

    @Test
    void scheduledSnapshotsReplaceEachOther() {
        CLUSTER.createIndex("saved", json("{'settings': {'snapshot.interval': '5s', 'snapshot.retention': '1s'}}"));
        SortedSet<String> seen = new TreeSet<>();
        eventually(() -> {
            List<String> good = CLUSTER.get("/_snapshot/bucket/saved-*")
                    .ok()
                    .path("snapshots")
                    .valueStream()
                    .filter(each -> each.path("state").asText().equals("SUCCESS"))
                    .map(each -> each.path("snapshot").asText())
                    .toList();
            seen.addAll(good);
            assertThat(good).isNotEmpty();
            assertThat(good).doesNotContain(seen.first());
        });
        call("PUT", "/saved/_settings", "{'snapshot.interval': null}").ok();
        eventually(() -> assertThat(CLUSTER.get("/_snapshot/bucket/_all").ok().path("snapshots"))
                .isEmpty());
    }

    @Test
    void nothingIsKeptOfARebuiltIndexUntilItIsWhole() {
        String schedule = "'snapshot.interval': '1d', 'snapshot.retention': '1s'";
        CLUSTER.createIndex("worn", json("{'settings': {'history.retention': '1h', " + schedule + "}}"));
        bulk("worn", 0, 10, "{'index': {'_id': '%d'}}\n{'price': 1}\n");
        call("POST", "/worn/_rebuild/fresh", "{}").ok();
        eventually(
                () -> assertThat(CLUSTER.get("/fresh/_count").ok().path("count").asInt())
                        .isPositive());
        String meanwhile = passingInstant();
        // The round of the schedule that takes this index has also looked at the target.
        CLUSTER.createIndex("younger", json("{'settings': {" + schedule + "}}"));
        eventually(() -> assertThat(snapshotStates("younger-*")).contains("SUCCESS"));
        List<String> early = snapshotStates("fresh-*");

        call("POST", "/worn/_rebuild/fresh/_switch?timeout=2m&max_wait=10s", "").ok();
        assertRefused("POST", "/fresh/_rewind/part", "{'to': '" + meanwhile + "'}", 400, "its history begins at");
        assertThat(early).isEmpty();
        eventually(() -> assertThat(snapshotStates("fresh-*")).contains("SUCCESS"));
        call("PUT", "/worn,fresh,younger/_settings", "{'snapshot.interval': null}")
                .ok();
        eventually(() -> assertThat(snapshotStates("_all")).isEmpty());
    }

    /** The first write of the catalog is the job's entry, and that of a definition comes just before its target's creation. */
    @ParameterizedTest
    @CsvSource({"clone, ^catalog", "rebuild, ^catalog", "clone, ^definitions/", "rebuild, ^definitions/"})
    void aTargetThatWasGivenUpDoesNotComeAfterItsDeletion(String verb, String heldKeys) throws IOException {
        if (CLUSTER.get("/wanted").status() == 404) CLUSTER.createIndex("wanted", "{}");
        Set<String> earlier = keysUnder("jobs/");
        holdWritesOfFirstNode(heldKeys);
        try (Socket client = postToFirstNode("/wanted/_" + verb + "/unwanted")) {
            eventually(() -> assertThat(keysUnder("jobs/orders/")).anyMatch(key -> !earlier.contains(key)));
            eventually(() -> assertThat(CLUSTER.storeStats().path("held")).isNotEmpty());
            client.shutdownOutput();
            assertThat(client.getInputStream().read())
                    .as("the node hangs up too")
                    .isEqualTo(-1);
            CLUSTER.callOn("node-2", "DELETE", "/unwanted?ignore_unavailable=true", "")
                    .ok();
        } finally {
            CLUSTER.storeFaults("{}");
        }
        eventually(() -> assertThat(keysUnder("jobs/records/")).anyMatch(key -> !earlier.contains(key)));
        eventually(() -> assertThat(tasks()).doesNotContain("[unwanted]"));
        assertThat(CLUSTER.get("/unwanted").status()).isEqualTo(404);
    }

    private static Set<String> keysUnder(String prefix) {
        try (var store = new S3BlobStore(TestSettings.unsecured(List.of(URI.create(CLUSTER.url("store"))), "test"))) {
            return store.list(prefix, null).join().entries().stream()
                    .map(BlobStore.Entry::key)
                    .collect(Collectors.toSet());
        }
    }

    private static Socket postToFirstNode(String path) throws IOException {
        return postToFirstNode(path, "");
    }

    private static Socket postToFirstNode(String path, String body) throws IOException {
        URI asked = URI.create(CLUSTER.url("node-1"));
        Socket client = new Socket(asked.getHost(), asked.getPort());
        String request = "POST " + path + " HTTP/1.1\r\nHost: " + asked.getAuthority()
                + "\r\nContent-Type: application/json\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
        client.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        return client;
    }

    /** The store holds the other node's takeover of the job until after the deletion. */
    @Test
    void aCloneWhoseNodeDiedDoesNotComeAfterItsDeletion() throws IOException {
        CLUSTER.createIndex("parent", "{}");
        call("PUT", "/parent/_doc/1?refresh=true", "{}").ok();
        CLUSTER.storeFaults(json("""
                {'rules': [{'clients': ['node-1'], 'methods': ['PUT'], 'keyPattern': '^definitions/', 'hold': true},
                           {'clients': ['node-2'], 'methods': ['PUT'], 'keyPattern': '^jobs/', 'hold': true}]}"""));
        try (Socket _ = postToFirstNode("/parent/_clone/orphan")) {
            eventually(() -> assertThat(tasks()).contains("[orphan]"));
            CLUSTER.kill("node-1");
            try {
                eventually(() -> CLUSTER.callOn("node-2", "DELETE", "/orphan?ignore_unavailable=true", "")
                        .ok());
                eventually(() -> assertThat(tasks()).contains("[orphan]"));
                CLUSTER.storeFaults("{}");
                eventually(() -> assertThat(tasks()).doesNotContain("[orphan]"));
            } finally {
                CLUSTER.storeFaults("{}");
                CLUSTER.start("node-1");
                CLUSTER.awaitGreen();
            }
        }
        assertThat(CLUSTER.get("/orphan").status()).isEqualTo(404);
    }

    /** A runner that has answered goes on whatever else changes, as does one that follows a dead node. */
    @Test
    void aDeletionStopsAJobThatHasYetToCreateItsTarget() {
        CLUSTER.createIndex("model", "{}");
        Map.of(
                        "clone/overdue?wait_for_completion=false",
                        "overdue",
                        "rebuild/overdue?timeout=1ms",
                        "other,overdue?ignore_unavailable=true")
                .forEach((job, deletion) -> assertThat(
                                IntStream.range(0, 3).anyMatch(_ -> assertDeletionStops(job, deletion)))
                        .as("whether %s was ever answered before it had its target", job)
                        .isTrue());
    }

    /** Says whether the job was answered first. A node that has just stood still rightly answers only once its target exists. */
    private static boolean assertDeletionStops(String job, String deletion) {
        holdWritesOfFirstNode("^definitions/");
        var answer = CompletableFuture.supplyAsync(
                () -> CLUSTER.callOn("node-1", "POST", "/model/_" + job, ""), Thread::startVirtualThread);
        boolean answered;
        try {
            answered = answer.thenApply(_ -> true)
                    .completeOnTimeout(false, 20, TimeUnit.SECONDS)
                    .join();
            if (answered) answer.join().ok();
            else eventually(() -> assertThat(tasks()).contains("[overdue]"));
            assertThat(CLUSTER.callOn("node-2", "DELETE", "/" + deletion, "").status())
                    .isIn(200, 404);
        } finally {
            CLUSTER.storeFaults("{}");
        }
        assertThat(answer.join().status()).isIn(200, 404, 503);
        eventually(() -> assertThat(tasks()).doesNotContain("[overdue]"));
        assertThat(CLUSTER.get("/overdue").status()).as(job).isEqualTo(404);
        return answered;
    }

    /** It lets go of those that were held before. */
    private static void holdWritesOfFirstNode(String keys) {
        CLUSTER.storeFaults(
                json("{'clients': ['node-1'], 'methods': ['PUT'], 'keyPattern': '" + keys + "', 'hold': true}"));
    }

    @Test
    void aRewindThatIsSentAgainGoesOnThoughItsFirstClientHasLeft() throws IOException {
        CLUSTER.createIndex("wound", json("{'settings': {'history.retention': '1h'}}"));
        call("PUT", "/wound/_doc/1?refresh=true", "{}").ok();
        CLUSTER.get("/wound/_history").ok();
        String body = json("{'to': '" + passingInstant() + "'}");
        holdWritesOfFirstNode("^definitions/");
        try (Socket client = postToFirstNode("/wound/_rewind/unwound?wait_for_completion=true", body)) {
            eventually(() -> assertThat(tasks()).contains("[unwound]"));
            client.shutdownOutput();
            assertThat(client.getInputStream().read())
                    .as("the node hangs up too")
                    .isEqualTo(-1);
            assertThat(CLUSTER.callOn("node-2", "POST", "/wound/_rewind/unwound", body)
                            .ok()
                            .path("task")
                            .asText())
                    .startsWith("node-1:");
            for (String alias : List.of("reel", "spool"))
                CLUSTER.callOn("node-2", "PUT", "/wound/_alias/" + alias + "?timeout=1s", "")
                        .ok();
        } finally {
            CLUSTER.storeFaults("{}");
        }
        eventually(() -> assertThat(tasks()).doesNotContain("[unwound]"));
        assertThat(CLUSTER.get("/unwound/_doc/1").status()).isEqualTo(200);
    }

    @Test
    void aLookUpThatMayNotBeLocalNeedsTheBucket() {
        CLUSTER.createIndex("looked-up", "{}");
        CLUSTER.storeFaults(
                json("{'clients': ['node-1'], 'methods': ['GET'], 'keyPattern': '^catalog', 'errorRate': 1}"));
        try {
            assertThat(CLUSTER.callOn("node-1", "GET", "/looked-up?local=false", "")
                            .body())
                    .contains("cannot read the catalog");
        } finally {
            CLUSTER.storeFaults("{}");
        }
        eventually(() -> assertThat(CLUSTER.callOn("node-1", "GET", "/looked-up?local=false", "")
                        .status())
                .isEqualTo(200));
    }

    private static String tasks() {
        return CLUSTER.callOn("node-2", "GET", "/_tasks?detailed", "").ok().toString();
    }

    @Test
    void aSlipAmongHintsIsRefusedByAllThatCopyAnIndex() {
        CLUSTER.createIndex("hinted", "{}");
        String slip = "{'merge.policy.segmnts_per_tier': 5}";
        for (String verb : List.of("clone", "rebuild", "split", "shrink"))
            assertRefused("POST", "/hinted/_" + verb + "/slipped", "{'settings': " + slip + "}", 400, "Did you mean");
        assertRefused(
                "POST", "/_snapshot/bucket/any/_restore", "{'index_settings': " + slip + "}", 400, "Did you mean");
    }

    private static List<String> snapshotStates(String pattern) {
        return CLUSTER.get("/_snapshot/bucket/" + pattern).ok().findValuesAsText("state");
    }

    /** An instant after every write so far, and before the next. */
    private static String passingInstant() {
        long now = System.currentTimeMillis();
        eventually(() -> assertThat(System.currentTimeMillis()).isGreaterThan(now));
        return Instant.ofEpochMilli(now).toString();
    }

    private static String shell(String commands) throws IOException {
        return shell(commands, CLUSTER);
    }

    static String shell(String commands, TestCluster cluster) throws IOException {
        String script =
                "set -e; PATH=\"$PWD/bin:$PATH\"; curl() { command curl -sS --retry 5 --fail-with-body \"$@\"; }\n"
                        + commands.replace("--cluster c", "--url localhost:9200")
                                .replace("localhost:9200", cluster.url());
        ProcessBuilder builder = new ProcessBuilder("bash", "-c", script);
        builder.environment().put("SLUICE_CLASSPATH", System.getProperty("java.class.path"));
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        return new Script(process.onExit().join().exitValue(), output)
                .succeeded()
                .output();
    }

    private static void bulk(String index, int from, int to, String lines) {
        String body = IntStream.range(from, to).mapToObj(lines::formatted).collect(Collectors.joining());
        JsonNode answer = call("POST", "/" + index + "/_bulk", body).ok();
        assertThat(answer.path("errors").asBoolean()).as(answer::toString).isFalse();
    }

    /** Each document's source, version and sequence number, by its id. */
    private static JsonNode contents(String index) {
        call("POST", "/" + index + "/_refresh", "").ok();
        ObjectNode all = Json.object();
        for (JsonNode hit : CLUSTER.get("/" + index + "/_search?size=100&version=true&seq_no_primary_term=true")
                .ok()
                .at("/hits/hits")) all.set(hit.path("_id").asText(), ((ObjectNode) hit).without("_index"));
        return all;
    }

    private static long sum(JsonNode tree, String field) {
        return tree.findValues(field).stream().mapToLong(JsonNode::asLong).sum();
    }

    private static void assertRefused(String method, String path, String body, int status, String words) {
        TestCluster.Response response = call(method, path, body);
        assertThat(response.body()).as("%s %s %s", method, path, body).contains(words);
        assertThat(response.status()).isEqualTo(status);
    }

    private static TestCluster.Response call(String method, String path, String body) {
        return CLUSTER.call(method, path, json(body));
    }

    private static String json(String singleQuoted) {
        return singleQuoted.replace('\'', '"');
    }
}
