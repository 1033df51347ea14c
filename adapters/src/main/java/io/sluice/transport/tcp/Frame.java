package io.sluice.transport.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.binary.Formats;
import io.sluice.error.SluiceException;
import java.nio.charset.StandardCharsets;

/**
 * One message on a connection: its length, its type, the number of its call, a short label and a body. A connection starts
 * with {@link #MAGIC} and its lane, before any TLS, so that the listener can give it to the right thread.
 */
record Frame(Type type, int call, String label, byte[] body) {
    static final int MAGIC = 0x534C4345;
    static final int PREAMBLE_BYTES = Integer.BYTES + 1;
    static final int PROTOCOL_VERSION = Formats.CURRENT;
    static final int MAX_BODY_BYTES = 256 << 20;

    private static final int HEADER_BYTES = Integer.BYTES + 1 + Integer.BYTES + 1;
    private static final int MAX_LABEL_BYTES = 255;
    private static final byte[] NO_BODY = {};
    private static final Type[] TYPES = Type.values();

    enum Type {
        /** The caller's protocol version, its name and the name that it expects. Answered like a request. */
        HELLO,
        /** Labelled with the action. */
        REQUEST,
        REPLY,
        FAILURE,
        CANCEL,
        /** A sign of life, in either direction. */
        PULSE
    }

    static Frame of(Type type, int call) {
        return new Frame(type, call, "", NO_BODY);
    }

    static Frame failure(int call, SluiceException error) {
        Encoder body = new Encoder().number(error.status()).string(error.type()).string(error.reason());
        return new Frame(Type.FAILURE, call, "", body.toBytes());
    }

    static SluiceException tooLarge(String kind, String action, byte[] body) {
        return SluiceException.illegalArgument("the " + kind + " [" + action + "] is " + body.length
                + " bytes, and the limit between nodes is " + MAX_BODY_BYTES);
    }

    static ChannelHandler splitter() {
        return new LengthFieldBasedFrameDecoder(
                HEADER_BYTES + MAX_LABEL_BYTES + MAX_BODY_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    }

    /** Reads what {@link #splitter} cut off. */
    static Frame readFrom(ByteBuf in) {
        Type type = TYPES[in.readUnsignedByte()];
        int call = in.readInt();
        String label = in.readString(in.readUnsignedByte(), StandardCharsets.US_ASCII);
        return new Frame(type, call, label, ByteBufUtil.getBytes(in));
    }

    void sendOn(Channel channel) {
        ByteBuf out = channel.alloc().ioBuffer(sizeBytes());
        out.writeInt(sizeBytes() - Integer.BYTES)
                .writeByte(type.ordinal())
                .writeInt(call)
                .writeByte(label.length());
        ByteBufUtil.writeAscii(out, label);
        channel.writeAndFlush(out.writeBytes(body), channel.voidPromise());
    }

    int sizeBytes() {
        return HEADER_BYTES + label.length() + body.length;
    }

    SluiceException asFailure() {
        Decoder in = new Decoder(body);
        return new SluiceException(in.count(), in.string(), in.string());
    }
}
