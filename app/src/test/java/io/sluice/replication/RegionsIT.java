package io.sluice.replication;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.ClusterProcess;
import io.sluice.launch.Script;
import io.sluice.launch.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Two clusters whose buckets share a store. {@code RegionSimulationTest} has the faults. */
final class RegionsIT {
    private static final String BASE = "/_plugins/_replication/";
    private static final String FOLLOW = "{\"leader_alias\": \"leader\", \"leader_index\": \"items-1\"}";

    @Order(1)
    @RegisterExtension
    static final TestCluster EAST = new TestCluster("--nodes=1", "--leader-bucket=west");

    @Order(2)
    @RegisterExtension
    static final TestCluster WEST =
            new TestCluster("--nodes=1", "--leader-bucket=sluice").adjusting(RegionsIT::inEastsStore);

    private static ClusterProcess inEastsStore(ClusterProcess member) {
        if (member.role() != ClusterProcess.Role.NODE) return member;
        List<String> arguments = new ArrayList<>(member.arguments());
        arguments.set(arguments.indexOf("--store-url") + 1, EAST.url("store"));
        arguments.add("--bucket=west");
        return new ClusterProcess(
                member.name(),
                member.role(),
                0,
                member.url(),
                member.dataDir(),
                member.log(),
                arguments,
                member.environment());
    }

    @Test
    void aRebuildsSwitchCarriesOverWithItsTokens() {
        EAST.call("PUT", "/books-1", "{\"settings\": {\"number_of_replicas\": 0}, \"aliases\": {\"books\": {}}}")
                .ok();
        WEST.call(
                        "POST",
                        BASE + "_autofollow",
                        "{\"leader_alias\": \"leader\", \"name\": \"all\", \"pattern\": \"books-*\"}")
                .ok();
        EAST.call("PUT", "/books/_doc/1", "{}").ok();
        EAST.call("POST", "/books-1/_rebuild/books-2", "{\"settings\": {\"number_of_shards\": 2}}")
                .ok();
        eventually(() -> assertThat(WEST.get("/books-2/_count").body()).contains("\"count\":1"));
        eventually(() -> assertThat(WEST.get("/books-*/_count").body()).contains("\"count\":1"));
        eventually(
                () -> EAST.call("POST", "/books-1/_rebuild/books-2/_switch", "").ok());
        String token = EAST.call("PUT", "/books/_doc/2?token=true", "{}")
                .ok()
                .path("token")
                .asText();
        assertThat(WEST.get("/books/_search?token=" + token).ok().findValuesAsText("_index"))
                .containsExactly("books-2", "books-2");
    }

    @Test
    void whatAForcedPromotionLeavesBehindIsExportedAndTheLeadPassesBack(@TempDir Path folder) throws IOException {
        EAST.call("PUT", "/items-1", "{\"settings\": {\"number_of_shards\": 2, \"number_of_replicas\": 0}}")
                .ok();
        for (String id : List.of("kept", "repriced", "deleted", "contested")) put(EAST, id, 1);
        EAST.call("DELETE", "/items-1/_doc/reborn", "");
        WEST.call("PUT", BASE + "items-1/_start", FOLLOW).ok();
        eventually(() -> assertThat(prices(WEST)).hasSize(4));
        assertThat(WEST.call("PUT", "/items-1/_doc/x", "{}").status()).isEqualTo(403);
        assertThat(WEST.get("/items-1/_doc/kept").ok().path("found").asBoolean())
                .isTrue();
        WEST.call("PUT", "/own/_doc/kept", "{}").ok();
        assertThat(WEST.call(
                                "POST",
                                "/_mget",
                                "{\"docs\": [{\"_index\": \"items-1\", \"_id\": \"kept\"}, {\"_index\": \"own\", \"_id\": \"kept\"}]}")
                        .ok()
                        .findValuesAsText("found"))
                .containsExactly("true", "true");
        assertThat(WEST.get("/_cluster/status").ok().findValues("region")).anyMatch(region -> region.has("lag_millis"));

        WEST.call("POST", BASE + "items-1/_pause", "{}").ok();
        EAST.call("POST", "/items-1/_update/repriced", "{\"doc\": {\"price\": 2}}")
                .ok();
        for (String id : List.of("new", "withdrawn", "reborn")) put(EAST, id, 2);
        for (String id : List.of("deleted", "contested"))
            EAST.call("DELETE", "/items-1/_doc/" + id + "?refresh=true", "").ok();
        assertThat(WEST.call("POST", BASE + "items-1/_promote", "").status()).isEqualTo(409);
        assertThat(WEST.call("POST", BASE + "items-1/_promote?force=true", "")
                        .ok()
                        .path("shards"))
                .hasSize(2);
        put(WEST, "contested", 3);
        WEST.call("PUT", "/items-1/_settings", "{\"gc_deletes\": \"0s\"}").ok();
        assertThat(WEST.call("DELETE", "/items-1/_doc/withdrawn", "").status()).isEqualTo(404);
        eventually(() -> assertThat(WEST.get(BASE + "items-1/_status")
                        .ok()
                        .at("/promotion/old_leader_fenced")
                        .asBoolean())
                .isTrue());
        assertThat(EAST.call("PUT", "/items-1/_doc/x", "{}").body()).contains("is fenced");
        eventually(() -> Script.run("status", "--url", EAST.url()).succeeded());
        JsonNode health = EAST.get("/_cluster/health/items-1").ok();
        assertThat(health.path("status").asText()).isEqualTo("yellow");
        assertThat(health.path("problems").toString()).contains("[items-1] refuses searches, since it is fenced");
        assertThat(EAST.call("PUT", BASE + "items-1/_start", FOLLOW).status()).isEqualTo(409);

        Path file = folder.resolve("left.ndjson");
        assertThat(Script.run(
                                "export-left-behind",
                                "items-1",
                                file.toString(),
                                "--url",
                                EAST.url(),
                                "--new-url",
                                WEST.url())
                        .succeeded()
                        .output())
                .contains("4 written and 2 deleted");
        EAST.call("PUT", BASE + "items-1/_start?force=true", FOLLOW).ok();
        eventually(() ->
                assertThat(prices(EAST)).isEqualTo(Map.of("kept", 1, "repriced", 1, "deleted", 1, "contested", 3)));
        WEST.call("POST", "/_bulk", Files.readString(file)).ok();
        assertThat(WEST.get("/items-1/_doc/withdrawn").status()).isEqualTo(404);
        String snapshot = WEST.get(BASE + "items-1/_status")
                .ok()
                .at("/promotion/snapshot")
                .asText();
        WEST.call("DELETE", "/_snapshot/bucket/" + snapshot, "").ok();
        assertThat(WEST.call("POST", "/_bulk", Files.readString(file)).body()).contains("no longer knows");
        EAST.call("POST", BASE + "items-1/_promote", "").ok();
        assertThat(prices(EAST)).isEqualTo(Map.of("kept", 1, "repriced", 2, "new", 2, "reborn", 2, "contested", 3));
        put(EAST, "kept", 4);
    }

    @Test
    void theFileKeepsVersionsAndLaterUpdatesAndGoesIntoNoReplacedIndex(@TempDir Path folder) throws IOException {
        EAST.call("PUT", "/feed-1", """
                {"settings": {"number_of_replicas": 0, "max_result_window": 2, "gc_deletes": "1h"}, "aliases": {"feed": {}}}""").ok();
        String at = "?refresh=true&version_type=external&version=";
        for (String id : List.of("changed", "sold", "confirmed"))
            EAST.call("PUT", "/feed/_doc/" + id + at + 10, "{\"price\": 10}").ok();
        WEST.call("PUT", BASE + "feed-1/_start", FOLLOW.replace("items-1", "feed-1"))
                .ok();
        eventually(() -> assertThat(WEST.get("/feed/_count").body()).contains("\"count\":3"));
        WEST.call("POST", BASE + "feed-1/_pause", "{}").ok();
        assertThat(WEST.get("/_cluster/health/feed-1").body())
                .contains("stopped following")
                .doesNotContain("green");
        assertThat(WEST.call("PUT", "/feed-1/_clone/feed-copy", "").body()).contains("may lack writes");
        for (String id : List.of("changed", "new", "confirmed"))
            EAST.call("PUT", "/feed/_doc/" + id + at + 30, "{\"price\": 30}").ok();
        EAST.call("DELETE", "/feed/_doc/sold" + at + 30, "").ok();
        EAST.call("POST", "/feed-1/_close", "").ok();
        String other = EAST.call("PUT", "/other/_doc/1?token=true", "{}")
                .ok()
                .path("token")
                .asText();
        assertThat(WEST.get("/feed/_search?size=1&token=" + other).body()).contains("may lack the token's writes");
        WEST.call("POST", BASE + "feed-1/_promote?force=true", "").ok();
        assertThat(WEST.call("POST", "/feed/_update/confirmed", "{\"doc\": {\"price\": 10}}")
                        .body())
                .contains("\"result\":\"noop\"");
        eventually(() -> assertThat(WEST.get(BASE + "feed-1/_status").body()).contains("\"old_leader_fenced\":true"));

        String file = folder.resolve("left.ndjson").toString();
        Script.run("export-left-behind", "feed-1", file, "--url", EAST.url(), "--new-url", WEST.url())
                .succeeded();
        WEST.call("PUT", "/feed-2", "").ok();
        String move = """
                {"actions": [{"remove": {"index": "feed-*", "alias": "feed"}}, {"add": {"index": "%s", "alias": "feed"}}]}""";
        WEST.call("POST", "/_aliases", move.formatted("feed-2")).ok();
        assertThat(WEST.call("POST", "/_bulk", Files.readString(Path.of(file)))
                        .ok()
                        .findValuesAsText("status"))
                .containsExactly("400", "400", "400", "400");
        WEST.call("POST", "/_aliases", move.formatted("feed-1")).ok();
        WEST.call("POST", "/_bulk", Files.readString(Path.of(file))).ok();

        for (String id : List.of("changed", "new", "sold"))
            assertThat(WEST.call("PUT", "/feed/_doc/" + id + at + 20, "{}").status())
                    .as(id)
                    .isEqualTo(409);
        assertThat(WEST.get("/feed/_doc/confirmed").body()).contains("\"_version\":10", "\"price\": 10");
        assertThat(Script.run("export", "feed-1", folder.resolve("all.ndjson").toString(), "--url", EAST.url())
                        .succeeded()
                        .output())
                .contains("3 exported");
    }

    @Test
    void theFileHasDeletesOfIdsThatNeitherRegionHad(@TempDir Path folder) throws IOException {
        followAndPause("gone", 2, "kept");
        String at = "version_type=external&version=";
        List<String> paths = List.of("/gone/_doc/1?", "/gone/_doc/2?routing=a&", "/gone/_doc/2?routing=b&");
        for (String path : paths) EAST.call("DELETE", path + at + 30, "");
        force(WEST, "gone");

        assertThat(send(folder, "gone", EAST, WEST)).containsOnly(Map.entry("1", 404), Map.entry("2", 404));

        for (String path : paths)
            assertThat(WEST.call("PUT", path + at + 20, "{}").status()).as(path).isEqualTo(409);
    }

    @Test
    void theFileGoesIntoTheTargetOfARebuildAndUndoesNothingFromBeforeOrAfterIt(@TempDir Path folder)
            throws IOException {
        followAndPause("lamps", 1, "changed", "sold", "before", "after", "confirmed");
        for (String id : List.of("changed", "new", "before", "after", "confirmed", "sold-before", "sold-after"))
            EAST.call("PUT", "/lamps/_doc/" + id, "{\"price\": 2}").ok();
        EAST.call("DELETE", "/lamps/_doc/sold", "").ok();
        force(WEST, "lamps");
        WEST.call("PUT", "/lamps/_settings", "{\"gc_deletes\": \"0s\"}").ok();
        WEST.call("PUT", "/lamps/_doc/before", "{\"price\": 3}").ok();
        WEST.call("DELETE", "/lamps/_doc/sold-before", "");
        WEST.call("POST", "/lamps/_rebuild/lamps-2", "{\"settings\": {\"number_of_shards\": 2}}")
                .ok();
        eventually(
                () -> WEST.call("POST", "/lamps/_rebuild/lamps-2/_switch", "").ok());
        WEST.call("PUT", "/lamps-all/_doc/after", "{\"price\": 3}").ok();
        WEST.call("POST", "/lamps-all/_update/confirmed", "{\"doc\": {\"price\": 1}}")
                .ok();
        WEST.call("DELETE", "/lamps-all/_doc/sold-after", "");

        assertThat(send(folder, "lamps", EAST, WEST))
                .isEqualTo(Map.of(
                        "changed",
                        200,
                        "new",
                        201,
                        "sold",
                        200,
                        "before",
                        409,
                        "after",
                        409,
                        "confirmed",
                        409,
                        "sold-before",
                        409,
                        "sold-after",
                        409));
        assertThat(prices(WEST, "lamps-all"))
                .isEqualTo(Map.of("changed", 2, "new", 2, "before", 3, "after", 3, "confirmed", 1));
    }

    @Test
    void afterTwoForcedPromotionsTheFileUndoesNothingOfTheLaterRegion(@TempDir Path folder) throws IOException {
        followAndPause("twice", 1, "changed", "sold", "both", "sold-there");
        for (String id : List.of("both", "new-in-both", "theirs"))
            EAST.call("PUT", "/twice/_doc/" + id, "{\"price\": 2}").ok();
        EAST.call("DELETE", "/twice/_doc/sold-there", "").ok();
        force(WEST, "twice");
        for (String id : List.of("changed", "new", "both", "new-in-both", "sold-there"))
            WEST.call("PUT", "/twice/_doc/" + id, "{\"price\": 3}").ok();
        WEST.call("DELETE", "/twice/_doc/sold", "").ok();
        force(EAST, "twice");

        assertThat(send(folder, "twice", WEST, EAST))
                .isEqualTo(Map.of(
                        "changed", 200, "new", 201, "sold", 200, "both", 409, "new-in-both", 409, "sold-there", 409));
        assertThat(prices(EAST, "twice"))
                .isEqualTo(Map.of("changed", 3, "new", 3, "both", 2, "new-in-both", 2, "theirs", 2));
    }

    @Test
    void aSnapshotSavesTheRegionsOwnIndicesAndSaysThatItLacksAPausedFollower() {
        followAndPause("saved-follower", 2, "1");
        WEST.call("PUT", "/saved-own/_doc/1", "{}").ok();
        String path = "/_snapshot/bucket/%s?wait_for_completion=true";

        assertThat(WEST.call("PUT", path.formatted("both"), "{\"indices\": \"saved-*\"}")
                        .status())
                .isEqualTo(503);
        WEST.call("PUT", path.formatted("named"), "{\"indices\": \"saved-follower,saved-own\"}");

        assertThat(WEST.get("/_snapshot/bucket/named").body()).contains("FAILED");
        JsonNode both = WEST.get("/_snapshot/bucket/both").ok().at("/snapshots/0");
        assertThat(both.path("state").asText()).isEqualTo("PARTIAL");
        assertThat(both.path("reason").asText()).contains("nothing of [saved-follower]", "it is paused");
        assertThat(both.path("indices")).extracting(JsonNode::asText).containsExactly("saved-own");
        WEST.call("DELETE", "/saved-own", "").ok();
        WEST.call("POST", path.formatted("both/_restore"), "").ok();
        WEST.get("/saved-own/_doc/1").ok();
    }

    /** Each document has a price of 1, and the index has an alias that ends in {@code -all}. */
    private static void followAndPause(String index, int shards, String... ids) {
        EAST.call("PUT", "/" + index, """
                {"settings": {"number_of_shards": %d, "number_of_replicas": 0}, "aliases": {"%s-all": {}}}""".formatted(shards, index)).ok();
        for (String id : ids)
            EAST.call("PUT", "/" + index + "/_doc/" + id, "{\"price\": 1}").ok();
        WEST.call("PUT", BASE + index + "/_start", FOLLOW.replace("items-1", index))
                .ok();
        eventually(() -> assertThat(prices(WEST, index)).hasSize(ids.length));
        WEST.call("POST", BASE + index + "/_pause", "{}").ok();
    }

    private static void force(TestCluster region, String index) {
        region.call("POST", BASE + index + "/_promote?force=true", "").ok();
        eventually(
                () -> assertThat(region.get(BASE + index + "/_status").body()).contains("\"old_leader_fenced\":true"));
    }

    /** Exports and sends what was left behind, and returns each id's status. */
    private static Map<String, Integer> send(Path folder, String index, TestCluster old, TestCluster leader)
            throws IOException {
        Path file = folder.resolve("left.ndjson");
        Script.run("export-left-behind", index, file.toString(), "--url", old.url(), "--new-url", leader.url())
                .succeeded();
        return leader.call("POST", "/_bulk?refresh=true", Files.readString(file)).ok().findParents("_id").stream()
                .collect(Collectors.toMap(
                        item -> item.path("_id").asText(),
                        item -> item.path("status").asInt(),
                        Math::max));
    }

    @Test
    void aFollowersCloneWaitsForWritesThatTheLeaderHasNotPublished(@TempDir Path folder) {
        EAST.call("PUT", "/slow", """
                {"settings": {"number_of_replicas": 0, "refresh_interval": "4s", "history.retention": "1h"}}""").ok();
        WEST.call("PUT", BASE + "slow/_start", FOLLOW.replace("items-1", "slow"))
                .ok();
        eventually(() -> WEST.get("/slow/_count").ok());
        EAST.call("PUT", "/slow/_doc/1", "{}").ok();
        WEST.call("PUT", "/slow/_clone/slow-copy", "").ok();
        WEST.get("/slow-copy/_doc/1").ok();
        EAST.call("PUT", "/slow/_settings", "{\"refresh_interval\": \"8s\"}").ok();
        EAST.call("PUT", "/slow/_doc/2", "{}").ok();
        assertThat(Script.run("export", "slow", folder.resolve("slow.ndjson").toString(), "--url", WEST.url())
                        .succeeded()
                        .output())
                .contains("2 exported");

        assertThat(WEST.get("/slow/_history").body()).contains("only its leader keeps a history");
        EAST.call("PUT", "/slow/_settings", "{\"blocks.read_only\": true}").ok();
        eventually(() -> assertThat(WEST.get("/slow/_settings").body()).contains("read_only"));
        WEST.call("DELETE", "/slow", "").ok();
    }

    @Test
    void aSetThatBothRegionsChangeIsKeptUnlessTheyAgree() {
        String set = "{\"synonyms_set\": [{\"synonyms\": \"%s\"}]}";
        WEST.call("PUT", "/_synonyms/agreed", set.formatted("tv, telly")).ok();
        WEST.call("PUT", "/_synonyms/disputed", set.formatted("sofa, couch")).ok();
        for (String name : List.of("agreed", "disputed"))
            EAST.call("PUT", "/_synonyms/" + name, set.formatted("tv, telly")).ok();
        EAST.call("PUT", "/words", "{\"settings\": {\"number_of_replicas\": 0}}")
                .ok();

        WEST.call("PUT", BASE + "words/_start", FOLLOW.replace("items-1", "words"))
                .ok();

        assertThat(WEST.get("/_synonyms/disputed").body()).contains("telly");
        assertThat(WEST.get("/_synonyms/disputed.replaced-1").body()).contains("couch");
        assertThat(WEST.get(BASE + "words/_status").ok().path("replaced"))
                .extracting(JsonNode::asText)
                .containsExactly("attachment/synonyms/disputed.replaced-1");
        WEST.call("DELETE", "/_synonyms/disputed.replaced-1", "").ok();
        assertThat(WEST.get(BASE + "words/_status").ok().has("replaced")).isFalse();
    }

    @Test
    void aWildcardReadsNoScratchIndex() {
        WEST.call("PUT", "/.sluice-scratch-of-a-test/_doc/1?refresh=true", "{}").ok();
        assertThat(WEST.get("/*of-a-test/_count").body()).contains("\"count\":0");
        assertThat(WEST.get("/.sluice-scratch-of-a-test/_count").body()).contains("\"count\":1");
    }

    private static void put(TestCluster cluster, String id, int price) {
        cluster.call("PUT", "/items-1/_doc/" + id, "{\"price\": " + price + "}").ok();
    }

    private static Map<String, Integer> prices(TestCluster cluster) {
        return prices(cluster, "items-1");
    }

    /** Each by its doc value, which a change in place reaches by another way than the source. */
    private static Map<String, Integer> prices(TestCluster cluster, String index) {
        return cluster.get("/" + index + "/_search?sort=price")
                .ok()
                .at("/hits/hits")
                .valueStream()
                .collect(Collectors.toMap(
                        hit -> hit.path("_id").asText(),
                        hit -> hit.at("/sort/0").asInt()));
    }
}
