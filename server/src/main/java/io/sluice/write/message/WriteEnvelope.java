package io.sluice.write.message;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.id.ShardId;
import io.sluice.transport.Transport;

/**
 * One attempt at a request. A call between nodes carries a list of these, and is answered with a list of replies.
 *
 * @param inDoubt whether an earlier attempt may have arrived somewhere, or may still
 * @param waitedMillis since its first attempt began
 * @param wantedUntilMillis when its sender gives up, on the clock of the call's {@link SendTime}
 */
public record WriteEnvelope(
        ShardId shard, boolean inDoubt, long waitedMillis, long wantedUntilMillis, ShardRequest request) {
    public static final Transport.Action ACTION = new Transport.Action("primary", Transport.Lane.WRITE);

    /** One that has no deadline yet. */
    public WriteEnvelope(ShardId shard, boolean inDoubt, long waitedMillis, ShardRequest request) {
        this(shard, inDoubt, waitedMillis, Long.MAX_VALUE, request);
    }

    public static WriteEnvelope readFrom(Decoder in) {
        return new WriteEnvelope(
                ShardId.readFrom(in), in.flag(), in.number(), in.fixedLong(), ShardRequest.readFrom(in));
    }

    public WriteEnvelope afterWaiting(long millis) {
        return new WriteEnvelope(shard, inDoubt, waitedMillis + millis, wantedUntilMillis, request);
    }

    public WriteEnvelope wantedUntil(long wallMillis) {
        return new WriteEnvelope(shard, inDoubt, waitedMillis, wallMillis, request);
    }

    public void writeTo(Encoder out) {
        shard.writeTo(out);
        request.writeTo(out.flag(inDoubt).number(waitedMillis).fixedLong(wantedUntilMillis));
    }
}
