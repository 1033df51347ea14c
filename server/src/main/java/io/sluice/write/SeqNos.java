package io.sluice.write;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.stream.LongStream;

/** Sequence numbers of one shard, ascending. Only the gaps between them are kept, so most take a byte or two. Immutable. */
public final class SeqNos {
    public static final SeqNos NONE = new SeqNos(new byte[0]);

    private final byte[] gaps;

    private SeqNos(byte[] gaps) {
        this.gaps = gaps;
    }

    /** The first {@code count} of the array. */
    public static SeqNos of(long[] ascending, int count) {
        Encoder out = new Encoder();
        for (int i = 0; i < count; i++) out.number(ascending[i] - (i == 0 ? 0 : ascending[i - 1]));
        return new SeqNos(out.toBytes());
    }

    public static SeqNos readFrom(Decoder in) {
        return new SeqNos(in.bytes());
    }

    public void writeTo(Encoder out) {
        out.bytes(gaps);
    }

    public long memoryBytes() {
        return gaps.length;
    }

    public long[] toArray() {
        LongStream.Builder all = LongStream.builder();
        Decoder in = new Decoder(gaps);
        for (long seqNo = 0; in.remaining() > 0; all.add(seqNo)) seqNo += in.number();
        return all.build().toArray();
    }
}
