package io.sluice.rest;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.sluice.http.VertxInternals;
import io.vertx.core.http.HttpConnection;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the requests that clients send ahead of their answers. One read can be decoded into two thousand, which no budget counts
 * while they wait for their turn, nor while their short answers wait to leave.
 * A connection may have more than its share while the server as a whole has room.
 */
final class Pipelining {
    static final int SHARE = 32;

    private final long limit;
    private final AtomicLong beyondShares = new AtomicLong();

    Pipelining(long maxConnections) {
        this.limit = maxConnections * SHARE / 2;
    }

    void watch(HttpConnection connection) {
        ChannelHandlerContext vertx = VertxInternals.handlerOf(connection);
        if (!vertx.isRemoved()) vertx.pipeline().addBefore(vertx.name(), null, new Counter());
    }

    private final class Counter extends ChannelDuplexHandler {
        private int unanswered;
        private boolean ended;
        private final ChannelFutureListener answerLeft = _ -> {
            if (unanswered > 0 && unanswered-- > SHARE) beyondShares.decrementAndGet();
        };

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (!ended
                    && message instanceof HttpRequest
                    && ++unanswered > SHARE
                    && beyondShares.incrementAndGet() > limit) {
                end();
                var _ = context.close();
            }
            if (ended) ReferenceCountUtil.release(message);
            else context.fireChannelRead(message);
        }

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            var _ = context.write(
                    message,
                    message instanceof LastHttpContent ? promise.unvoid().addListener(answerLeft) : promise);
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            end();
        }

        private void end() {
            ended = true;
            beyondShares.addAndGet(-Math.max(0, unanswered - SHARE));
            unanswered = 0;
        }
    }
}
