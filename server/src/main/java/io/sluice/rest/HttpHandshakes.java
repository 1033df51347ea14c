package io.sluice.rest;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the connections that are still in their TLS handshake, which {@link OpenConnections} does not see yet. Each takes a file
 * and some 50 KB outside the heap. The oldest gives way, so that silent ones shut nobody out. For a listening socket's pipeline.
 */
final class HttpHandshakes extends ChannelInboundHandlerAdapter {
    private final long limit;
    private final SequencedSet<Channel> oldestFirst = new LinkedHashSet<>();

    HttpHandshakes(long limit) {
        this.limit = limit;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        if (accepted instanceof Channel connection) onAccepted(connection);
        context.fireChannelRead(accepted);
    }

    private void onAccepted(Channel connection) {
        Channel oldest;
        synchronized (this) {
            oldestFirst.add(connection);
            oldest = oldestFirst.size() > limit ? oldestFirst.removeFirst() : null;
        }
        var _ = connection.closeFuture().addListener(_ -> onEnded(connection));
        if (oldest != null) {
            var _ = oldest.close();
        }
    }

    synchronized void onEnded(Channel connection) {
        oldestFirst.remove(connection);
    }
}
