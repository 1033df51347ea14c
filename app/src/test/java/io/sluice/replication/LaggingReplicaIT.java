package io.sluice.replication;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.format.Keys;
import io.sluice.format.Manifest;
import io.sluice.format.StoredFile;
import io.sluice.launch.TestCluster;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A replica falls 200 checkpoints behind in the middle of a fetch, through a merge, cleanups and a failover. */
final class LaggingReplicaIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=4", "--node-arg=--cleanup-grace=1s");

    @Test
    void itsFilesAreKeptAndItFinishesWithoutStartingOver() {
        Shop shop = new Shop(cluster, 3);
        String primary = shop.primary();
        String slow = shop.replicas().getFirst();
        String fast = shop.replicas().getLast();
        shop.write(primary, "true");
        cluster.storeFaults("""
                {"clients": ["%s"], "methods": ["GET"], "keyPattern": "/segments/", "bytesPerSecond": 20000}""".formatted(slow));
        // A periodic refresh would split the bulk into parts small enough for packs, which are not slowed.
        shop.setRefreshInterval("1h");
        shop.writeMegabytes(primary, 12, "true");
        shop.setRefreshInterval("1s");
        Manifest fetching = shop.manifest();
        List<String> itsObjects = fetching.files().stream()
                .filter(file -> file.file().length() > 1_000_000)
                .map(StoredFile::key)
                .toList();
        assertThat(itsObjects).isNotEmpty().noneMatch(Keys::isPack);

        for (int i = 0; i < 200; i++) shop.write(primary, "true");
        assertThat(shop.manifest().id().number())
                .isGreaterThanOrEqualTo(fetching.id().number() + 200);
        cluster.callOn(fast, "POST", "/shop/_forcemerge?max_num_segments=1", "").ok();
        assertThat(shop.manifest().files()).extracting(StoredFile::key).doesNotContainAnyElementsOf(itsObjects);
        assertThat(shop.search(slow).status()).as("the stale copy refuses").isEqualTo(503);
        awaitCleanupRound(shop, fast);

        cluster.kill(primary);
        shop.write(fast, "false");
        cluster.start(primary);
        awaitCleanupRound(shop, fast);
        assertThat(shop.keys(Keys.SHARDS)).containsAll(itsObjects);

        cluster.storeFaults("{}");
        shop.awaitCompleteOn(cluster.nodeNames());
        assertThat(cluster.launcher().member(slow).logTail(10_000)).doesNotContain("plans again");
        long needed = fetching.sizeBytes() + shop.manifest().sizeBytes();
        assertThat(shop.counted(slow, "GET segments", "bytesOut"))
                .as("each segment once")
                .isLessThan(needed * 11 / 10);
        eventually(() -> assertThat(shop.keys(Keys.SHARDS)).doesNotContainAnyElementsOf(itsObjects));
    }

    /** The other way that the same fault can go: the data travels in packs, so the replica is healthy and is waited for. */
    @Test
    void oneThatKeepsUpThroughPacksHoldsAMergeBackAndServesMeanwhile() {
        Shop shop = new Shop(cluster, 3);
        String primary = shop.primary();
        String slow = shop.replicas().getFirst();
        cluster.storeFaults("""
                {"clients": ["%s"], "methods": ["GET"], "keyPattern": "/segments/", "bytesPerSecond": 20000}""".formatted(slow));
        for (int i = 0; i < 6; i++) shop.writeMegabytes(primary, 2, "true");
        cluster.callOn(primary, "POST", "/shop/_forcemerge?max_num_segments=1&wait_for_completion=false", "")
                .ok();
        Predicate<StoredFile> merged = file -> file.file().length() > 5_000_000;

        // Longer than the minute after which one that is stuck is left behind.
        Instant end = Instant.now().plusSeconds(70);
        while (Instant.now().isBefore(end)) {
            shop.write(primary, "wait_for");
            shop.assertCompleteOn(slow);
        }
        assertThat(shop.manifest().files()).noneMatch(merged);

        cluster.storeFaults("{}");
        eventually(() -> assertThat(shop.manifest().files()).anyMatch(merged));
        shop.awaitCompleteOn(cluster.nodeNames());
    }

    /** Log slots are not held by copies, so their going shows that cleanup has run. */
    private static void awaitCleanupRound(Shop shop, String via) {
        shop.write(via, "false");
        String log = Keys.writer(shop.owner().writer()) + "log/";
        eventually(() -> assertThat(shop.keys(log)).isEmpty());
    }
}
