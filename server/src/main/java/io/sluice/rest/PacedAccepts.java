package io.sluice.rest;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;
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

    /** Asking a loop wakes this thread once more, which for each connection cost a fortieth of a search (journal/standard-traffic.md). */
    private static final int ASKED_ABOUT_AT_ONCE = 4;

    private final Map<EventLoop, Integer> unasked = new HashMap<>();
    private final int limit;
    private int unread;

    PacedAccepts(int loops) {
        this.limit = FOR_EACH_LOOP * loops;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        context.fireChannelRead(accepted);
        if (!(accepted instanceof Channel connection) || !connection.isOpen()) return;
        EventLoop loop = connection.eventLoop();
        change(context, 1);
        if (unasked.merge(loop, 1, Integer::sum) < ASKED_ABOUT_AT_ONCE) return;
        unasked.remove(loop);
        try {
            // The loop reads its sockets between a task and the timers that it sets.
            Runnable read = () -> context.executor().execute(() -> change(context, -ASKED_ABOUT_AT_ONCE));
            loop.execute(() -> {
                var _ = loop.schedule(read, 1, TimeUnit.NANOSECONDS);
            });
        } catch (RejectedExecutionException _) {
            // The loop has ended, and its connections with it.
            change(context, -ASKED_ABOUT_AT_ONCE);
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
