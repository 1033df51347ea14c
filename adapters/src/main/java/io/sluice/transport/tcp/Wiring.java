package io.sluice.transport.tcp;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.transport.Transport;
import io.sluice.transport.Vetting;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/** What both ends of every connection in one lane have in common. */
record Wiring(
        String localNode,
        InetAddress bindAddress,
        Transport.Lane lane,
        EventLoopGroup loops,
        ChannelFactory<? extends Channel> sockets,
        LaneBytes traffic,
        MemoryBudget memory,
        Vetting vetting,
        @Nullable MutualTls tls) {
    /** A connection takes no more once this much waits to be sent. One frame may take it past the limit. */
    static final int MAX_UNSENT_BYTES = 32 << 20;

    /** A message that takes less is not counted. The request that caused it is, and so is the queue that it waits in. */
    static final int UNCOUNTED_BYTES = 16 << 10;

    /** A search's body is parsed into a tree, which small values make this many times larger. */
    private static final int SEARCH_WEIGHT = 24;

    /** The memory that each byte of a frame takes while it is worked on: itself and its decoded copy, for the most part. */
    int weightOf(Frame.Type type) {
        return lane == Transport.Lane.SEARCH && type == Frame.Type.REQUEST ? SEARCH_WEIGHT : 2;
    }

    /** Says whether there was room. There always is for the control lane, or a busy node would look dead. */
    boolean claim(MemoryClaim claim, long bytes) {
        if (bytes < UNCOUNTED_BYTES) return true;
        if (lane != Transport.Lane.CONTROL) return claim.tryAdd(bytes);
        claim.force(bytes);
        return true;
    }

    /** See {@link MutualTls#loads}. */
    int certificateLoads() {
        return tls == null ? 0 : tls.loads();
    }

    /** @param calledNode null at the called end */
    void install(Channel channel, @Nullable String calledNode, ChannelHandler end) {
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_UNSENT_BYTES / 2, MAX_UNSENT_BYTES));
        ChannelPipeline pipeline = channel.pipeline().addLast(traffic);
        if (tls != null) pipeline.addLast(tls.handler(channel.alloc(), calledNode, lane));
        // Frames written in one turn of the event loop leave in one system call.
        pipeline.addLast(new FlushConsolidationHandler(64, true), new FrameReader(this), end);
    }
}
