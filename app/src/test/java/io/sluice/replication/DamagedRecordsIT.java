package io.sluice.replication;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.blob.BlobStore;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.TestSettings;
import io.sluice.catalog.Definition;
import io.sluice.format.Envelope;
import io.sluice.format.Keys;
import io.sluice.launch.TestCluster;
import io.sluice.snapshot.SnapshotContent;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A damaged definition, owner record or head stops only its index, and deleting that ends the matter. */
final class DamagedRecordsIT {
    private static final String NODE = "node-1";
    private static final String SETTINGS = "{\"settings\": {\"number_of_replicas\": 0}}";

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=1", "--node-arg=--cleanup-grace=1s");

    private S3BlobStore store;

    @BeforeEach
    void writeOnce() {
        store = new S3BlobStore(TestSettings.unsecured(List.of(URI.create(cluster.url("store"))), "test"));
        cluster.createIndex("hit", SETTINGS);
        cluster.call("PUT", "/hit/_doc/1?refresh=true", "{}").ok();
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void aDefinitionStopsItsIndexUntilItIsPutBackOrTheIndexIsRestored() {
        String key = keys(Keys.DEFINITIONS).getFirst();
        cluster.createIndex("other", SETTINGS);
        cluster.call("PUT", "/_snapshot/bucket/before?wait_for_completion=true", "")
                .ok();
        byte[] whole = restartWithDamaged(key);

        cluster.call("PUT", "/other/_doc/1", "{\"new\": 1}").ok();
        for (String path : List.of("/hit/_doc/1", "/hit/_search", "/_search", "/hit/_settings", "/hit/_mapping"))
            assertRefused(cluster.get(path), key);
        assertRefused(cluster.call("PUT", "/hit/_doc/2", "{}"), key);
        assertRefused(cluster.call("PUT", "/hit/_settings", "{\"refresh_interval\": \"2s\"}"), key);
        assertRefused(cluster.call("PUT", "/_snapshot/bucket/during?wait_for_completion=true", ""), key);
        assertThat(cluster.get("/_snapshot/bucket/during").status()).isEqualTo(404);
        String bulk = "{\"index\": {\"_index\": \"hit\"}}\n{}\n{\"index\": {\"_index\": \"other\"}}\n{}\n";
        assertThat(cluster.call("POST", "/_bulk", bulk).ok().findValuesAsText("status"))
                .containsExactly("503", "201");
        for (String path : List.of("/_cat/indices", "/_cat/shards", "/_cluster/health"))
            assertThat(cluster.get(path).status()).as(path).isEqualTo(200);
        eventually(() -> assertThat(cluster.get("/_cluster/health").body()).contains(key));

        overwrite(key, whole);
        eventually(() -> cluster.get("/hit/_doc/1").ok());

        restartWithDamaged(key);
        cluster.call("DELETE", "/hit", "").ok();
        cluster.call("POST", "/_snapshot/bucket/before/_restore?wait_for_completion=true", "{\"indices\": \"hit\"}")
                .ok();
        cluster.get("/hit/_doc/1").ok();
        cluster.awaitGreen();
    }

    @Test
    void healthNamesADefinitionThatIsWholeButDoesNotCompile() {
        cluster.call("PUT", "/hit/_mapping", "{\"properties\": {\"n\": {\"type\": \"long\"}}}")
                .ok();
        cluster.kill(NODE);
        for (String key : keys(Keys.DEFINITIONS)) {
            // A name of the same length leaves the rest of the encoding as it is.
            byte[] stored = store.get(key).join().bytes();
            var _ = Definition.decode(stored);
            byte[] body = new String(stored, 4, stored.length - 8, StandardCharsets.ISO_8859_1)
                    .replace("long", "gong")
                    .getBytes(StandardCharsets.ISO_8859_1);
            byte[] changed = Envelope.DEFINITION.wrap(out -> out.raw(body, 0, body.length));
            assertThat(Definition.decode(changed).mappingsText()).doesNotContain("long");
            overwrite(key, changed);
        }
        cluster.start(NODE);
        assertThat(cluster.call("PUT", "/hit/_doc/2?timeout=1s", "{}").status()).isGreaterThanOrEqualTo(400);
        eventually(() -> {
            JsonNode health = cluster.get("/_cluster/health").ok();
            assertThat(health.path("status").asText()).isNotEqualTo("green");
            assertThat(health.path("problems").toString()).contains("[hit]", "gong");
        });
        cluster.call("DELETE", "/hit", "").ok();
        cluster.awaitGreen();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/owner", "/head"})
    void nothingIsLeftOfADeletedIndex(String damaged) {
        restartWithDamaged(
                keys("").stream().filter(key -> key.endsWith(damaged)).findAny().orElseThrow());
        cluster.call("DELETE", "/hit", "").ok();
        eventually(() -> assertThat(keys("")).noneMatch(key -> key.contains("/segments/") || key.contains("/packs/")));
        cluster.awaitGreen();
    }

    /** A snapshot that was copied here, or taken by an earlier release, has no list of its pins at first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDamagedSnapshotKeepsItsOwnObjectsAndNoOthers(boolean listComesLater) {
        cluster.call("PUT", "/_snapshot/bucket/before?wait_for_completion=true", "")
                .ok();
        String record = keys(Keys.SNAPSHOTS).getFirst();
        Set<String> pinned =
                SnapshotContent.decode(store.get(record).join().bytes()).keys().collect(Collectors.toSet());
        if (listComesLater) {
            store.delete(List.of(Keys.pinList(Keys.snapshotOf(record)))).join();
            eventually(() -> assertThat(keys(Keys.SNAPSHOTS)).hasSize(2));
        }
        byte[] whole = restartWithDamaged(record);

        cluster.call("PUT", "/hit/_doc/2?refresh=true", "{}").ok();
        eventually(() -> assertThat(shardObjects()).hasSizeGreaterThan(pinned.size()));
        cluster.call("DELETE", "/hit", "").ok();
        eventually(() -> assertThat(shardObjects()).containsExactlyInAnyOrderElementsOf(pinned));

        overwrite(record, whole);
        cluster.call("POST", "/_snapshot/bucket/before/_restore?wait_for_completion=true", "")
                .ok();
        cluster.get("/hit/_doc/1").ok();
    }

    /** Or {@code verify} would report it for as long as the snapshot is kept. */
    @Test
    void aDamagedListOfPinsIsWrittenAgain() {
        cluster.call("PUT", "/_snapshot/bucket/before?wait_for_completion=true", "")
                .ok();
        String key = Keys.pinList(Keys.snapshotOf(keys(Keys.SNAPSHOTS).getFirst()));
        byte[] whole = restartWithDamaged(key);
        eventually(() -> assertThat(store.get(key).join().bytes()).isEqualTo(whole));
    }

    private List<String> shardObjects() {
        return keys(Keys.SHARDS).stream()
                .filter(key -> key.contains("/segments/"))
                .toList();
    }

    private byte[] restartWithDamaged(String key) {
        cluster.kill(NODE);
        byte[] whole = store.get(key).join().bytes();
        byte[] damaged = whole.clone();
        damaged[whole.length / 2] ^= 1;
        overwrite(key, damaged);
        cluster.start(NODE);
        return whole;
    }

    private static void assertRefused(TestCluster.Response response, String key) {
        assertThat(response.status()).as(response.body()).isEqualTo(503);
        assertThat(response.body()).contains(key);
    }

    private void overwrite(String key, byte[] bytes) {
        store.put(key, BlobStore.Body.of(bytes), BlobStore.Condition.NONE).join();
    }

    private List<String> keys(String prefix) {
        return store.list(prefix, null).join().entries().stream()
                .map(BlobStore.Entry::key)
                .toList();
    }
}
