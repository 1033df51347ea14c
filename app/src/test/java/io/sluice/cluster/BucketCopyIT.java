package io.sluice.cluster;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.ClusterProcess;
import io.sluice.launch.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes keep their names and addresses, and move between a running cluster and one on a copy of its bucket. */
final class BucketCopyIT {
    @RegisterExtension
    final TestCluster original = new TestCluster("--nodes=3");

    private ExtensionContext context;

    @RegisterExtension
    final BeforeEachCallback keepContext = given -> context = given;

    @Test
    void neitherClusterObeysTheOtherWhenNodesMoveThereAndBack() throws Exception {
        original.createIndex("items", "{\"settings\":{\"number_of_replicas\":2}}");
        original.call("PUT", "/items/_doc/1?refresh=true", "{}").ok();
        // They are not drained, so the original goes on calling both.
        original.kill("node-2");
        original.kill("node-3");
        eventually(() -> assertThat(liveNodes(original, "node-1")).containsExactly("node-1"));
        TestCluster copy = new TestCluster("--nodes=3").adjusting(this::onTheCopy);
        try {
            copy.beforeEach(context);
            assertThat(liveNodes(copy, "node-2")).containsExactlyInAnyOrder("staging", "node-2", "node-3");
            assertThat(liveNodes(original, "node-1")).containsExactly("node-1");

            copy.kill("node-3");
            original.start("node-3");
            assertThat(copy.callOn("node-2", "DELETE", "/items", "").status()).isEqualTo(200);
            original.call("PUT", "/later/_doc/1", "{}").ok();

            for (String node : List.of("node-1", "node-3")) {
                assertThat(liveNodes(original, node)).containsExactlyInAnyOrder("node-1", "node-3");
                assertThat(original.callOn(node, "GET", "/items/_count", "")
                                .ok()
                                .path("count")
                                .asInt())
                        .isOne();
            }
            assertThat(copy.callOn("node-2", "GET", "/later/_count", "").status())
                    .isEqualTo(404);
            eventually(() -> assertThat(liveNodes(copy, "node-2")).containsExactlyInAnyOrder("staging", "node-2"));
        } finally {
            copy.afterEach(context);
        }
    }

    private static List<String> liveNodes(TestCluster cluster, String asked) {
        return cluster.callOn(asked, "GET", "/_cat/nodes?format=json", "").ok().findValuesAsText("name");
    }

    private ClusterProcess onTheCopy(ClusterProcess member) {
        List<String> arguments = new ArrayList<>(member.arguments());
        if (member.role() == ClusterProcess.Role.STORE) {
            copyBucketTo(Path.of(member.dataDir()));
        } else if (member.name().equals("node-1")) {
            arguments.set(arguments.indexOf("--name") + 1, "staging");
        } else if (member.role() == ClusterProcess.Role.NODE) {
            List<String> before = original.launcher().member(member.name()).arguments();
            arguments.set(
                    arguments.indexOf("--transport-port") + 1, before.get(before.indexOf("--transport-port") + 1));
        }
        return new ClusterProcess(
                member.name(),
                member.role(),
                0,
                member.url(),
                member.dataDir(),
                member.log(),
                arguments,
                member.environment());
    }

    private void copyBucketTo(Path target) {
        Path source = Path.of(original.launcher().member("store").dataDir());
        original.pause("store");
        try (Stream<Path> files = Files.walk(source)) {
            Files.createDirectories(target.getParent());
            for (Path file : files.toList()) Files.copy(file, target.resolve(source.relativize(file)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            original.resume("store");
        }
    }
}
