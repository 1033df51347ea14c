package io.sluice.replication;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.format.StoredFile;
import io.sluice.launch.TestCluster;
import io.sluice.shard.IndexFile;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** However long a merged segment takes to travel, refreshes go on and no search is refused. */
final class MergeAheadIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster();

    @Test
    void aLargeMergeIsUsedOnlyOnceTheReplicasHaveIt() {
        Shop shop = new Shop(cluster, 2);
        String primary = shop.primary();
        for (int i = 0; i < 3; i++) shop.writeMegabytes(primary, 3, "true");

        cluster.storeFaults("{\"keyPattern\": \"/segments/\", \"methods\": [\"PUT\"], \"hold\": true}");
        CompletableFuture<JsonNode> merge = forceMerge(primary);
        eventually(() -> assertThat(cluster.storeStats().path("held")).isNotEmpty());
        assertRefreshesGoOn(shop, primary);

        cluster.storeFaults("{\"keyPattern\": \"/segments/\", \"methods\": [\"GET\"], \"outage\": \"refuse\"}");
        String writer = shop.owner().writer();
        eventually(() ->
                assertThat(shop.head(writer).entries().getFirst().merges()).isNotEmpty());
        List<StoredFile> merged =
                shop.head(writer).entries().getFirst().merges().getFirst();
        assertRefreshesGoOn(shop, primary);
        assertThat(shop.manifest().files()).doesNotContainAnyElementsOf(merged);
        assertThat(merge).isNotDone();

        // Every replica loses its proof. That must not release the merge, or none could serve again without it.
        cluster.storeFaults("{\"methods\": [\"GET\"], \"outage\": \"refuse\"}");
        eventually(() -> assertThat(cluster.callOn(primary, "GET", "/_cat/segment_replication?format=json", "")
                        .ok()
                        .findValuesAsText("refusing"))
                .containsOnly("true"));
        assertThatThrownBy(() -> merge.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        cluster.storeFaults("{\"keyPattern\": \"/segments/\", \"methods\": [\"GET\"], \"outage\": \"refuse\"}");
        eventually(() -> cluster.nodeNames().forEach(shop::assertCompleteOn));
        assertThat(shop.manifest().files()).doesNotContainAnyElementsOf(merged);

        cluster.storeFaults("{}");
        merge.join();
        assertThat(shop.manifest().files()).containsAll(merged);
        assertRefreshesGoOn(shop, primary);
        long mergedBytes =
                IndexFile.totalLength(merged.stream().map(StoredFile::file).toList());
        for (String replica : shop.replicas()) {
            assertThat(shop.counted(replica, "GET segments", "bytesOut")).isBetween(mergedBytes, mergedBytes * 11 / 10);
        }
    }

    @Test
    void aMergeThatIsDamagedInTheStoreIsStoredAgainAndNeverPublished() {
        Shop shop = new Shop(cluster, 2);
        String primary = shop.primary();
        for (int i = 0; i < 3; i++) shop.writeMegabytes(primary, 3, "true");
        cluster.storeFaults("{\"keyPattern\": \"/segments/\", \"flipBitRate\": 1, \"quirks\": [\"ignoredChecksums\"]}");
        CompletableFuture<JsonNode> merge = forceMerge(primary);
        eventually(() ->
                assertThat(shop.counted(primary, "PUT segments", "requests")).isGreaterThan(1));
        assertRefreshesGoOn(shop, primary);
        assertThat(merge).isNotDone();

        cluster.storeFaults("{}");
        merge.join();
        assertRefreshesGoOn(shop, primary);
    }

    @Test
    void aMergeThatIsAdmittedDuringALongPublishTravelsOnce() throws InterruptedException {
        Shop shop = new Shop(cluster, 2);
        String primary = shop.primary();
        for (int i = 0; i < 3; i++) shop.writeMegabytes(primary, 3, "true");
        cluster.storeFaults("{\"keyPattern\": \"/segments/\", \"methods\": [\"GET\"], \"outage\": \"refuse\"}");
        CompletableFuture<JsonNode> merge = forceMerge(primary);
        String writer = shop.owner().writer();
        eventually(() ->
                assertThat(shop.head(writer).entries().getFirst().merges()).isNotEmpty());
        List<StoredFile> merged =
                shop.head(writer).entries().getFirst().merges().getFirst();

        cluster.storeFaults(
                "{\"rules\": [{\"keyPattern\": \"/packs/\", \"methods\": [\"PUT\"], \"outage\": \"refuse\"},"
                        + "{\"keyPattern\": \"/segments/\", \"methods\": [\"GET\"], \"latencyMs\": 2000}]}");
        shop.write(primary, "false");
        Thread.sleep(36_000);
        cluster.storeFaults("{}");
        // The call itself may have run out of time.
        merge.handle((_, _) -> true).join();
        eventually(() -> assertThat(shop.manifest().files()).containsAll(merged));
        assertThat(shop.counted(primary, "PUT segments", "requests")).isEqualTo(1);
    }

    private CompletableFuture<JsonNode> forceMerge(String via) {
        return CompletableFuture.supplyAsync(
                () -> cluster.callOn(via, "POST", "/shop/_forcemerge?max_num_segments=1", "")
                        .ok(),
                Thread::startVirtualThread);
    }

    private void assertRefreshesGoOn(Shop shop, String via) {
        for (int i = 0; i < 3; i++) {
            shop.write(via, "wait_for");
            cluster.nodeNames().forEach(shop::assertCompleteOn);
        }
    }
}
