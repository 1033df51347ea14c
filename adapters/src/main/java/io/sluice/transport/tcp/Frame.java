package io.sluice.transport.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;

/**
 * One message on a connection: its length, its type, the number of its call, a short label and a body. A connection starts
 * with {@link #MAGIC} and its lane, before any TLS, so that the listener can give it to the right thread.
 */
record Frame(Type type, int call, String label, byte[] body) {
    static final int MAGIC = 0x534C4345;
    static final int PREAMBLE_BYTES = Integer.BYTES + 1;
    static final int MAX_BODY_BYTES = 256 << 20;

    static final int HEADER_BYTES = Integer.BYTES + 1 + Integer.BYTES + 1;

    private static final byte[] NO_BODY = {};
    static final Type[] TYPES = Type.values();

    enum Type {
        /**
         * The caller's protocol version, its name, the name that it expects and a question of its {@link
         * io.sluice.transport.Vetting}. Answered like a request, and repeated for each question.
         */
        HELLO,
        /** Labelled with the action. */
        REQUEST,
        REPLY,
        FAILURE,
        CANCEL,
        /** A sign of life, in either direction. */
        KEEP_ALIVE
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

    /** Whether it is too small to count. */
    boolean isSmall() {
        return sizeBytes() < Wiring.UNCOUNTED_BYTES;
    }

    void writeTo(ByteBuf out) {
        out.writeInt(sizeBytes() - Integer.BYTES)
                .writeByte(type.ordinal())
                .writeInt(call)
                .writeByte(label.length());
        ByteBufUtil.writeAscii(out, label);
        out.writeBytes(body);
    }

    int sizeBytes() {
        return HEADER_BYTES + label.length() + body.length;
    }

    SluiceException asFailure() {
        Decoder in = new Decoder(body);
        return new SluiceException(in.count(), in.string(), in.string());
    }
}
