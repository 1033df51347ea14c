package io.sluice.write.primary;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.id.ShardId;
import io.sluice.memory.MemoryClaim;
import io.sluice.runtime.Scheduler;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.message.WriteEnvelope;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class WriteCapacityTest {
    @Test
    void anIndexWithALongQueueDoesNotKeepAnotherWaitingForIt() throws Exception {
        try (WriteCapacity capacity = new WriteCapacity(Scheduler.system(), 1, 1 << 30)) {
            CompletableFuture<Void> gate = new CompletableFuture<>();
            List<String> order = new CopyOnWriteArrayList<>();
            CountDownLatch done = new CountDownLatch(101);
            for (int i = 0; i <= 100; i++) {
                String index = i < 100 ? "loading" : "live";
                capacity.pools(index).large().execute(() -> {
                    gate.join();
                    order.add(index);
                    done.countDown();
                });
            }
            gate.complete(null);
            done.await();
            assertThat(order.indexOf("live")).isEqualTo(1);
        }
    }

    @Test
    void oneIndexCannotTakeAllOfTheRequestMemory() {
        try (WriteCapacity capacity = new WriteCapacity(Scheduler.system(), 1, 1 << 20)) {
            CompletableFuture<ShardReply> slow = new CompletableFuture<>();
            Function<String, CompletableFuture<ShardReply>> send = index -> capacity.admit(
                    new WriteEnvelope(new ShardId(index, 0), false, 0, new ShardRequest.Refresh()),
                    MemoryClaim.uncounted(),
                    () -> slow);
            for (int i = 0; i < 1000; i++) {
                var _ = send.apply("loading");
            }
            assertThat(send.apply("loading").getNow(null)).isInstanceOf(ShardReply.Refused.class);
            assertThat(send.apply("live")).isNotDone();
            slow.complete(new ShardReply.NotHere());
            assertThat(send.apply("loading").join()).isInstanceOf(ShardReply.NotHere.class);
        }
    }
}
