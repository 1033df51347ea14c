package io.sluice.node;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.launch.TestCluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StopNoticeIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("--nodes=2", "--stop-notice=12s");

    @Test
    void aStoppingNodeGoesOnAnsweringWhileItSaysThatItIsNotReady() throws Exception {
        CLUSTER.createIndex("items", "{}");
        CLUSTER.awaitGreen();
        String node = CLUSTER.primaryOf("items", 0);
        long signalled = System.nanoTime();
        CompletableFuture<Void> stopped = CompletableFuture.runAsync(() -> CLUSTER.terminate(node));
        eventually(() ->
                assertThat(CLUSTER.callOn(node, "GET", "/_ready", "").status()).isEqualTo(503));
        int written = 0;
        do {
            CLUSTER.callOn(node, "POST", "/items/_doc?refresh=wait_for", "{}").ok();
            assertThat(CLUSTER.callOn(node, "GET", "/items/_count", "")
                            .ok()
                            .path("count")
                            .asInt())
                    .isEqualTo(++written);
        } while (Duration.ofNanos(System.nanoTime() - signalled).toSeconds() < 6);
        assertThat(CLUSTER.callOn(node, "GET", "/_ready", "").status()).isEqualTo(503);
        assertThat(stopped).succeedsWithin(Duration.ofMinutes(1));
    }
}
