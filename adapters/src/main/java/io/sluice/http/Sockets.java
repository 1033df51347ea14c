package io.sluice.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.util.function.ToLongFunction;

/** What the kernel knows of a socket, and can do for it. */
public final class Sockets {
    /** The times that the kernel gives may be out by this much. */
    public static final long COARSEST_TICK_MILLIS = 10;

    private static final int SOL_SOCKET = 1;
    private static final int TCP_ESTABLISHED = 1;
    private static final ChannelOption<Integer> SO_BINDTOIFINDEX =
            new IntegerUnixChannelOption("SO_BINDTOIFINDEX", SOL_SOCKET, 62);

    private Sockets() {}

    /**
     * Has a listening socket refuse new connections and keep those that it has, by tying it to an interface that does not exist.
     * Returns whether that worked, which takes Linux 5.7.
     */
    public static boolean refuseNewConnections(Channel listener) {
        try {
            return listener.config().setOption(SO_BINDTOIFINDEX, Integer.MAX_VALUE);
        } catch (ChannelException _) {
            return false;
        }
    }

    /** How long ago data last came from the peer, to a tick of the kernel's clock. Only Linux tells, and only of an open socket. Otherwise it is -1. */
    public static long silentMillis(Channel channel) {
        return ask(channel, EpollTcpInfo::lastDataRecv);
    }

    /** The same for data that went to the peer. Until there is any, it is the age of the connection. */
    public static long sinceSentMillis(Channel channel) {
        return ask(channel, EpollTcpInfo::lastDataSent);
    }

    private static long ask(Channel channel, ToLongFunction<EpollTcpInfo> figure) {
        try {
            return channel instanceof EpollSocketChannel socket && socket.isActive()
                    ? figure.applyAsLong(socket.tcpInfo())
                    : -1;
        } catch (ChannelException _) {
            return -1;
        }
    }

    /** Whether either end has closed it. Only Linux tells of a close that has yet to be read. */
    public static boolean isClosing(Channel channel) {
        try {
            return !channel.isActive()
                    || (channel instanceof EpollSocketChannel socket
                            && socket.tcpInfo().state() != TCP_ESTABLISHED);
        } catch (ChannelException _) {
            return true;
        }
    }

    /**
     * Without the native transport, hands the kernel what it now has room for. It would ask for more only once a third of its buffer
     * is free, and nothing else shows that a slow peer is reading. For the channel's event loop.
     */
    public static void offerMore(Channel channel) {
        if (channel.unsafe() instanceof AbstractNioChannel.NioUnsafe socket) socket.forceFlush();
    }

    /** Whether the peer has taken data within that time. Only Linux tells, so elsewhere it is false. */
    public static boolean hasSentWithin(Channel channel, long millis) {
        long since = sinceSentMillis(channel);
        return since >= 0 && since < millis;
    }
}
