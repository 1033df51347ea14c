package io.sluice.capacity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sluice.os.Libc;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class NetworkBatchingTest {
    private static final int USUAL = 0;
    private static final int BATCH = 3;
    private static final long SECOND = 1_000_000_000;

    private long now;

    @Test
    void onlyNetworkThreadsWaitTheirTurnAndOnlyForAsLongAsTheNodeIsFull() {
        assumeTrue(policyIn(Runnable::run) == USUAL);
        NetworkBatching batching = new NetworkBatching("test-network", () -> now);
        try (ExecutorService network = threadNamed("test-network-1");
                ExecutorService startedByIt = threadNamed("test-worker")) {
            assertThat(policyIn(network)).isEqualTo(USUAL);
            batching.observe(true);
            CompletableFuture.runAsync(() -> policyIn(startedByIt), network).join();
            now += SECOND;
            batching.observe(false);
            assertThat(policyIn(network)).isEqualTo(BATCH);
            assertThat(policyIn(Runnable::run)).isEqualTo(USUAL);

            now += SECOND;
            batching.observe(false);
            assertThat(policyIn(network)).isEqualTo(USUAL);
            assertThat(policyIn(startedByIt)).isEqualTo(USUAL);
        }
    }

    private static ExecutorService threadNamed(String name) {
        return Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
    }

    private static int policyIn(Executor thread) {
        return CompletableFuture.supplyAsync(() -> Libc.schedulingPolicy(0), thread)
                .join();
    }
}
