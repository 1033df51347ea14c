package io.sluice.replication;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.Owner;
import io.sluice.format.StoredFile;
import io.sluice.launch.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A primary is paused just before a store write, and wakes after the failover and after cleanup. */
final class PausedPrimaryIT {
    private final Path journal = Files.createTempFile("sluice-journal-", ".jsonl");

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--node-arg=--cleanup-grace=1s", "--store-arg=--journal=" + journal);

    PausedPrimaryIT() throws IOException {}

    @AfterEach
    void deleteJournal() throws IOException {
        Files.delete(journal);
    }

    @Test
    void aLateClaimOnTheOwnerRecordLoses() {
        Shop shop = new Shop(cluster, 2);
        String primary = shop.primary();
        String sleeper = shop.replicas().getFirst();
        long oldTerm = shop.write(primary, "true");

        cluster.storeFaults("""
                {"clients": ["%s"], "methods": ["PUT"], "keyPattern": "/owner", "hold": true}""".formatted(sleeper));
        cluster.callOn(primary, "POST", "/_cluster/reroute", """
                {"commands": [{"move": {"index": "shop", "shard": 0, "from_node": "%s", "to_node": "%s"}}]}""".formatted(primary, sleeper))
                .ok();
        eventually(() -> assertThat(cluster.storeStats().path("held")).isNotEmpty());
        cluster.pause(sleeper);
        assertThat(shop.write(primary, "false")).isGreaterThan(oldTerm);
        Owner successor = shop.owner();

        cluster.storeFaults("{}");
        eventually(() -> assertThat(Files.readAllLines(journal))
                .anyMatch(line ->
                        line.contains(sleeper) && line.contains("/owner") && line.contains("precondition_failed")));
        assertThat(shop.owner()).isEqualTo(successor);
        cluster.resume(sleeper);
        shop.write(sleeper, "false");
        shop.awaitCompleteOn(cluster.nodeNames());
    }

    @ParameterizedTest
    @ValueSource(strings = {"PUT /log/", "PUT /packs/", "PUT /head", "PUT /segments/", "DELETE .*"})
    void itsLateWriteChangesNothing(String request) {
        Shop shop = new Shop(cluster, 2);
        String sleeper = shop.primary();
        String survivor = shop.replicas().getFirst();
        long oldTerm = shop.write(sleeper, "true");
        String oldWriter = shop.owner().writer();

        String[] methodAndKey = request.split(" ", -1);
        // A refresh before the pause would publish the write that waits for the log, rightly and in the old term.
        String keys = request.contains("log") ? "/log/|/packs/" : methodAndKey[1];
        cluster.storeFaults("""
                {"clients": ["%s"], "methods": ["%s"], "keyPattern": "%s", "hold": true}""".formatted(sleeper, methodAndKey[0], keys));
        CompletableFuture<Long> resumedAt = new CompletableFuture<>();
        CompletableFuture<Long> lastWrite = CompletableFuture.supplyAsync(
                () -> shop.writeThroughPause(sleeper, resumedAt), Thread::startVirtualThread);
        eventually(() -> assertThat(cluster.storeStats().path("held").findValuesAsText("key"))
                .anyMatch(Pattern.compile(methodAndKey[1]).asPredicate()));
        cluster.pause(sleeper);
        String heldKey = cluster.storeStats().path("held").get(0).path("key").asText();

        eventually(() -> assertThat(shop.owner().term()).isGreaterThan(oldTerm));
        assertThat(shop.write(survivor, "false")).isGreaterThan(oldTerm);
        // The sleeper's copy holds old packs until the controller gives up on it, or it is told to.
        cluster.callOn(survivor, "PUT", "/shop/_settings", "{\"number_of_replicas\": 1}")
                .ok();
        eventually(() -> assertThat(shop.keys(Keys.writer(oldWriter)))
                .as("only a head and a seal")
                .hasSize(2));
        // If the writer had cleaned up after itself, the janitor may have yet to note the log's end.
        eventually(() -> assertThat(shop.head(oldWriter).logEnd()).isNotEqualTo(Head.LOG_OPEN));
        Head sealed = shop.head(oldWriter);

        cluster.storeFaults("{}");
        if (request.contains("packs")) {
            assertThat(heldKey).startsWith(Keys.writer(oldWriter));

            eventually(() -> assertThat(Files.readAllLines(journal))
                    .as("its manifest is uploaded")
                    .anyMatch(line -> line.contains('"' + heldKey + '"') && line.contains("applied")));
        }
        cluster.resume(sleeper);
        resumedAt.complete(System.nanoTime());
        long lastTerm = lastWrite.join();
        if (request.contains("log"))
            assertThat(lastTerm).as("a write that waited on the old log").isGreaterThan(oldTerm);
        assertThat(shop.write(sleeper, "false")).isGreaterThan(oldTerm);
        cluster.callOn(survivor, "PUT", "/shop/_settings", "{\"number_of_replicas\": 2}")
                .ok();
        shop.awaitCompleteOn(cluster.nodeNames());
        for (String node : cluster.nodeNames()) {
            assertThat(shop.search(node)
                            .ok()
                            .path("checkpoints")
                            .get(0)
                            .path("term")
                            .asLong())
                    .isGreaterThan(oldTerm);
        }
        assertThat(shop.head(oldWriter)).isEqualTo(sealed);
        eventually(() -> assertThat(shop.keys(Keys.writer(oldWriter))).hasSize(2));
        // The copies above answer from their disks, so only the bucket shows what a late delete took.
        eventually(() -> assertThat(shop.manifest().files())
                .isNotEmpty()
                .extracting(StoredFile::key)
                .isSubsetOf(shop.keys("")));
    }
}
