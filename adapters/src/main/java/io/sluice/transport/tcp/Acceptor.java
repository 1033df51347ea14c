package io.sluice.transport.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.List;

/** Reads a new connection's preamble, and moves the connection to an event loop of its lane. */
final class Acceptor extends ChannelInboundHandlerAdapter {
    private static final int PREAMBLE_TIMEOUT_SECONDS = 10;

    private final List<Wiring> lanes;
    private final Handlers handlers;
    private final ByteBuf received = Unpooled.buffer();

    Acceptor(List<Wiring> lanes, Handlers handlers) {
        this.lanes = lanes;
        this.handlers = handlers;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.pipeline().addFirst(new ReadTimeoutHandler(PREAMBLE_TIMEOUT_SECONDS));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf more = (ByteBuf) message;
        received.writeBytes(more);
        more.release();
        if (received.readableBytes() < Frame.PREAMBLE_BYTES) return;
        int magic = received.readInt();
        int lane = received.readUnsignedByte();
        if (magic == Frame.MAGIC && lane < lanes.size()) {
            moveTo(lanes.get(lane), context.channel());
        } else {
            context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private void moveTo(Wiring lane, Channel channel) {
        channel.config().setAutoRead(false);
        channel.pipeline().remove(ReadTimeoutHandler.class);
        channel.pipeline().remove(this);
        channel.deregister()
                .addListener(_ -> lane.loops().register(channel).addListener(registered -> {
                    if (!registered.isSuccess()) return;
                    lane.install(channel, null, new InboundConnection(lane, channel, handlers));
                    channel.pipeline().fireChannelRead(received).fireChannelReadComplete();
                    channel.config().setAutoRead(true);
                }));
    }
}
