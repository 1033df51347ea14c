package io.sluice.rest;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.sluice.http.VertxInternals;
import io.vertx.core.http.HttpConnection;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a connection open for a moment after its server has stopped listening. Vert.x would close an idle one at once, and a
 * client whose write was already on its way could not know whether to send it again. Meanwhile each answer says
 * {@code Connection: close}, and the client's next connection is refused, which is safe to retry elsewhere.
 */
final class LingeringClose extends ChannelInboundHandlerAdapter {
    private final Duration linger;

    private LingeringClose(Duration linger) {
        this.linger = linger;
    }

    static void addTo(HttpConnection connection, Duration linger) {
        ChannelHandlerContext vertx = VertxInternals.handlerOf(connection);
        if (!vertx.isRemoved()) vertx.pipeline().addBefore(vertx.name(), null, new LingeringClose(linger));
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (VertxInternals.isShutdown(event)) {
            Runnable passOn = () -> context.fireUserEventTriggered(event);
            var _ = context.executor().schedule(passOn, linger.toMillis(), TimeUnit.MILLISECONDS);
        } else {
            context.fireUserEventTriggered(event);
        }
    }
}
