package io.sluice.write.message;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;

/**
 * Names one batch of writes, the same in every attempt to deliver it.
 *
 * @param sender drawn at random each time that a router starts
 * @param number counts that sender's batches for this shard
 * @param mark the sender has finished with all its batches for this shard below this number
 */
public record BatchStamp(long sender, long number, long mark) {
    /** For a batch that needs no receipt. */
    public static final BatchStamp NONE = new BatchStamp(0, 0, 0);

    public static BatchStamp readFrom(Decoder in) {
        return new BatchStamp(in.fixedLong(), in.number(), in.number());
    }

    public void writeTo(Encoder out) {
        out.fixedLong(sender).number(number).number(mark);
    }
}
