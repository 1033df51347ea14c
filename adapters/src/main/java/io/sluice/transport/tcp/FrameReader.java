package io.sluice.transport.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.sluice.binary.CorruptDataException;
import io.sluice.memory.MemoryClaim;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a connection's bytes into frames. It claims a body's memory when its header arrives. A body that has no room is
 * skipped, so the calls behind it are not held up.
 */
final class FrameReader extends ByteToMessageDecoder {
    /** A frame, and the claim that covers it until its receiver closes that. A frame that had no room has no body. */
    record Received(Frame frame, MemoryClaim memory, int skippedBytes) {}

    private final Wiring wiring;
    private @Nullable Received partial;
    private int missingBytes;

    FrameReader(Wiring wiring) {
        this.wiring = wiring;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (partial == null) partial = readHeader(in);
        if (partial == null) return;
        int count = Math.min(missingBytes, in.readableBytes());
        byte[] body = partial.frame().body();
        if (partial.skippedBytes() > 0) in.skipBytes(count);
        else in.readBytes(body, body.length - missingBytes, count);
        missingBytes -= count;
        if (missingBytes > 0) return;
        out.add(partial);
        partial = null;
    }

    private @Nullable Received readHeader(ByteBuf in) {
        if (in.readableBytes() < Frame.HEADER_BYTES) return null;
        int labelBytes = in.getUnsignedByte(in.readerIndex() + Frame.HEADER_BYTES - 1);
        if (in.readableBytes() < Frame.HEADER_BYTES + labelBytes) return null;
        long bodyBytes = in.readUnsignedInt() + Integer.BYTES - Frame.HEADER_BYTES - labelBytes;
        if (bodyBytes < 0 || bodyBytes > Frame.MAX_BODY_BYTES)
            throw new CorruptDataException("a frame cannot have " + bodyBytes + " bytes");
        Frame.Type type = Frame.TYPES[in.readUnsignedByte()];
        int call = in.readInt();
        String label = in.readString(in.readUnsignedByte(), StandardCharsets.US_ASCII);
        missingBytes = (int) bodyBytes;
        MemoryClaim memory = wiring.memory().open();
        boolean room = wiring.claim(memory, bodyBytes * wiring.weightOf(type));
        return new Received(
                new Frame(type, call, label, new byte[room ? missingBytes : 0]), memory, room ? 0 : missingBytes);
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        if (partial != null) partial.memory().close();
    }
}
