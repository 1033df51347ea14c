package io.sluice.membership;

import io.sluice.schema.Records;

/**
 * A controller's answer to a process that asks to join. It says what the controller has heard for itself, which the roll cannot.
 *
 * @param hearsEnough whether at least half the members answer its probes. If not, the rest may be about to replace it
 * @param nameInUse whether a process of that name answers them at another address
 */
record JoinReply(boolean hearsEnough, boolean nameInUse) {
    static JoinReply fromBytes(byte[] bytes) {
        return Records.fromBytes(bytes, JoinReply.class);
    }

    byte[] toBytes() {
        return Records.toBytes(this);
    }
}
