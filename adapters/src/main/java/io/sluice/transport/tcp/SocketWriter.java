package io.sluice.transport.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import io.sluice.os.Libc;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Writes to a connection's socket from outside its event loop. The {@link Outbox} lets one thread at a time do so, and only while the
 * loop has nothing to write.
 */
final class SocketWriter {
    /** Any {@linkplain Frame#isSmall small} frame fits, and no other. */
    static final int MOST_BYTES = Wiring.UNCOUNTED_BYTES - 1;

    /** For a record's header and tag, and any message of TLS itself that goes before it. */
    private static final int ROOM_FOR_TLS = 1 << 10;

    private record Buffers(ByteBuffer plain, ByteBuf frames, ByteBuffer sealed) {
        static Buffers allocate() {
            ByteBuffer plain = ByteBuffer.allocateDirect(MOST_BYTES);
            return new Buffers(
                    plain, Unpooled.wrappedBuffer(plain), ByteBuffer.allocateDirect(MOST_BYTES + ROOM_FOR_TLS));
        }
    }

    private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::allocate);

    /** A descriptor of its own. The loop may close the channel's at any time, and another socket then take that number. */
    private final Socket socket;

    private final @Nullable SSLEngine tls;
    private final LaneBytes traffic;

    /** What is written here goes to the socket as it is. */
    private final ChannelHandlerContext belowTls;

    private SocketWriter(Socket socket, @Nullable SSLEngine tls, LaneBytes traffic, ChannelHandlerContext belowTls) {
        this.socket = socket;
        this.tls = tls;
        this.traffic = traffic;
        this.belowTls = belowTls;
    }

    /**
     * Call it on the channel's loop. It is null without epoll or a free descriptor, and with the JDK's TLS, which renews its keys in
     * writes of the loop's own.
     */
    static @Nullable SocketWriter of(Channel channel, LaneBytes traffic) {
        if (!(channel instanceof EpollSocketChannel epoll) || !epoll.isActive()) return null;
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        SSLEngine tls = handler == null ? null : handler.engine();
        if (tls != null && !(tls instanceof ReferenceCountedOpenSslEngine)) return null;
        int descriptor = Libc.duplicate(epoll.fd().intValue());
        if (descriptor < 0) return null;
        var writer = new SocketWriter(
                new Socket(descriptor), tls, traffic, channel.pipeline().context(traffic));
        channel.closeFuture().addListener(_ -> writer.close());
        return writer;
    }

    /** Returns what the kernel had no room for, or null. That must be the next to be written, by {@link #writeOnLoop}. */
    synchronized @Nullable ByteBuf write(List<Frame> frames) throws IOException {
        if (!socket.isOpen()) throw new ClosedChannelException();
        Buffers buffers = BUFFERS.get();
        ByteBuf encoded = buffers.frames().clear();
        for (Frame frame : frames) frame.writeTo(encoded);
        ByteBuffer bytes = buffers.plain().clear().limit(encoded.writerIndex());
        if (tls != null) bytes = seal(tls, bytes, buffers.sealed().clear());
        traffic.sent.add(bytes.limit());
        bytes.position(socket.send(bytes, 0, bytes.limit()));
        return bytes.hasRemaining() ? Unpooled.copiedBuffer(bytes) : null;
    }

    ChannelFuture writeOnLoop(ByteBuf rest) {
        return belowTls.writeAndFlush(rest);
    }

    private static ByteBuffer seal(SSLEngine tls, ByteBuffer plain, ByteBuffer sealed) throws SSLException {
        while (plain.hasRemaining()) {
            SSLEngineResult result = tls.wrap(plain, sealed);
            if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0)
                throw new SSLException("cannot encrypt: " + result.getStatus());
        }
        return sealed.flip();
    }

    private synchronized void close() throws IOException {
        socket.close();
    }
}
