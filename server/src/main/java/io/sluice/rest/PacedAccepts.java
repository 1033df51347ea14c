package io.sluice.rest;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/**
 * Takes only a few new connections for each round of the event loops, and leaves the others in the kernel's queue. Clients open one
 * for each request that waits, and a loop sets up all that it is given before it reads any socket. Without a limit, nothing is answered
 * while they keep coming, and so they keep coming (journal/late-spells.md). For a listening socket's pipeline, and its thread.
 */
final class PacedAccepts extends ChannelInboundHandlerAdapter {
    /** They take a loop 2 ms, or 7 with code that is not compiled yet. */
    static final int FOR_EACH_LOOP = 16;

    private final int limit;
    private int unread;

    PacedAccepts(int loops) {
        this.limit = FOR_EACH_LOOP * loops;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        context.fireChannelRead(accepted);
        if (!(accepted instanceof Channel connection) || !connection.isOpen()) return;
        try {
            // The loop reads its sockets between a task and the timers that it sets.
            var loop = connection.eventLoop();
            Runnable read = () -> context.executor().execute(() -> change(context, -1));
            loop.execute(() -> {
                var _ = loop.schedule(read, 1, TimeUnit.NANOSECONDS);
            });
            change(context, 1);
        } catch (RejectedExecutionException _) {
            // The loop has ended, and the connection with it.
        }
    }

    private void change(ChannelHandlerContext context, int by) {
        unread += by;
        if (!context.isRemoved()) context.channel().config().setAutoRead(unread < limit);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        context.channel().config().setAutoRead(true);
    }
}
