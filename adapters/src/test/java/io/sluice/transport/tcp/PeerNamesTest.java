package io.sluice.transport.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.DefaultEventExecutor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PeerNamesTest {
    @Test
    @Timeout(30)
    void aStuckLookUpHoldsUpNeitherItsCallerNorANameThatIsKnown() throws Exception {
        Semaphore answers = new Semaphore(0);
        AtomicInteger lookUps = new AtomicInteger();
        InetSocketAddress peer = InetSocketAddress.createUnresolved("peer", 1);
        try (DefaultEventExecutor loop = new DefaultEventExecutor();
                PeerNames names = new PeerNames(
                        host -> {
                            answers.acquire();
                            if (lookUps.incrementAndGet() > 1) throw new UnknownHostException(host);
                            return InetAddress.getLoopbackAddress();
                        },
                        Duration.ofNanos(1))) {
            var first = names.getResolver(loop).resolve(peer);
            assertThat(first.isDone()).isFalse();
            answers.release();
            assertThat(first.get().getAddress().isLoopbackAddress()).isTrue();

            assertThat(names.getResolver(loop).resolve(peer).get()).isEqualTo(first.get());
            answers.release();
            assertThat(names.getResolver(loop).resolve(peer).get()).isEqualTo(first.get());
            answers.release(10);
        }
    }
}
