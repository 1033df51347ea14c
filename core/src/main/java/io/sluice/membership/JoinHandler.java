package io.sluice.membership;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;

/**
 * A controller's answer to a process that asks to join. It says what the controller has heard for itself, which the roll cannot.
 *
 * @param hearsEnough whether at least half the members answer its probes. If not, the rest may be about to replace it
 * @param nameInUse whether a process of that name answers them at another address
 */
record JoinHandler(boolean hearsEnough, boolean nameInUse) {
    /** A controller of release 0.4.0 answers with no bytes, and a node of that release ignores these. */
    static JoinHandler fromBytes(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return in.remaining() == 0 ? new JoinHandler(true, false) : new JoinHandler(in.flag(), in.flag());
    }

    byte[] toBytes() {
        return new Encoder().flag(hearsEnough).flag(nameInUse).toBytes();
    }
}
