package io.sluice.snapshot;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.TestSettings;
import io.sluice.format.Extent;
import io.sluice.format.Keys;
import io.sluice.format.Manifest;
import io.sluice.format.StoredFile;
import io.sluice.launch.TestCluster;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Requests that may wait for hours are answered, with the cause, when the store holds their work up. */
final class HeldUpIT {
    private static final String WAIT = "?wait_for_completion=true";

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=2");

    private String deletedUuid;

    @Test
    void aStoreThatRefusesFilesFailsEachWaitAndTheWorkCanBeRepeated() {
        cluster.createIndex("items", "{}");
        for (int id = 0; id < 3; id++)
            cluster.call("PUT", "/items/_doc/" + id + "?refresh", "{}").ok();
        cluster.call("PUT", "/_snapshot/bucket/one" + WAIT, "").ok();
        String renamed = "{\"rename_pattern\": \".+\", \"rename_replacement\": \"again\"}";

        cluster.storeFaults(
                "{\"errorRate\": 1, \"errorStatus\": 403, \"methods\": [\"PUT\"], \"keyPattern\": \"/(segments|packs)/\"}");
        List<CompletableFuture<TestCluster.Response>> answers = List.of(
                send("POST", "/items/_forcemerge?max_num_segments=1", ""),
                send("PUT", "/_snapshot/bucket/two" + WAIT, ""),
                send("POST", "/_snapshot/bucket/one/_restore", renamed));
        for (CompletableFuture<TestCluster.Response> answer : answers) {
            assertThat(answer.join().body()).contains("PutObject", "Status Code: 403");
            assertThat(answer.join().status()).isEqualTo(503);
        }
        assertThat(cluster.get("/again").status()).isEqualTo(404);

        cluster.storeFaults("{}");
        eventually(() -> assertThat(cluster.get("/_snapshot/bucket/two").body()).contains("SUCCESS"));
        cluster.call("POST", "/items/_forcemerge?max_num_segments=1", "").ok();
        cluster.call("POST", "/_snapshot/bucket/one/_restore" + WAIT, renamed).ok();
        assertThat(cluster.get("/again/_count").ok().path("count").asInt()).isEqualTo(3);
    }

    @Test
    void aRestoreWhoseNewManifestsCannotBeReadIsAnsweredAndLoadsLater() {
        cluster.createIndex("items", "{}");
        cluster.call("PUT", "/items/_doc/1", "{}").ok();
        cluster.call("PUT", "/_snapshot/bucket/one" + WAIT, "").ok();
        String old = cluster.get("/items").ok().findValue("uuid").asText();
        cluster.call("DELETE", "/items", "").ok();

        cluster.storeFaults(
                "{\"errorRate\": 1, \"errorStatus\": 403, \"methods\": [\"GET\"], \"keyPattern\": \"shards/(?!%s).*/segments/\"}"
                        .formatted(old));
        TestCluster.Response answer = cluster.call("POST", "/_snapshot/bucket/one/_restore" + WAIT, "");
        assertThat(answer.body()).contains("the restore is held up", "GetObject");
        assertThat(answer.status()).isEqualTo(503);

        cluster.storeFaults("{}");
        cluster.awaitGreen();
        assertThat(cluster.get("/items/_count").ok().path("count").asInt()).isOne();
    }

    @Test
    void aRestoreOfADamagedSnapshotNamesTheObject() {
        snapshotAndDelete();
        String key;
        try (S3BlobStore store =
                new S3BlobStore(TestSettings.unsecured(List.of(URI.create(cluster.url("store"))), "test"))) {
            String listed =
                    store.list(Keys.SNAPSHOTS, null).join().entries().getFirst().key();
            Extent place = SnapshotContent.decode(store.get(listed).join().bytes())
                    .shards()
                    .findFirst()
                    .orElseThrow()
                    .checkpoint()
                    .manifest();
            byte[] holder = store.get(place.key()).join().bytes();
            StoredFile file = Manifest.decode(Arrays.copyOfRange(holder, (int) place.offset(), (int) place.end()))
                    .files()
                    .getFirst();
            key = file.key();
            byte[] bytes = store.get(key).join().bytes();
            bytes[(int) file.offset() + 50] ^= 1;
            store.put(key, BlobStore.Body.of(bytes), BlobStore.Condition.NONE).join();
        }
        TestCluster.Response answer = cluster.call("POST", "/_snapshot/bucket/one/_restore" + WAIT, "");
        assertThat(answer.body()).contains(key + " is damaged");
        assertThat(answer.status()).isEqualTo(503);
        assertThat(cluster.get("/_cluster/health").body()).contains(key);
    }

    @Test
    void aRestoreWhoseIndexGoesOrWhoseNodeStopsIsNoSuccess() {
        snapshotAndDelete();
        // The manifest of a restored shard, which nothing reads before the index exists.
        cluster.storeFaults("{\"errorRate\": 1, \"methods\": [\"GET\"], \"keyPattern\": \"shards/(?!%s).*/segments/\"}"
                .formatted(deletedUuid));
        List<Runnable> endings = List.of(
                () -> cluster.callOn("node-2", "DELETE", "/items", "").ok(),
                () -> ProcessHandle.of(cluster.launcher().member("node-1").pid())
                        .orElseThrow()
                        .destroy());
        for (Runnable ending : endings) {
            var answer = CompletableFuture.supplyAsync(
                    () -> cluster.callOn("node-1", "POST", "/_snapshot/bucket/one/_restore" + WAIT, ""),
                    Thread::startVirtualThread);
            eventually(() -> assertThat(
                            cluster.callOn("node-2", "GET", "/items", "").status())
                    .isEqualTo(200));
            ending.run();
            assertThat(answer.join().body()).contains("snapshot_restore_exception");
            assertThat(answer.join().status()).isEqualTo(503);
        }
    }

    private void snapshotAndDelete() {
        cluster.createIndex("items", "{}");
        cluster.call("PUT", "/items/_doc/1", "{}").ok();
        cluster.call("PUT", "/_snapshot/bucket/one" + WAIT, "").ok();
        deletedUuid = cluster.get("/items").ok().findValue("uuid").asText();
        cluster.call("DELETE", "/items", "").ok();
    }

    private CompletableFuture<TestCluster.Response> send(String method, String path, String body) {
        return CompletableFuture.supplyAsync(() -> cluster.call(method, path, body), Thread::startVirtualThread);
    }
}
