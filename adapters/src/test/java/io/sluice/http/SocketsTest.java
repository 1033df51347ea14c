package io.sluice.http;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class SocketsTest {
    @Test
    void aCloseIsSeenBeforeTheEventLoopHasReadIt() throws Exception {
        EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        CompletableFuture<Boolean> stalled = new CompletableFuture<>();
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            EpollSocketChannel channel = new EpollSocketChannel();
            loop.register(channel).sync();
            channel.connect(listener.getLocalSocketAddress()).sync();
            try (Socket _ = listener.accept()) {
                loop.execute(() -> {
                    stalled.complete(true);
                    released.join();
                });
                stalled.join();
                assertThat(Sockets.isClosing(channel)).isFalse();
            }

            eventually(() -> assertThat(Sockets.isClosing(channel)).isTrue());
            assertThat(channel.isActive()).isTrue();
        } finally {
            released.complete(true);
            loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }
}
