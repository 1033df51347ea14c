package io.sluice.http;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;

/** What the kernel knows of a connection. */
public final class Sockets {
    private Sockets() {}

    /** Whether the peer has taken data within that time. Only Linux tells, so elsewhere it is false. */
    public static boolean hasSentWithin(Channel channel, long millis) {
        return channel instanceof EpollSocketChannel socket
                && socket.isActive()
                && socket.tcpInfo().lastDataSent() < millis;
    }
}
