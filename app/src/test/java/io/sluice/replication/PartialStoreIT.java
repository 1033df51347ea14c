package io.sluice.replication;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Crc32c;
import io.sluice.blob.Bucket;
import io.sluice.blob.s3.S3BlobStore;
import io.sluice.blob.s3.TestSettings;
import io.sluice.catalog.BucketCatalog;
import io.sluice.cli.Main;
import io.sluice.format.Keys;
import io.sluice.launch.TestCluster;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.ThreadFibers;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that works in part shows in health, holds up only what it refuses, and moves primaries only if that helps. */
final class PartialStoreIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster("--node-arg=--cleanup-grace=1s");

    @Test
    void primariesLeaveANodeThatCannotWrite() {
        Shop shop = new Shop(cluster, 2);
        for (String fault : List.of(
                "\"errorRate\": 1, \"errorStatus\": 403",
                "\"errorRate\": 1, \"errorStatus\": 429, \"errorCode\": \"TooManyRequests\"",
                "\"keyPattern\": \"/packs/\", \"errorRate\": 1",
                "\"keyPattern\": \"/log/\", \"outage\": \"blackhole\"")) {
            String unfit = shop.primary();
            long term = shop.write(unfit, "true");
            cluster.storeFaults("{\"clients\": [\"%s\"], \"methods\": [\"PUT\"], %s}".formatted(unfit, fault));
            shop.write(unfit, "false");
            eventually(() -> assertThat(shop.primary()).isNotEqualTo(unfit));
            assertThat(shop.write(unfit, "true")).isGreaterThan(term);
            cluster.nodeNames().forEach(shop::assertCompleteOn);
            // It has nothing left to write, and still shows that it cannot.
            eventually(() -> {
                JsonNode health = health();
                assertThat(health.path("status").asText()).isEqualTo("yellow");
                assertThat(health.findValuesAsText("node")).containsOnly(unfit);
                assertThat(health.findValuesAsText("reason"))
                        .singleElement()
                        .asString()
                        .contains("PutObject", "probes/");
            });
            cluster.storeFaults("{}");
            cluster.awaitGreen();
        }
    }

    @Test
    void primariesStayWhenNoNodeCanWrite() {
        Shop shop = new Shop(cluster, 2);
        String primary = shop.primary();
        long term = shop.write(primary, "true");
        cluster.storeFaults(
                "{\"methods\": [\"PUT\"], \"keyPattern\": \"/packs/\", \"errorRate\": 1, \"errorStatus\": 403}");
        shop.write(primary, "false");
        eventually(() -> assertThat(health().path("status").asText()).isEqualTo("red"));
        // The writer may name the consequence beside the cause.
        assertThat(health().findValuesAsText("reason"))
                .filteredOn(reason -> !reason.contains("has not been able to publish"))
                .singleElement()
                .asString()
                .contains("s3:PutObject", "/packs/", "403");
        cluster.storeFaults("{}");
        cluster.awaitGreen();
        eventually(() -> assertThat(shop.write(primary, "true")).isEqualTo(term));
    }

    @ParameterizedTest
    @ValueSource(strings = {"^begun/", "^shards/.*/owner"})
    void aNewShardLeavesANodeThatCannotClaimItAndTheOtherPrimariesStay(String keys) {
        Shop shop = new Shop(cluster, 2);
        String primary = shop.primary();
        long term = shop.write(primary, "true");
        cluster.storeFaults("""
                {"clients": ["%s"], "methods": ["PUT"], "keyPattern": "%s", "errorRate": 1}""".formatted(primary, keys));
        cluster.call("PUT", "/later", "{\"settings\": {\"number_of_shards\": 1, \"number_of_replicas\": 2}}")
                .ok();
        cluster.call("PUT", "/later/_doc/1", "{}").ok();
        assertThat(cluster.primaryOf("later", 0)).isNotEqualTo(primary);
        assertThat(shop.write(primary, "true")).isEqualTo(term);
        // Health names a write only once it has failed for seconds, and the fault is still on.
        cluster.awaitGreen();
    }

    @Test
    void cleanupGoesOnWithoutTheListOfUploads() {
        Shop shop = new Shop(cluster, 2);
        cluster.storeFaults("{\"operations\": [\"LIST_UPLOADS\"], \"errorRate\": 1, \"errorStatus\": 403}");
        eventually(() -> assertThat(health().findValuesAsText("reason"))
                .anyMatch(reason -> reason.contains("s3:ListBucketMultipartUploads")));
        assertThat(health().path("status").asText()).isEqualTo("yellow");
        String dead = shop.primary();
        shop.write(dead, "true");
        String heir = shop.replicas().getFirst();
        cluster.terminate(dead);
        shop.write(heir, "true");
        cluster.call("PUT", "/shop/_settings", "{\"number_of_replicas\": 1}").ok();
        eventually(() -> assertThat(shop.keys(Keys.WRITERS)).noneMatch(key -> key.contains("/packs/")));
    }

    @Test
    void aNodeWithTheWrongBucketDoesNotStart(@TempDir Path folder) throws Exception {
        Shop shop = new Shop(cluster, 2);
        String stray = shop.replicas().getFirst();
        cluster.kill(stray);
        Path own = Path.of(cluster.launcher().member(stray).dataDir());
        Files.writeString(
                folder.resolve("cluster"),
                "another %08x\n".formatted(Crc32c.of("another".getBytes(StandardCharsets.UTF_8))));

        assertThat(startAlone(stray, folder, "sluice"))
                .contains("belongs to cluster", "holds cluster", "empty its folder");
        assertThat(startAlone(stray, folder, "other")).contains("belongs to cluster", "is empty");
        Files.delete(folder.resolve("cluster"));
        String wanted =
                "--cluster-uuid=" + cluster.get("/").ok().path("cluster_uuid").asText();
        assertThat(startAlone(stray, folder, "other", wanted)).contains("--cluster-uuid is", "is empty");
        assertThat(cluster.callOn("store", "GET", "/other?list-type=2", "").body())
                .doesNotContain("<Key>");

        try (S3BlobStore other =
                new S3BlobStore(TestSettings.unsecured(URI.create(cluster.url("store")), "other", "test"))) {
            Fibers fibers = new ThreadFibers();
            fibers.run(() -> new BucketCatalog(fibers, new Bucket(fibers, _ -> other, 1 << 20)))
                    .join();
        }
        assertThat(startAlone(stray, folder, "other", wanted)).contains("--cluster-uuid is", "holds cluster");

        cluster.start(stray);
        cluster.awaitGreen();
        eventually(() -> assertThat(own.resolve("cluster")).exists());
    }

    /** Returns all that a node printed before it gave up. */
    private String startAlone(String name, Path folder, String bucket, String... options) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-XX:-EstimateArgEscape",
                "--add-modules=jdk.incubator.vector",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(cluster.launcher().member(name).arguments());
        command.set(command.indexOf("--dir") + 1, folder.toString());
        command.addAll(List.of("--bucket", bucket));
        command.addAll(List.of(options));
        Path log = cluster.directory().resolve("alone.log");
        Process node = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            assertThat(node.waitFor(90, TimeUnit.SECONDS)).as("it exits").isTrue();
            assertThat(node.exitValue()).isNotZero();
            return Files.readString(log);
        } finally {
            node.destroyForcibly();
        }
    }

    private JsonNode health() {
        return cluster.get("/_cluster/health").ok();
    }
}
