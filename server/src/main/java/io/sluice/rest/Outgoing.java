package io.sluice.rest;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.sluice.http.Sockets;
import io.sluice.http.VertxInternals;
import io.sluice.memory.MemoryClaim;
import io.vertx.core.Future;
import io.vertx.core.http.HttpServerRequest;
import java.util.concurrent.TimeUnit;

/** Sends answers, and keeps a client that does not read them from holding memory for good. For a connection's event loop. */
final class Outgoing {
    /** A client must move this much of a body or an answer in each period. */
    static final int LEAST_PROGRESS_BYTES = 16 << 10;

    static final long PROGRESS_MILLIS = 30_000;

    /** Short of a period, whose first moments fill the buffers of a client that reads nothing. */
    private static final long RECENT_MILLIS = 25_000;

    private Outgoing() {}

    /** A client may send requests without reading answers. Each then waits in its socket until those before it have left. */
    static void whenEarlierAnswersAreRead(HttpServerRequest request, Runnable begin) {
        if (!request.response().writeQueueFull()) {
            begin.run();
            return;
        }
        request.pause();
        request.response().drainHandler(_ -> {
            request.response().drainHandler(null);
            request.resume();
            begin.run();
        });
    }

    /** Closes the claim once the kernel has the whole body, or the connection has closed. */
    static void send(HttpServerRequest request, byte[] body, MemoryClaim memory) {
        Future<Void> written = request.response().end(VertxInternals.wrap(Unpooled.wrappedBuffer(body)));
        written.onComplete(_ -> memory.close());
        Channel channel = VertxInternals.handlerOf(request.connection()).channel();
        if (!channel.isWritable()) watch(channel, written, Long.MAX_VALUE, 1 + body.length / LEAST_PROGRESS_BYTES);
    }

    /**
     * The kernel asks for more only after it has sent about a megabyte, so its own word for progress counts too.
     *
     * @param periodsLeft how long the rest may take at the least rate, which bounds a client that takes a byte at a time
     */
    private static void watch(Channel channel, Future<Void> written, long unsentBefore, int periodsLeft) {
        Sockets.offerMore(channel);
        ChannelOutboundBuffer queue = channel.unsafe().outboundBuffer();
        if (queue == null || written.isComplete()) return;
        long unsent = queue.totalPendingWriteBytes() - queue.currentProgress();
        if (unsentBefore - unsent < LEAST_PROGRESS_BYTES
                && !(periodsLeft > 0 && Sockets.hasSentWithin(channel, RECENT_MILLIS))) {
            // The connection's own close would first wait for these bytes to leave.
            channel.unsafe().close(channel.voidPromise());
            return;
        }
        var next = channel.eventLoop()
                .schedule(
                        () -> watch(channel, written, unsent, periodsLeft - 1), PROGRESS_MILLIS, TimeUnit.MILLISECONDS);
        written.onComplete(_ -> next.cancel(false));
    }
}
