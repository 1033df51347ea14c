package io.sluice.snapshot;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.blob.BlobStore;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.TestSettings;
import io.sluice.launch.Script;
import io.sluice.launch.TestCluster;
import java.net.URI;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The snapshot API and the copy command, as an operator uses them. */
final class SnapshotsIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=2", "--node-arg=--cleanup-grace=1s");

    private static final String REPOSITORY = "/_snapshot/bucket/";
    private static final String WAIT = "?wait_for_completion=true";

    @AfterEach
    void deleteEverythingAndSeeItFreed() {
        for (String name : CLUSTER.get(REPOSITORY + "_all").ok().findValuesAsText("snapshot"))
            CLUSTER.call("DELETE", REPOSITORY + name, "").ok();
        CLUSTER.get("/_alias")
                .ok()
                .fieldNames()
                .forEachRemaining(name -> CLUSTER.call("DELETE", "/" + name, "").ok());
        eventually(() ->
                assertThat(keys(CLUSTER)).noneMatch(key -> key.matches("snapshots/.*|definitions/.*|.*/segments/.*")));
    }

    @Test
    void aSnapshotUnderLoadOutlivesItsIndexAndARestoredIndexOutlivesItsSnapshot() {
        CLUSTER.createIndex("items", """
            {"settings": {"number_of_shards": 2, "gc_deletes": "1h"}, "aliases": {"shop": {}},
             "mappings": {"properties": {"title": {"type": "text", "analyzer": "english"}}}}""");
        CLUSTER.call("DELETE", "/items/_doc/gone?version=9&version_type=external", "");
        AtomicInteger acknowledged = new AtomicInteger();
        AtomicBoolean loading = new AtomicBoolean(true);
        CompletableFuture<Void> load = CompletableFuture.runAsync(
                () -> {
                    while (loading.get()) {
                        put("items", acknowledged.get());
                        acknowledged.incrementAndGet();
                    }
                },
                Thread::startVirtualThread);
        eventually(() -> assertThat(acknowledged).hasValueGreaterThan(30));
        int before = acknowledged.get();
        JsonNode taken = CLUSTER.call("PUT", REPOSITORY + "monday" + WAIT, "{\"metadata\": {\"by\": \"cron\"}}")
                .ok()
                .path("snapshot");
        loading.set(false);
        load.join();
        assertThat(taken.path("state").asText()).isEqualTo("SUCCESS");
        assertThat(taken.at("/shards/successful").asInt()).isEqualTo(2);
        assertThat(CLUSTER.get(REPOSITORY + "mon*").ok().at("/snapshots/0")).isEqualTo(taken);
        assertThat(CLUSTER.get("/_cat/snapshots/bucket?h=id,status,total_shards")
                        .body())
                .isEqualToIgnoringWhitespace("monday SUCCESS 2");

        String uuid = CLUSTER.get("/items").ok().findValue("uuid").asText();
        CLUSTER.call("DELETE", "/items", "").ok();
        eventually(() -> assertThat(keys(CLUSTER))
                .noneMatch(key -> key.contains("/packs/") || key.startsWith("definitions/" + uuid)));
        assertThat(restore(CLUSTER, "monday", "")
                        .at("/snapshot/shards/successful")
                        .asInt())
                .isEqualTo(2);
        assertHas(CLUSTER, "shop", before);
        assertThat(CLUSTER.call("PUT", "/items/_doc/gone?version=5&version_type=external", "{}")
                        .status())
                .isEqualTo(409);

        // The restored shards have the old ones' receipts, which must not pass for answers to these.
        for (int id = 10_000; id < 10_010; id++) put("items", id);
        CLUSTER.call("DELETE", REPOSITORY + "monday", "").ok();
        eventually(() -> assertThat(keys(CLUSTER)).noneMatch(key -> key.startsWith("snapshots/")));
        CLUSTER.call("PUT", REPOSITORY + "tuesday" + WAIT, "").ok();
        CLUSTER.call("POST", "/items/_forcemerge?max_num_segments=1", "").ok();
        restore(CLUSTER, "tuesday", """
            {"indices": "it*", "rename_pattern": "(.+)", "rename_replacement": "old-$1", "include_aliases": false,
             "index_settings": {"index.number_of_replicas": 0}, "ignore_index_settings": ["index.gc_deletes"]}""");
        assertHas(CLUSTER, "old-items", before);
        assertThat(CLUSTER.get("/old-items/_count?q=n:%3E%3D10000")
                        .ok()
                        .path("count")
                        .asInt())
                .isEqualTo(10);
        assertThat(CLUSTER.get("/old-items?flat_settings").body())
                .contains("replicas\":\"0")
                .doesNotContain("gc_deletes", "shop");
        assertThat(Script.run("verify", "--cluster", CLUSTER.directory().toString())
                        .succeeded()
                        .output())
                .contains("No damage");

        CLUSTER.call("DELETE", REPOSITORY + "tuesday", "").ok();
        CLUSTER.call("DELETE", "/old-items", "").ok();
        eventually(() -> assertThat(keys(CLUSTER))
                .as("the merge ended the loan")
                .noneMatch(key -> key.matches("shards/" + uuid + ".*/segments/.*")));
        assertHas(CLUSTER, "items", before);
    }

    @Test
    void mistakesAreRefusedAndChangeNothing() {
        CLUSTER.createIndex("items", "{}");
        CLUSTER.call("PUT", REPOSITORY + "one" + WAIT, "").ok();
        assertRefused("PUT", REPOSITORY + "one", "", 400, "already exists");
        assertRefused("PUT", REPOSITORY + "Two", "", 400, "lowercase");
        assertRefused(
                "PUT", REPOSITORY + "two", "{\"metadata\": {\"a\": \"" + "x".repeat(1024) + "\"}}", 400, "1024 bytes");
        assertRefused("PUT", REPOSITORY + "two", "{\"indices\": \"absent\"}", 404, "index_not_found");
        assertRefused("PUT", REPOSITORY + "two", "{\"indices\": \"itms*\"}", 404, "itms*");
        for (String lenient : List.of("true", "false"))
            assertRefused(
                    "POST",
                    REPOSITORY + "one/_restore",
                    "{\"indices\": \"itms*\", \"ignore_unavailable\": " + lenient + "}",
                    404,
                    "itms*");
        assertRefused("PUT", "/_snapshot/s3/two", "", 404, "repository_missing");
        assertRefused("PUT", "/_snapshot/s3", "{\"type\": \"s3\"}", 400, "copy-snapshot");
        assertRefused("GET", REPOSITORY + "two", "", 404, "snapshot_missing");
        assertRefused("POST", REPOSITORY + "one/_restore", "", 400, "rename_pattern");
        assertRefused(
                "POST",
                REPOSITORY + "one/_restore",
                "{\"rename_pattern\": \"(\", \"rename_replacement\": \"x\"}",
                400,
                "invalid");
        assertRefused(
                "POST",
                REPOSITORY + "one/_restore",
                "{\"rename_pattern\": \".+\", \"rename_replacement\": \"X\"}",
                400,
                "lowercase");
        assertRefused(
                "POST",
                REPOSITORY + "one/_restore",
                "{\"index_settings\": {\"number_of_shards\": 2}}",
                400,
                "non dynamic");
        for (String pattern : List.of("/*", "/_all", "/it*", "/other,it*", REPOSITORY + "*"))
            assertRefused("DELETE", pattern, "", 400, "--allow-wildcard-deletes");
        assertRefused("POST", "/_aliases", "{\"actions\": [{\"remove_index\": {\"index\": \"*\"}}]}", 400, "Wildcard");
        assertThat(CLUSTER.get("/_alias").ok().fieldNames()).toIterable().containsExactly("items");
        assertThat(CLUSTER.get(REPOSITORY + "_all").ok().findValuesAsText("snapshot"))
                .containsExactly("one");
    }

    @Test
    void aRestoreCreatesAllItsIndicesWithTheirVersionsOrNone() {
        for (String index : List.of("first", "middle", "last")) CLUSTER.createIndex(index, "{}");
        put("first", 0);
        CLUSTER.call("PUT", "/first/_doc/1?version=70&version_type=external", "{}")
                .ok();
        CLUSTER.call("PUT", REPOSITORY + "one" + WAIT, "").ok();
        CLUSTER.call("DELETE", "/first,middle", "").ok();

        assertRefused("POST", REPOSITORY + "one/_restore", "", 400, "[last]");
        assertThat(CLUSTER.get("/_alias").ok().fieldNames()).toIterable().containsExactly("last");

        CLUSTER.call("DELETE", "/last", "").ok();
        restore(CLUSTER, "one", "");
        assertThat(CLUSTER.get("/_count?preference=_primary")
                        .ok()
                        .at("/_shards/successful")
                        .asInt())
                .isEqualTo(3);
        JsonNode document = CLUSTER.get("/first/_doc/1").ok();
        assertThat(document.path("_version").asInt()).isEqualTo(70);
        assertThat(document.path("_seq_no").asInt()).isOne();
    }

    @Test
    void deletingASnapshotInProgressStopsItAndFreesItsIndex() {
        CLUSTER.createIndex("items", "{}");
        put("items", 1);
        CLUSTER.storeFaults("{\"errorRate\": 1, \"methods\": [\"PUT\"], \"keyPattern\": \"snapshots/.*\"}");
        try {
            CLUSTER.call("PUT", REPOSITORY + "stuck", "").ok();
            assertThat(stateOf("stuck")).containsExactly("IN_PROGRESS");
            CLUSTER.call("DELETE", REPOSITORY + "stuck", "").ok();
            CLUSTER.call("DELETE", "/items", "").ok();
        } finally {
            CLUSTER.storeFaults("{}");
        }
        assertThat(stateOf("_all")).isEmpty();
    }

    @Test
    void aRestoreKeepsEveryAliasAsItWasOrRefuses() {
        CLUSTER.createIndex("items", """
        {"aliases": {"live": {"filter": {"term": {"state": "live"}}}, "all": {}}}""");
        CLUSTER.call("PUT", "/items/_doc/1", "{\"state\": 1}").ok();
        CLUSTER.call("PUT", REPOSITORY + "one" + WAIT, "").ok();
        JsonNode aliases = CLUSTER.get("/items/_alias").ok();
        CLUSTER.call("DELETE", "/items", "").ok();
        assertRefused(
                "POST",
                REPOSITORY + "one/_restore",
                "{\"rename_alias_pattern\": \".+\", \"rename_alias_replacement\": \"same\"}",
                400,
                "another alias");
        restore(CLUSTER, "one", "");
        assertThat(CLUSTER.get("/items/_alias").ok()).isEqualTo(aliases);
    }

    @Test
    void aSnapshotKeepsItsIndexUntilItEndsAndFailsWithItsNode() {
        CLUSTER.createIndex("items", "{}");
        put("items", 1);
        CLUSTER.storeFaults("{\"errorRate\": 1, \"keyPattern\": \"snapshots/.*\"}");
        CLUSTER.callOn("node-2", "PUT", REPOSITORY + "stuck", "").ok();
        assertThat(CLUSTER.get(REPOSITORY + "_current").ok().findValuesAsText("state"))
                .containsExactly("IN_PROGRESS");
        assertRefused("DELETE", "/items", "", 400, "snapshot_in_progress");
        assertRefused("POST", REPOSITORY + "stuck/_restore", "", 400, "IN_PROGRESS");
        CLUSTER.kill("node-2");
        CLUSTER.storeFaults("{}");
        CLUSTER.start("node-2");
        eventually(() -> assertThat(CLUSTER.get(REPOSITORY + "stuck").body()).contains("FAILED", "node-2"));
    }

    @Test
    void aStuckSnapshotHoldsUpNoScheduleAndACopyOfAnIndexHasNone() {
        CLUSTER.createIndex("items", "{}");
        put("items", 1);
        String uuid = CLUSTER.get("/items").ok().findValue("uuid").asText();
        CLUSTER.createIndex("saved", "{}");
        CLUSTER.storeFaults(
                "{\"hold\": true, \"methods\": [\"PUT\"], \"keyPattern\": \"%s.*/segments/\"}".formatted(uuid));
        try {
            CLUSTER.call("PUT", REPOSITORY + "stuck", "").ok();
            CLUSTER.call("PUT", "/saved/_settings", "{\"snapshot.interval\": \"365d\"}")
                    .ok();
            eventually(() -> assertThat(stateOf("saved-*")).containsExactly("SUCCESS"));
            assertThat(stateOf("stuck")).containsExactly("IN_PROGRESS");
        } finally {
            CLUSTER.storeFaults("{}");
        }

        String scheduled =
                CLUSTER.get(REPOSITORY + "saved-*").ok().findValue("snapshot").asText();
        CLUSTER.call("PUT", "/saved/_clone/cloned?timeout=2m", "").ok();
        restore(CLUSTER, scheduled, "{\"rename_pattern\": \".+\", \"rename_replacement\": \"renamed\"}");
        assertThat(CLUSTER.get("/cloned,renamed/_settings").ok().findValues("interval"))
                .isEmpty();
        CLUSTER.call("DELETE", "/saved", "").ok();
        restore(CLUSTER, scheduled, "");
        assertThat(CLUSTER.get("/saved/_settings").ok().findValuesAsText("interval"))
                .containsExactly("365d");
        CLUSTER.call("DELETE", "/saved", "").ok();
    }

    private static List<String> stateOf(String pattern) {
        return CLUSTER.get(REPOSITORY + pattern).ok().findValuesAsText("state");
    }

    @Nested
    final class ToAnotherBucket {
        @RegisterExtension
        final TestCluster other = new TestCluster("--nodes=1", "--node-arg=--cleanup-grace=1s");

        @Test
        void aCopyResumesAndANewClusterRestoresIt() {
            CLUSTER.createIndex(
                    "items",
                    "{\"mappings\": {\"properties\": {\"title\": {\"type\": \"text\", \"analyzer\": \"english\"}, \"photo\": {\"type\": \"binary\"}}}}");
            Random random = new Random(1);
            for (int id = 0; id < 24; id++) {
                byte[] photo = new byte[1 << 20];
                random.nextBytes(photo);
                String body = "{\"title\": \"Shoes\", \"n\": %d, \"photo\": \"%s\"}"
                        .formatted(id, Base64.getEncoder().encodeToString(photo));
                CLUSTER.call("PUT", "/items/_doc/" + id, body).ok();
            }
            CLUSTER.call("POST", "/items/_forcemerge?max_num_segments=1", "").ok();
            put("items", 24);
            CLUSTER.call("PUT", REPOSITORY + "one" + WAIT, "").ok();
            other.createIndex("other", "{\"settings\": {\"number_of_replicas\": 0}}");
            assertThat(copy().output()).contains("must be empty");

            other.kill("node-1");
            other.wipe("node-1");
            try (S3BlobStore store = store(other)) {
                store.delete(keys(other)).join();
            }
            other.storeFaults("{\"errorRate\": 1, \"errorStatus\": 403, \"operations\": [\"COMPLETE_UPLOAD\"]}");
            assertThat(copy().output()).contains("403");
            other.storeFaults("{\"errorRate\": 1, \"errorStatus\": 403, \"keyPattern\": \"snapshots/.*\"}");
            assertThat(copy().output()).contains("snapshots/");
            other.storeFaults("{}");
            assertThat(copy().succeeded().output()).contains("0 objects");
            try (S3BlobStore store = store(other)) {
                assertThat(store.listUploads().join()).isEmpty();
            }
            byte[] catalog;
            try (S3BlobStore store = store(other)) {
                catalog = store.get("catalog").join().bytes();
                store.delete(List.of("catalog")).join();
                assertThatThrownBy(() -> other.start("node-1")).hasMessageContaining("has no catalog");
                store.put("catalog", BlobStore.Body.of(catalog), BlobStore.Condition.NONE)
                        .join();
            }
            other.start("node-1");
            eventually(() -> assertThat(keys(other)).anyMatch(key -> key.endsWith("/owner")));
            assertThat(copy().failure()).contains("a cluster is running");

            restore(other, "one", "{\"index_settings\": {\"number_of_replicas\": 0}}");
            assertHas(other, "items", 25);

            // That was a drill, and its index is still there.
            put("items", 25);
            CLUSTER.call("PUT", REPOSITORY + "two" + WAIT, "").ok();
            other.kill("node-1");
            assertThat(copy().succeeded().output()).contains(": 0 objects");
            copy("two").succeeded();
            other.start("node-1");
            restore(
                    other,
                    "two",
                    "{\"rename_pattern\": \".+\", \"rename_replacement\": \"later\", \"index_settings\": {\"number_of_replicas\": 0}}");
            assertHas(other, "later", 26);
        }

        private Script copy() {
            return copy("one");
        }

        private Script copy(String snapshot) {
            return Script.run(
                    "copy-snapshot",
                    snapshot,
                    "--cluster",
                    CLUSTER.directory().toString(),
                    "--to-url",
                    other.url("store"),
                    "--to-bucket",
                    "sluice");
        }
    }

    private static void put(String index, int id) {
        assertThat(CLUSTER.call("PUT", "/" + index + "/_doc/" + id, "{\"title\": \"Shoes\", \"n\": " + id + "}")
                        .ok()
                        .path("_id")
                        .asInt())
                .isEqualTo(id);
    }

    private static JsonNode restore(TestCluster cluster, String snapshot, String body) {
        return cluster.call("POST", REPOSITORY + snapshot + "/_restore" + WAIT, body)
                .ok();
    }

    /** The first documents, found through their analyzer. */
    private static void assertHas(TestCluster cluster, String index, int count) {
        assertThat(cluster.get("/" + index + "/_count?q=%2Btitle:shoe+%2Bn:%3C" + count)
                        .ok()
                        .path("count")
                        .asInt())
                .isEqualTo(count);
    }

    private static void assertRefused(String method, String path, String body, int status, String words) {
        TestCluster.Response response = CLUSTER.call(method, path, body);
        assertThat(response.body()).as("%s %s", method, path).contains(words);
        assertThat(response.status()).isEqualTo(status);
    }

    private static List<String> keys(TestCluster cluster) {
        try (S3BlobStore store = store(cluster)) {
            return store.list("", null).join().entries().stream()
                    .map(BlobStore.Entry::key)
                    .toList();
        }
    }

    private static S3BlobStore store(TestCluster cluster) {
        return new S3BlobStore(TestSettings.unsecured(List.of(URI.create(cluster.url("store"))), "test"));
    }
}
