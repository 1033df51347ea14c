package io.sluice.check.fault;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.ClusterProcess;
import io.sluice.launch.TestCluster;
import io.sluice.launch.Tools;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** One node, on a file system that really fills up. */
final class FullDiskIT {
    private static final String ALONE =
            "{\"settings\": {\"number_of_shards\": 1, \"number_of_replicas\": 0}, \"mappings\": {\"dynamic\": false}}";

    @AutoClose
    private static SmallDisk disk;

    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=1")
            .adjusting(member -> member.role() == ClusterProcess.Role.NODE ? disk.host(member) : member);

    private final Random random = new Random(1);

    @BeforeAll
    static void mount(@TempDir Path folder) throws IOException {
        try {
            disk = new SmallDisk(folder.resolve("disk"));
        } catch (IllegalStateException noNamespaces) {
            Tools.missing(noNamespaces.getMessage());
        }
    }

    @Test
    void mergesWaitForRoomAndDeletingAnIndexMakesSome() throws IOException {
        cluster.createIndex("large", ALONE);
        cluster.createIndex("small", ALONE);
        for (int i = 0; i < 3; i++) writeMegabytes("large", 10);

        disk.fill(30_000_000);
        TestCluster.Response forced = cluster.call("POST", "/large/_forcemerge?max_num_segments=1", "");
        assertThat(forced.body()).contains("has no room", "bytes of disk");
        for (int i = 0; i < 10; i++) assertThat(writeMegabytes("large", 2)).isEqualTo(1);
        eventually(() -> assertThat(cluster.get("/_cluster/health").ok().findValuesAsText("reason"))
                .singleElement()
                .asString()
                .contains("waits for room"));
        assertThat(writeMegabytes("small", 1)).isEqualTo(1);

        disk.fill(0);
        cluster.call("DELETE", "/large", "").ok();
        eventually(() -> assertThat(
                        disk.fromOutside(disk.dataDirectory("node-1")).toFile().getUsableSpace())
                .isGreaterThan(40_000_000));
        cluster.awaitGreen();
        assertThat(writeMegabytes("small", 1)).isEqualTo(1);
    }

    /** Returns the term that took them. */
    private long writeMegabytes(String index, int megabytes) {
        StringBuilder body = new StringBuilder();
        byte[] noise = new byte[25_000];
        for (int i = 0; i < 40 * megabytes; i++) {
            random.nextBytes(noise);
            body.append("{\"index\":{}}\n{\"filler\":\"%s\"}\n"
                    .formatted(Base64.getEncoder().encodeToString(noise)));
        }
        JsonNode answer = cluster.call("POST", "/" + index + "/_bulk?refresh=true", body.toString())
                .ok();
        assertThat(answer.path("errors").asBoolean()).isFalse();
        return answer.findPath("_primary_term").asLong();
    }
}
