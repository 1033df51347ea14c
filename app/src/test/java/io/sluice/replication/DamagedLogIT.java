package io.sluice.replication;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.blob.BlobStore;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.TestSettings;
import io.sluice.format.Keys;
import io.sluice.launch.Script;
import io.sluice.launch.TestCluster;
import java.net.URI;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A log slot that rots in the bucket loses no write in silence, and stops only the shards that may need it. */
final class DamagedLogIT {
    private static final String NODE = "node-1";

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=1");

    private S3BlobStore store;
    private String slot;
    private byte[] whole;

    @BeforeEach
    void leaveUnpublishedWrites() {
        store = new S3BlobStore(TestSettings.unsecured(List.of(URI.create(cluster.url("store"))), "test"));
        for (String index : List.of("hit", "idle", "busy")) {
            cluster.createIndex(index, "{\"settings\": {\"number_of_replicas\": 0, \"refresh_interval\": -1}}");
            put(index, 1);
        }
        cluster.call("PUT", "/_snapshot/bucket/before?wait_for_completion=true", "")
                .ok();
        put("hit", 2);
        slot = store.list(Keys.WRITERS, null).join().entries().stream()
                .map(BlobStore.Entry::key)
                .filter(key -> key.contains("/log/"))
                .max(Comparator.comparingLong(key -> Long.parseLong(key.substring(key.lastIndexOf('/') + 1))))
                .orElseThrow();
        put("busy", 2);
        cluster.kill(NODE);
        whole = store.get(slot).join().bytes();
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void aFlippedBitStopsOneShardWhichASnapshotReplaces() {
        byte[] damaged = whole.clone();
        damaged[whole.length / 2] ^= 1;
        overwrite(damaged);
        cluster.start(NODE);

        assertServes("idle", 1);
        assertServes("busy", 2);
        assertStopped("hit");
        assertThat(Script.run("verify", "--cluster", cluster.directory().toString())
                        .output())
                .contains(slot);

        assertThat(cluster.call("DELETE", "/hit", "").ok().path("acknowledged").asBoolean())
                .isTrue();
        cluster.call("POST", "/_snapshot/bucket/before/_restore?wait_for_completion=true", "{\"indices\": \"hit\"}")
                .ok();
        assertServes("hit", 1);
        cluster.awaitGreen();
    }

    @Test
    void anEmptiedSlotStopsTheShardsThatNothingClearsUntilItIsPutBack() {
        overwrite(new byte[0]);
        cluster.start(NODE);

        assertServes("busy", 2);
        assertStopped("idle");
        assertStopped("hit");

        overwrite(whole);
        assertServes("hit", 2);
        assertServes("idle", 1);
        cluster.awaitGreen();
    }

    @Test
    void lostLastSlotsAreKnownFromTheWritersDisk() {
        String next = slot.replaceFirst("\\d+$", "") + (Long.parseLong(slot.replaceFirst(".*/", "")) + 1);
        store.delete(List.of(slot, next)).join();
        cluster.start(NODE);
        assertStopped("hit");
    }

    @Test
    void anOperatorCanGiveUpASlotForOneShardAtATime() {
        overwrite(new byte[0]);
        cluster.start(NODE);
        assertServes("busy", 2);
        assertStopped("hit");

        assertThat(reroute(stale("hit", false)).status()).isEqualTo(400);
        assertThat(reroute(stale("hit", true) + "," + stale("busy", true)).status())
                .isEqualTo(400);
        assertThat(reroute(stale("idle", true))
                        .ok()
                        .at("/given_up/0/log_slots/0")
                        .asText())
                .isEqualTo(slot);
        assertServes("idle", 1);
        assertStopped("hit");

        reroute(stale("hit", true)).ok();
        assertServes("hit", 1);
        cluster.awaitGreen();
        assertThat(reroute(stale("hit", true)).status()).isEqualTo(400);
        assertThat(Script.run("verify", "--cluster", cluster.directory().toString())
                        .output())
                .contains("No damage");
        assertThat(cluster.get("/hit/_doc/3").ok().path("_seq_no").asLong())
                .as("beyond that of the write that was given up")
                .isGreaterThan(1);
    }

    private static String stale(String index, boolean consent) {
        return "{\"allocate_stale_primary\": {\"index\": \"" + index + "\", \"shard\": 0, \"accept_data_loss\": "
                + consent + "}}";
    }

    private TestCluster.Response reroute(String commands) {
        return cluster.call("POST", "/_cluster/reroute", "{\"commands\": [" + commands + "]}");
    }

    private void overwrite(byte[] bytes) {
        store.put(slot, BlobStore.Body.of(bytes), BlobStore.Condition.NONE).join();
    }

    private void put(String index, int id) {
        cluster.call("PUT", "/" + index + "/_doc/" + id, "{}").ok();
    }

    private void assertServes(String index, int documents) {
        eventually(() -> assertThat(
                        cluster.get("/" + index + "/_count").ok().path("count").asInt())
                .isEqualTo(documents));
        put(index, 3);
    }

    private void assertStopped(String index) {
        eventually(() -> {
            JsonNode health = cluster.get("/_cluster/health/" + index).json();
            assertThat(health.path("status").asText()).isEqualTo("red");
            assertThat(health.findValuesAsText("reason"))
                    .anyMatch(reason -> reason.contains("[" + index + "][0]") && reason.contains(slot + " is damaged"));
        });
        assertThat(cluster.call("PUT", "/" + index + "/_doc/9?timeout=1s", "{}").status())
                .isEqualTo(503);
    }
}
