package io.sluice.check.fault;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import java.io.IOException;
import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One node, on a disk whose floor is 21 MB. */
final class OversizedRestoreIT extends OnSmallDisk {
    private static final int DOCUMENTS = 12;

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=1")
            .adjusting(member -> member.name().equals("node-1") ? disk.host(member) : member);

    @Test
    void aRestoreThatDoesNotFitSparesALiveIndexAndLoadsOnceThereIsRoom() throws IOException {
        String index = """
                {"settings": {"number_of_replicas": 0}, "mappings": {"properties": {"blob": {"type": "text", "index": false}}}}""";
        cluster.createIndex("live", index);
        cluster.createIndex("old", index);
        long freeAtFirst = freeBytes();
        Random random = new Random(1);
        byte[] noise = new byte[1_000_000];
        for (int id = 0; id < DOCUMENTS; id++) {
            random.nextBytes(noise);
            cluster.call(
                            "PUT",
                            "/old/_doc/" + id,
                            "{\"blob\": \"" + Base64.getEncoder().encodeToString(noise) + "\"}")
                    .ok();
        }
        cluster.call("POST", "/old/_refresh", "").ok();
        cluster.call("PUT", "/_snapshot/bucket/one?wait_for_completion=true", "{\"indices\": \"old\"}")
                .ok();
        cluster.call("DELETE", "/old", "").ok();
        // Room that came back only after the disk is filled would let the restore fit.
        eventually(() -> assertThat(freeBytes()).isGreaterThan(freeAtFirst - 2_000_000));

        disk.fill(25_000_000);
        cluster.call("POST", "/_snapshot/bucket/one/_restore", "{}").ok();
        eventually(() -> assertThat(cluster.get("/_cluster/health").body()).contains("no room for a new copy"));
        cluster.call("PUT", "/live/_doc/lamp?refresh=true", "{}").ok();
        assertThat(count("live")).isOne();

        disk.free();
        cluster.awaitGreen();
        assertThat(count("old")).isEqualTo(DOCUMENTS);
    }

    private static long freeBytes() {
        return disk.fromOutside(disk.dataDirectory("node-1")).toFile().getUsableSpace();
    }

    private int count(String index) {
        return cluster.get("/" + index + "/_count").ok().path("count").asInt();
    }
}
