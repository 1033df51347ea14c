package io.sluice.http;

import static io.sluice.Waiting.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class SocketsTest {
    @Test
    void aSlowReaderShowsWithoutTheNativeTransport() throws Exception {
        EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try (ServerSocket listener = new ServerSocket()) {
            listener.setReceiveBufferSize(16 << 10);
            listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            NioSocketChannel channel = new NioSocketChannel();
            loop.register(channel).sync();
            channel.connect(listener.getLocalSocketAddress()).sync();
            Callable<Long> sent = () -> {
                Sockets.offerMore(channel);
                return channel.unsafe().outboundBuffer().currentProgress();
            };
            try (Socket reader = listener.accept()) {
                var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[32 << 20]));
                // The kernel's buffer grows with the first packets.
                reader.getInputStream().skipNBytes(8 << 20);
                long before = loop.submit(sent).get();

                reader.getInputStream().skipNBytes(256 << 10);

                eventually(
                        () -> assertThat(loop.submit(sent).syncUninterruptibly().getNow())
                                .isGreaterThan(before));
            }
        } finally {
            loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }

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
