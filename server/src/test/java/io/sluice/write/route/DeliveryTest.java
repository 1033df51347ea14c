package io.sluice.write.route;

import static io.sluice.write.Operations.index;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.id.ShardId;
import io.sluice.runtime.Scheduler;
import io.sluice.write.message.ShardReply;
import io.sluice.write.message.ShardRequest;
import io.sluice.write.message.Stamp;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class DeliveryTest {
    private static final Duration AMPLE = Duration.ofHours(1);

    /** No order of the two threads may change the outcome. The rounds give a wrong one its chance to show. */
    @Test
    void aLateReplyDoesNotChangeWhyAWriteWasGivenUp() throws InterruptedException {
        for (int round = 0; round < 500; round++) {
            Delivery delivery = new Delivery(
                    "items",
                    new ShardId("uuid", 0),
                    new ShardRequest.Writes(new Stamp(1, 0, 0), 1, List.of(index("x", "{}"))),
                    Delivery.Patience.from(Scheduler.system(), AMPLE, AMPLE));
            Delivery.Attempt attempt = Objects.requireNonNull(delivery.next(() -> "z", true));
            List.of("x", "y", "z").forEach(delivery::onLostBy);
            CountDownLatch replying = new CountDownLatch(1);
            Thread replies = Thread.ofPlatform().daemon().start(() -> {
                while (delivery.settle(attempt, new ShardReply.Unknown("closed"))) replying.countDown();
            });
            replying.await();

            assertThat(delivery.next(() -> "a", false)).isNull();

            assertThat(delivery.reply().exceptionNow()).hasMessageEndingWith("so it is sent to no other");
            replies.join();
        }
    }
}
