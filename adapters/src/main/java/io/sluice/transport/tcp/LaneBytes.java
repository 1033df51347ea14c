package io.sluice.transport.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.atomic.LongAdder;

/** Counts the bytes of one lane as they are on the wire. */
@ChannelHandler.Sharable
final class LaneBytes extends ChannelDuplexHandler {
    final LongAdder sent = new LongAdder();
    final LongAdder received = new LongAdder();

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        received.add(((ByteBuf) message).readableBytes());
        context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        sent.add(((ByteBuf) message).readableBytes());
        context.write(message, promise);
    }
}
