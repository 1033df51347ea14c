package io.sluice.rest;

import io.netty.channel.Channel;
import io.sluice.http.VertxInternals;
import io.vertx.core.http.HttpConnection;
import org.jspecify.annotations.Nullable;

/**
 * A server's own socket, which Vert.x shows only as the parent of a connection. Vert.x closes it last when it shuts down, and
 * until then accepts connections only to cut them off. Closed first, it refuses them, and a client knows that it sent nothing.
 */
final class ListeningSocket {
    private volatile @Nullable Channel socket;

    void learnFrom(HttpConnection connection) {
        socket = VertxInternals.handlerOf(connection).channel().parent();
    }

    /** When it returns, every connection that was accepted has been queued for its event loop. */
    void close() {
        Channel known = socket;
        if (known != null) known.close().syncUninterruptibly();
    }
}
