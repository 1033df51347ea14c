package io.sluice.check.fault;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.ClusterProcess;
import io.sluice.launch.TestCluster;
import java.io.IOException;
import java.util.Base64;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One node, on a file system that really fills up. */
final class FullDiskIT extends OnSmallDisk {
    private static final String ALONE =
            "{\"settings\": {\"number_of_shards\": 1, \"number_of_replicas\": 0}, \"mappings\": {\"dynamic\": false}}";

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=1")
            .adjusting(member -> member.role() == ClusterProcess.Role.NODE ? disk.host(member) : member);

    private final Random random = new Random(1);

    @Test
    void aFullDiskRefusesWritesAndDeletingMakesRoom() throws IOException {
        cluster.createIndex("large", ALONE);
        cluster.createIndex("small", ALONE);
        // That leaves more than the reserve which stops writes, and less than a merge of the whole shard needs.
        disk.fill(250_000_000);
        for (int i = 0; i < 40; i++) writeMegabytes("large", 2);

        TestCluster.Response forced = cluster.call("POST", "/large/_forcemerge?max_num_segments=1", "");
        assertThat(forced.body()).contains("has no room", "bytes of disk");
        assertThat(writeMegabytes("large", 2)).isEqualTo(1);
        assertThat(writeMegabytes("small", 1)).isEqualTo(1);

        disk.fill(15_000_000);
        // Merges that end meanwhile free their old segments, and move the line.
        eventually(() -> assertThat(tryMegabytes("large", 2).toString()).contains("429", "disk", "is full"));
        eventually(() ->
                assertThat(cluster.get("/_cluster/health").body()).contains("yellow", "the disk is", "only deletes"));
        assertThat(cluster.get("/small/_count").ok().path("count").asInt()).isEqualTo(40);
        assertThat(cluster.call("POST", "/small/_delete_by_query?refresh=true", "{\"query\": {\"match_all\": {}}}")
                        .ok()
                        .path("deleted")
                        .asInt())
                .isEqualTo(40);

        disk.fill(0);
        cluster.call("DELETE", "/large", "").ok();
        eventually(() -> assertThat(
                        disk.fromOutside(disk.dataDirectory("node-1")).toFile().getUsableSpace())
                .isGreaterThan(70_000_000));
        cluster.awaitGreen();
        assertThat(writeMegabytes("small", 1)).isEqualTo(1);
    }

    /** Returns the term that took them. A merge may have the room for a moment. */
    private long writeMegabytes(String index, int megabytes) {
        AtomicReference<JsonNode> answer = new AtomicReference<>();
        eventually(() -> {
            answer.set(tryMegabytes(index, megabytes));
            assertThat(answer.get().findValues("error")).isEmpty();
        });
        return answer.get().findPath("_primary_term").asLong();
    }

    private JsonNode tryMegabytes(String index, int megabytes) {
        StringBuilder body = new StringBuilder();
        byte[] noise = new byte[25_000];
        for (int i = 0; i < 40 * megabytes; i++) {
            random.nextBytes(noise);
            body.append("{\"index\":{}}\n{\"filler\":\"%s\"}\n"
                    .formatted(Base64.getEncoder().encodeToString(noise)));
        }
        return cluster.call("POST", "/" + index + "/_bulk?refresh=true", body.toString())
                .ok();
    }
}
