package io.sluice.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerConfig;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.impl.HttpServerConnection;
import io.vertx.core.http.impl.http1.VertxHttpRequestDecoder;
import io.vertx.core.http.impl.tcp.TcpHttpServer;
import io.vertx.core.internal.CloseableResource;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.internal.buffer.BufferInternal;
import io.vertx.core.internal.http.HttpServerInternal;
import io.vertx.core.net.impl.ShutdownEvent;
import io.vertx.core.spi.transport.Transport;
import java.lang.reflect.Field;
import java.util.List;

/** All that Sluice uses of Vert.x beyond its public API, and so all that a new version of it may break without notice. */
public final class VertxInternals {
    /** An event in the pipeline of a connection whose headers are limited: a byte has been read after the end of a request. */
    public static final Object MORE_AFTER_REQUEST = new Object();

    private VertxInternals() {}

    public static EventLoopGroup eventLoops(Vertx vertx) {
        return ((VertxInternal) vertx).nettyEventLoopGroup();
    }

    public static EventLoop loopOf(Context context) {
        return ((ContextInternal) context).nettyEventLoop();
    }

    /** The thread that opens servers' ports and accepts their connections. */
    public static EventLoopGroup acceptor(Vertx vertx) {
        return ((VertxInternal) vertx).acceptorEventLoopGroup();
    }

    /** The kind of socket that those event loops take. */
    public static Transport sockets(Vertx vertx) {
        return ((VertxInternal) vertx).transport();
    }

    /** The place of Vert.x's own handler in the pipeline of a server's connection. */
    public static ChannelHandlerContext handlerOf(HttpConnection connection) {
        return ((HttpServerConnection) connection).channelHandlerContext();
    }

    /** The socket of a server that listens, which Vert.x otherwise shows only as the parent of a connection. */
    public static Channel socketOf(HttpServer server) {
        Object tcp = ((TcpHttpServer) ((HttpServerInternal) server).unwrap()).tcpServer();
        Object shared = ((CloseableResource<?>) field(tcp, "resource")).get();
        return (Channel) ((Future<?>) field(shared, "bindFuture")).result();
    }

    private static Object field(Object owner, String name) {
        try {
            Field field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field.get(owner);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Vert.x has no field " + name, e);
        }
    }

    /** Whether an event in that pipeline tells the connection that its server is stopping. */
    public static boolean isShutdown(Object event) {
        return event instanceof ShutdownEvent;
    }

    /**
     * For a connection that has just been opened. A request with more headers, trailers included, fails as they arrive. Vert.x limits
     * only their characters, and a header of two takes a hundred bytes.
     */
    public static void limitHeaders(HttpConnection connection, HttpServerOptions options, int most) {
        ChannelPipeline pipeline = handlerOf(connection).pipeline();
        var decoder = pipeline.context(VertxHttpRequestDecoder.class);
        if (decoder != null) pipeline.replace(decoder.name(), decoder.name(), new CountingDecoder(options, most));
    }

    private static final class CountingDecoder extends VertxHttpRequestDecoder {
        private final int most;
        private int headers;
        private boolean requestEnded;

        CountingDecoder(HttpServerOptions options, int most) {
            super(new HttpServerConfig(options).getHttp1Config());
            this.most = most;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> decoded) throws Exception {
            if (requestEnded) context.fireUserEventTriggered(MORE_AFTER_REQUEST);
            super.decode(context, bytes, decoded);
            requestEnded = !decoded.isEmpty() && decoded.getLast() instanceof LastHttpContent;
            if (!requestEnded || !bytes.isReadable()) return;
            // The request's end runs its handler, which must know by then.
            while (decoded.size() > 1) context.fireChannelRead(decoded.removeFirst());
            context.fireUserEventTriggered(MORE_AFTER_REQUEST);
        }

        @Override
        protected HttpMessage createMessage(String[] initialLine) {
            headers = 0;
            return super.createMessage(initialLine);
        }

        @Override
        protected AsciiString splitHeaderName(byte[] line, int start, int length) {
            if (++headers > most) throw new TooLongHttpHeaderException("a request can have " + most + " headers");
            return super.splitHeaderName(line, start, length);
        }
    }

    /** Without copying. The caller still releases the bytes. */
    public static Buffer wrap(ByteBuf bytes) {
        return BufferInternal.buffer(bytes);
    }
}
