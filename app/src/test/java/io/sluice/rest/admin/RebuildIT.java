package io.sluice.rest.admin;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.id.Token;
import io.sluice.launch.Script;
import io.sluice.launch.TestCluster;
import io.sluice.launch.TestCluster.Response;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Single quotes stand for double ones. Each test's alias leads to NAME-1, which it rebuilds into NAME-2. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RebuildIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes", "2");

    private static final String THREE_SHARDS = "{'settings':{'number_of_shards':3}}";
    private static final String STOPPED = "?requests_per_second=0.001";

    private static Response call(String method, String path, String body) {
        return CLUSTER.call(method, path, body.replace('\'', '"'));
    }

    private static void load(String alias, int documents) {
        CLUSTER.createIndex(
                alias + "-1",
                ("{'settings':{'number_of_shards':2,'gc_deletes':'1h'},'aliases':{'%s':{}},"
                                + "'mappings':{'properties':{'size':{'type':'keyword'},'offers':{'type':'nested'}}}}")
                        .formatted(alias)
                        .replace('\'', '"'));
        bulk(
                alias,
                IntStream.range(0, documents)
                        .mapToObj(n ->
                                "{'index':{'_id':%d,'routing':'r%d'}}\n{'title':'boots','price':0,'size':'%d','offers':[{'n':1},{'n':2}]}\n"
                                        .formatted(n, n % 9, n)));
    }

    private static void bulk(String alias, Stream<String> lines) {
        JsonNode answer = call("POST", "/" + alias + "/_bulk", lines.collect(Collectors.joining()))
                .ok();
        assertThat(answer.findValues("error")).isEmpty();
    }

    private static String path(String alias) {
        return "/" + alias + "-1/_rebuild/" + alias + "-2";
    }

    private static String start(String alias, String options, String body) {
        return call("POST", path(alias) + options, body).ok().path("task").asText();
    }

    private static JsonNode status(String task) {
        return CLUSTER.get("/_tasks/" + task).ok().at("/task/status");
    }

    private static void awaitFollowing(String task) {
        call("POST", "/_rebuild/" + task + "/_rethrottle?requests_per_second=-1", "")
                .ok();
        eventually(() -> assertThat(status(task).path("phase").asText()).isEqualTo("following"));
    }

    private static Response switchOver(String alias, String options) {
        return call("POST", path(alias) + "/_switch?timeout=50s" + options, "");
    }

    private static JsonNode ended(String task) {
        return CLUSTER.get("/_tasks/" + task + "?wait_for_completion=true&timeout=50s")
                .ok();
    }

    private static List<String> contents(String index) {
        call("POST", "/" + index + "/_refresh", "").ok();
        return CLUSTER.get("/" + index + "/_search?size=10000&version=true")
                .ok()
                .at("/hits/hits")
                .valueStream()
                .map(hit -> hit.path("_id") + " " + hit.path("_routing") + " " + hit.path("_version") + " "
                        + hit.path("_source"))
                .sorted()
                .toList();
    }

    @Test
    void theManualsRecipeWorks(@TempDir Path folder) throws IOException {
        load("items", 300);
        String manual = Files.readString(Path.of("docs/recipes/rebuild.md"));
        int start = manual.indexOf("```sh\n") + "```sh\n".length();
        String recipe = manual.substring(start, manual.indexOf("```", start)).replace("localhost:9200", CLUSTER.url());
        Files.createSymbolicLink(folder.resolve("c"), CLUSTER.directory().toAbsolutePath());
        ProcessBuilder shell = new ProcessBuilder("bash", "-ec", recipe)
                .directory(folder.toFile())
                .redirectErrorStream(true);
        shell.environment().put("SLUICE_CLASSPATH", System.getProperty("java.class.path"));
        shell.environment().put("PATH", Path.of("bin").toAbsolutePath() + ":" + System.getenv("PATH"));
        Process process = shell.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(new Script(process.onExit().join().exitValue(), output)
                        .succeeded()
                        .output())
                .contains("The aliases now lead to items-2");
        JsonNode found = CLUSTER.get("/items/_count?q=title:boot").ok();
        assertThat(found.path("count").asInt()).isEqualTo(300);
        assertThat(found.at("/_shards/total").asInt()).isEqualTo(3);
        assertThat(CLUSTER.get("/items-1").status()).isEqualTo(404);
    }

    @Test
    void everyWriteIsAppliedOnceThroughTheSwitch() {
        load("busy", 500);
        awaitFollowing(start("busy", "", THREE_SHARDS));
        CompletableFuture<Response> switched = CompletableFuture.supplyAsync(() -> switchOver("busy", "&max_wait=10s"));
        int rounds = 0;
        for (; rounds < 2 || !switched.isDone(); rounds++)
            bulk(
                    "busy",
                    IntStream.range(0, 30)
                            .mapToObj(
                                    n -> "{'update':{'_id':%d,'routing':'r%d'}}\n{'script':'ctx._source.price += 1'}\n"
                                            .formatted(n, n % 9)));
        switched.join().ok();
        assertThat(contents("busy-2"))
                .hasSize(500)
                .filteredOn(row -> !row.contains("\"price\":0"))
                .hasSize(30);
        assertThat(CLUSTER.get("/busy/_count?q=price:" + rounds)
                        .ok()
                        .path("count")
                        .asInt())
                .isEqualTo(30);
        assertThat(CLUSTER.get("/busy/_doc/1?routing=r1").ok().path("_version").asInt())
                .isEqualTo(rounds + 1);
    }

    @Test
    void versionsAndMarkersCarryOverAndOldSequenceNumbersMatchNothing() {
        load("kept", 1);
        call("PUT", "/kept/_doc/a?version=70&version_type=external", "{}").ok();
        call("DELETE", "/kept/_doc/before?version=9&version_type=external", "");
        String task = start("kept", "", "{'settings':{'number_of_shards':1},'aliases':{'also':{}}}");
        awaitFollowing(task);
        call("DELETE", "/kept/_doc/during?version=9&version_type=external", "");
        assertThat(call("PUT", "/kept-2/_doc/x", "{}").status()).isEqualTo(403);
        assertThat(CLUSTER.get("/_alias/also").status()).isEqualTo(404);
        switchOver("kept", "").ok();
        assertThat(ended(task).at("/response/phase").asText()).isEqualTo("switched");
        assertThat(contents("also")).hasSize(2).isEqualTo(contents("kept-1"));
        for (String id : List.of("a", "before", "during"))
            assertThat(call("PUT", "/kept/_doc/" + id + "?version=8&version_type=external", "{}")
                            .status())
                    .isEqualTo(409);
        for (String index : List.of("kept-1", "kept-2")) {
            JsonNode read = CLUSTER.get("/" + index + "/_doc/0?routing=r0").ok();
            String condition = "&if_seq_no=" + read.path("_seq_no") + "&if_primary_term=" + read.path("_primary_term");
            assertThat(read.path("_seq_no").asLong() >> 44).isEqualTo(index.equals("kept-1") ? 0 : 1);
            assertThat(call("PUT", "/kept/_doc/0?routing=r0" + condition, "{}").status())
                    .isEqualTo(index.equals("kept-1") ? 409 : 200);
        }
        assertThat(CLUSTER.get("/kept-2").body())
                .contains("gc_deletes", "nested")
                .doesNotContain("seq_no");
        assertThat(switchOver("kept", "").status()).isEqualTo(404);
    }

    @Test
    void aRefusedDocumentBlocksTheSwitchUntilItIsMendedOrGivenUp() {
        load("sized", 10);
        call("PUT", "/sized/_doc/mended", "{'size':'large'}").ok();
        String task = start("sized", "", "{'mappings':{'properties':{'size':{'type':'long'}}}}");
        awaitFollowing(task);
        assertThat(status(task).path("failures").toString()).contains("mended", "size");
        call("PUT", "/sized/_doc/3?routing=r3", "{'size':'small'}").ok();
        Response refusal = switchOver("sized", "");
        assertThat(refusal.status()).isEqualTo(409);
        assertThat(refusal.body()).contains("[mended]", "[3]", "accept_data_loss");
        assertThat(CLUSTER.get("/_alias/sized").body()).contains("sized-1");
        call("PUT", "/sized/_doc/mended", "{'size':'44'}").ok();
        assertThat(switchOver("sized", "&accept_data_loss=true")
                        .ok()
                        .path("left_out")
                        .findValuesAsText("id"))
                .containsExactly("3");
        assertThat(contents("sized")).hasSize(10).isSubsetOf(contents("sized-1"));
    }

    @Test
    void aDocumentThatIsLeftOutOfFewerShardsStopsOlderWritesAndCanBeSentAgain() {
        load("left", 1);
        String versioned = "/left/_doc/lamp?version_type=external&version=";
        call("PUT", versioned + 9, "{'size':'large'}").ok();
        awaitFollowing(start(
                "left", "", "{'settings':{'number_of_shards':1},'mappings':{'properties':{'size':{'type':'long'}}}}"));
        switchOver("left", "&accept_data_loss=true").ok();
        assertThat(call("PUT", versioned + 8, "{'size':8}").status()).isEqualTo(409);
        assertThat(call("PUT", versioned + 9, "{'size':44}").status()).isEqualTo(201);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aDocumentThatIsLeftOutCountsAsNewerButNotAsDeleted(int shards) {
        String name = "out" + shards;
        load(name, 1);
        String lamp = "/" + name + "/_doc/lamp?version_type=external";
        String vase = lamp.replace("lamp", "vase");
        for (String path : List.of(lamp, vase))
            call("PUT", path + "&version=9", "{'size':'large'}").ok();
        awaitFollowing(start(
                name,
                "",
                "{'settings':{'number_of_shards':%d},'mappings':{'properties':{'size':{'type':'long'}}}}"
                        .formatted(shards)));
        switchOver(name, "&accept_data_loss=true").ok();
        assertThat(call("PUT", lamp + "&version=8", "{}").status()).isEqualTo(409);
        assertThat(call("PUT", lamp + "_initial&version=8", "{}").status()).isEqualTo(409);
        assertThat(call("PUT", lamp + "_initial&version=9", "{}").status()).isEqualTo(201);
        call("DELETE", "/" + name + "/_doc/vase", "");
        assertThat(call("PUT", vase + "_initial&version=9", "{}").status()).isEqualTo(409);
    }

    @Test
    void aLeftOutDocumentIsNotDeletedWithItsCopyOfTheSameVersion() {
        load("resent", 1);
        String lamp = "/resent/_doc/lamp?version_type=external";
        call("PUT", lamp + "&version=9", "{'size':'1'}").ok();
        awaitFollowing(start("resent", "", "{'mappings':{'properties':{'size':{'type':'long'}}}}"));
        call("PUT", lamp + "_gte&version=9", "{'size':'large'}").ok();
        switchOver("resent", "&accept_data_loss=true").ok();
        assertThat(call("PUT", lamp + "&version=8", "{}").status()).isEqualTo(409);
        assertThat(call("PUT", lamp + "_initial&version=9", "{}").status()).isEqualTo(201);
    }

    @ParameterizedTest
    @CsvSource({"1, 3", "3, 1"})
    void ofALeftOutDocumentAndADeleteWithItsVersionTheLaterCounts(int from, int to) {
        String name = "tied" + from;
        call(
                        "PUT",
                        "/" + name + "-1",
                        "{'settings':{'number_of_shards':%d,'gc_deletes':'1d'},'aliases':{'%s':{}}}"
                                .formatted(from, name))
                .ok();
        String revived = "/" + name + "/_doc/revived?version_type=external";
        String deleted = "/" + name + "/_doc/deleted?version_type=external";
        assertThat(call("DELETE", revived + "&version=10", "").status()).isEqualTo(404);
        call("PUT", deleted + "&version=10", "{'size':'large'}").ok();
        awaitFollowing(start(
                name,
                "",
                "{'settings':{'number_of_shards':%d},'mappings':{'properties':{'size':{'type':'long'}}}}"
                        .formatted(to)));
        call("PUT", revived + "_gte&version=10", "{'size':'large'}").ok();
        call("DELETE", deleted + "_gte&version=10", "").ok();
        switchOver(name, "&accept_data_loss=true").ok();
        assertThat(call("PUT", deleted + "&version=10", "{}").status()).isEqualTo(409);
        assertThat(call("PUT", revived + "&version=9", "{}").status()).isEqualTo(409);
        assertThat(call("PUT", revived + "_initial&version=10", "{}").status()).isEqualTo(201);
    }

    @Test
    void aRebuildMayNotDoubleAScheduleBeyondWhatTheBucketHolds() {
        load("timed", 1);
        String schedule = "{'snapshot.interval':'1d','snapshot.retention':'300d'}";
        String task = start("timed", "", THREE_SHARDS);
        awaitFollowing(task);
        assertThat(call("PUT", "/timed-1/_settings", schedule).body()).contains("more than the 500");
        call("POST", "/_tasks/" + task + "/_cancel", "").ok();
        ended(task);
        call("PUT", "/timed-1/_settings", schedule).ok();
        try {
            assertThat(call("POST", "/timed-1/_rebuild/timed-3", "").body()).contains("more than the 500");
        } finally {
            call("PUT", "/timed-1/_settings", "{'snapshot.interval':null}").ok();
        }
    }

    /** A new version of the catalog fails the condition of any deletion that is still on its way to the store. */
    @Test
    void aRefusalSinceTheTargetExistsWritesTheCatalog() {
        load("taken", 1);
        call("PUT", "/_snapshot/bucket/taken?wait_for_completion=true", "{'indices':'taken-1'}")
                .ok();
        call("PUT", "/_template/taken", "{'index_patterns':'none'}").ok();
        for (String path : List.of(
                "/taken-1/_clone/taken-1",
                "/taken-1/_rebuild/taken-1",
                "/_snapshot/bucket/taken",
                "/_template/taken?create=true")) {
            long before = catalogVersion();
            String body = path.startsWith("/_template") ? "{'index_patterns':'none'}" : "";
            assertThat(call("POST", path, body).body()).contains("already exists");
            assertThat(catalogVersion()).as(path).isGreaterThan(before);
        }
        call("DELETE", "/_snapshot/bucket/taken", "").ok();
    }

    @ParameterizedTest
    @CsvSource({"clone, 2, true", "clone, all, false", "shrink, 2, true", "shrink, all, false"})
    void aNewIndexHasTheCopiesThatWereAskedForOrSaysSo(String kind, String copies, boolean has) {
        String alias = kind + "-for-" + copies;
        load(alias, 1);
        String path = "/" + alias + "-1/_" + kind + "/" + alias + "-2?wait_for_active_shards=";
        String moreThanFit = "{'settings':{'number_of_replicas':2}}";
        assertThat(call("POST", path + "4", moreThanFit).status()).isEqualTo(400);
        assertThat(call("POST", path + "1&master_timeout=9s&cluster_manager_timeout=8s", moreThanFit)
                        .status())
                .isEqualTo(400);
        JsonNode answer = call("POST", path + copies + (has ? "" : "&timeout=3s"), moreThanFit)
                .ok();
        // It would keep the cluster yellow.
        call("DELETE", "/" + alias + "-2", "").ok();
        assertThat(answer.required("shards_acknowledged").asBoolean()).isEqualTo(has);
    }

    @Test
    void aRebuildThatIsSentAgainTakesTheNewRate() {
        load("paced", 50);
        String task = start("paced", STOPPED, "");
        assertThat(start("paced", "", "")).isEqualTo(task);
        assertThat(status(task).path("requests_per_second").asDouble()).isEqualTo(0.001);
        assertThat(start("paced", "?requests_per_second=500", "")).isEqualTo(task);
        assertThat(status(task).path("requests_per_second").asDouble()).isEqualTo(500);
        call("POST", "/_tasks/" + task + "/_cancel", "").ok();
    }

    private static long catalogVersion() {
        return Token.parse(call("PUT", "/taken/_doc/probe?token=true", "{}")
                        .ok()
                        .required("token")
                        .asText())
                .catalogVersion();
    }

    @Test
    void mistakesChangeNothingAndACancelledRebuildLeavesNothing() {
        load("wrong", 10);
        call("PUT", "/wrong-1/_alias/large", "{'filter':{'term':{'size':'large'}}}")
                .ok();
        for (String body : List.of(
                "{'mapping':{}}",
                "{'settings':{'number_of_shards':0}}",
                "{'mappings':{'properties':{'a':{'type':'none'}}}}",
                "{'mappings':{'properties':{'size':{'type':'long'}}}}",
                "{'aliases':{'wrong-1':{}}}"))
            assertThat(call("POST", path("wrong"), body).status()).as(body).isEqualTo(400);
        for (String path : List.of("/wrong-1/_rebuild/wrong-1", "/wrong-1/_rebuild/Upper", "/wrong-1/_split/wrong-2"))
            assertThat(call("POST", path, "").status()).as(path).isEqualTo(400);
        assertThat(call("PUT", "/wrong-1/_split/wrong-2", THREE_SHARDS).body()).contains("factor");
        assertThat(call("POST", "/absent/_rebuild/wrong-2", "").status()).isEqualTo(404);
        assertThat(CLUSTER.get("/wrong-2").status()).isEqualTo(404);

        String task = start("wrong", STOPPED, THREE_SHARDS);
        assertThat(start("wrong", STOPPED, THREE_SHARDS)).isEqualTo(task);
        assertThat(call("POST", "/wrong-1/_rebuild/wrong-3", "").body()).contains("is being rebuilt into [wrong-2]");
        assertThat(call("POST", path("wrong") + "/_switch?timeout=1ms", "").status())
                .isEqualTo(409);
        call("POST", "/_tasks/" + task + "/_cancel", "").ok();
        assertThat(ended(task).path("response").has("canceled")).isTrue();
        assertThat(CLUSTER.get("/wrong-2").status()).isEqualTo(404);

        call("PUT", "/wrong/_doc/unrouted", "{}").ok();
        String second = start("wrong", "", "{'mappings':{'_routing':{'required':true}}}");
        awaitFollowing(second);
        assertThat(status(second).findValuesAsText("id")).containsExactly("unrouted");
        call("DELETE", "/wrong-2", "").ok();
        assertThat(ended(second).at("/error/reason").asText()).contains("deleted");
        assertThat(contents("wrong")).hasSize(11);
    }

    @Test
    void aSplitOrShrinkIsClosedUntilItIsWhole() {
        load("resized", 100);
        call("PUT", "/resized/_settings", "{'blocks.write':true}").ok();
        String task = call(
                        "PUT",
                        "/resized-1/_split/four" + STOPPED + "&wait_for_completion=false",
                        "{'settings':{'index.number_of_shards':4}}")
                .ok()
                .path("task")
                .asText();
        assertThat(CLUSTER.get("/four/_count").body()).contains("index_closed_exception");
        assertThat(CLUSTER.get("/_cluster/health/four?wait_for_status=green&timeout=1s")
                        .status())
                .isEqualTo(408);
        call("POST", "/_rebuild/" + task + "/_rethrottle?requests_per_second=-1", "")
                .ok();
        ended(task);
        assertThat(call("PUT", "/four/_doc/x", "{}").status()).isEqualTo(403);
        JsonNode shrunk = call(
                        "POST",
                        "/four/_shrink/one?timeout=50s",
                        "{'settings':{'index.blocks.write':null},'aliases':{'small':{}}}")
                .ok();
        assertThat(shrunk.path("shards_acknowledged").asBoolean()).isTrue();
        assertThat(contents("small")).hasSize(100).isEqualTo(contents("resized"));
        call("PUT", "/small/_doc/x", "{}").ok();
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void itGoesOnAfterTheWholeClusterIsKilled() {
        load("lasting", 2_000);
        String task = start("lasting", "?requests_per_second=20", THREE_SHARDS);
        eventually(() -> assertThat(status(task).path("done").asInt()).isPositive());
        bulk(
                "lasting",
                IntStream.range(0, 50).mapToObj(n -> "{'delete':{'_id':%d,'routing':'r%d'}}\n".formatted(n, n % 9)));
        CLUSTER.nodeNames().forEach(CLUSTER::kill);
        CLUSTER.start(CLUSTER.nodeNames().toArray(String[]::new));
        CLUSTER.awaitGreen();
        awaitFollowing(task);
        switchOver("lasting", "").ok();
        assertThat(contents("lasting")).hasSize(1_950).isEqualTo(contents("lasting-1"));
    }
}
