package io.sluice.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PacedAcceptsTest {
    private static final int CLIENTS = 6 * PacedAccepts.FOR_EACH_LOOP;

    @Test
    void aLoopThatWasHeldUpGetsOnWithItsWorkBeforeItHasTakenEveryConnection() throws Exception {
        EventLoopGroup acceptor = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        CountDownLatch waiting = new CountDownLatch(CLIENTS);
        CompletableFuture<Void> released = new CompletableFuture<>();
        List<Socket> clients = new ArrayList<>();
        try {
            Channel listener = new ServerBootstrap()
                    .group(acceptor, loop)
                    .channel(NioServerSocketChannel.class)
                    // As with epoll. Java's own sockets accept up to 16 before they pass any on.
                    .option(
                            ChannelOption.RECVBUF_ALLOCATOR,
                            new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(1))
                    .handler(new PacedAccepts(1))
                    .childHandler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel connection) {
                            waiting.countDown();
                        }
                    })
                    .bind(InetAddress.getLoopbackAddress(), 0)
                    .sync()
                    .channel();
            loop.execute(released::join);
            var address = (InetSocketAddress) listener.localAddress();
            for (int i = 0; i < CLIENTS; i++) clients.add(new Socket(address.getAddress(), address.getPort()));
            acceptor.schedule(() -> {}, 50, TimeUnit.MILLISECONDS).sync();
            var takenBeforeOtherWork = loop.submit(() -> CLIENTS - waiting.getCount());
            released.complete(null);

            assertThat(takenBeforeOtherWork.get()).isLessThanOrEqualTo(PacedAccepts.FOR_EACH_LOOP);
            assertThat(waiting.await(30, TimeUnit.SECONDS)).isTrue();
        } finally {
            released.complete(null);
            for (Socket client : clients) client.close();
            acceptor.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
            loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
        }
    }
}
