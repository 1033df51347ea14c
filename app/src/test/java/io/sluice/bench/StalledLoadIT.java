package io.sluice.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.launch.Script;
import io.sluice.launch.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One round of {@code bench/stalled-load}, on heaps so small that the log reaches its limit at once. */
final class StalledLoadIT {
    @RegisterExtension
    final TestCluster cluster = new TestCluster("--nodes=3", "--heap=256m");

    @Test
    void aLoadThatOutrunsPublishingIsHeldBackAndSurvivesAKill() {
        JsonNode report = Script.run(
                        "bench",
                        "stalled-load",
                        "--cluster=" + cluster.directory(),
                        "--duration=1s",
                        "--stall=15s",
                        "--resume-within=90s",
                        "--shards=2",
                        "--items=40000",
                        "--clients=6")
                .succeeded()
                .lastLine();

        long limit = report.path("log_limit_bytes").asLong();
        // A batch that was admitted just below the limit may pass it.
        assertThat(report.path("longest_log_bytes").asLong()).isBetween(1L, limit + (4 << 20));
        assertThat(report.path("green_while_full").asInt()).isZero();
        assertThat(report.path("acknowledged").asLong()).isPositive();
    }
}
