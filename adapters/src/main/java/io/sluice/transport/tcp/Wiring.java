package io.sluice.transport.tcp;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import io.sluice.transport.Transport;
import java.net.InetAddress;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** What both ends of every connection in one lane have in common. */
record Wiring(
        String localNode,
        InetAddress bindAddress,
        Transport.Lane lane,
        EventLoopGroup loops,
        Traffic traffic,
        @Nullable SSLContext tls) {
    /** A connection takes no more once this much waits to be sent. One frame may take it past the limit. */
    static final int MAX_UNSENT_BYTES = 32 << 20;

    void install(Channel channel, boolean caller, ChannelHandler end) {
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_UNSENT_BYTES / 2, MAX_UNSENT_BYTES));
        ChannelPipeline pipeline = channel.pipeline().addLast(traffic);
        if (tls != null) {
            SSLEngine engine = tls.createSSLEngine();
            engine.setUseClientMode(caller);
            if (!caller) engine.setNeedClientAuth(true);
            pipeline.addLast(new SslHandler(engine, Handshakes.forConnectionIn(lane)));
        }
        // Frames written in one turn of the event loop leave in one system call.
        pipeline.addLast(new FlushConsolidationHandler(64, true), Frame.splitter(), end);
    }
}
