package io.sluice.rest;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.sluice.http.Sockets;
import io.sluice.http.VertxInternals;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A server's own socket. Vert.x closes it last when it shuts down, and
 * until then accepts connections only to cut them off. Closed first, it refuses them, and a client knows that it sent nothing.
 */
final class ListeningSocket {
    /** Longer than the round trip that a connection which is being opened still needs. */
    private static final long QUIET_MILLIS = 300;

    private static final long LONGEST_WAIT_MILLIS = 2_000;

    private volatile @Nullable Channel socket;

    /** Vert.x opens the port before it has anybody to pass connections to, and cuts those off. So its acceptor is held meanwhile. */
    static <T> T open(Vertx vertx, Supplier<T> listen) {
        CompletableFuture<Void> prepared = new CompletableFuture<>();
        VertxInternals.acceptor(vertx).execute(prepared::join);
        try {
            return listen.get();
        } finally {
            prepared.complete(null);
        }
    }

    /** All of a port's servers share the socket, so only the first counts. */
    synchronized void learnFrom(HttpServer server, @Nullable HttpHandshakes handshakes, int loops) {
        if (socket != null) return;
        Channel known = VertxInternals.socketOf(server);
        known.pipeline().addFirst(new PacedAccepts(loops));
        if (handshakes != null) known.pipeline().addFirst(handshakes);
        socket = known;
    }

    /** When it returns, every connection that was accepted has been queued for its event loop. */
    void close() {
        Channel known = socket;
        if (known == null) return;
        known.pipeline().remove(PacedAccepts.class);
        // Closing resets the connections in the kernel's queue, whose clients may have sent a request.
        if (Sockets.refuseNewConnections(known)) {
            known.pipeline().addFirst(new CloseWhenQuiet());
            known.closeFuture().awaitUninterruptibly(LONGEST_WAIT_MILLIS);
        }
        known.close().syncUninterruptibly();
    }

    private static final class CloseWhenQuiet extends IdleStateHandler {
        CloseWhenQuiet() {
            super(QUIET_MILLIS, 0, 0, TimeUnit.MILLISECONDS);
        }

        @Override
        protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
            var _ = context.close();
        }
    }
}
