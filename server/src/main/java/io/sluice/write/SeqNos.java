package io.sluice.write;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Sequence numbers of one shard, ascending. Only the gaps between them are kept, so most take a byte or two. Immutable. */
public final class SeqNos {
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

    public SeqNos upTo(long highest) {
        Decoder in = new Decoder(gaps);
        for (long seqNo = 0; in.remaining() > 0; ) {
            int kept = gaps.length - in.remaining();
            seqNo += in.number();
            if (seqNo > highest) return new SeqNos(Arrays.copyOf(gaps, kept));
        }
        return this;
    }

    /** The highest, or -1 if there is none. */
    public long last() {
        if (gaps.length == 0) return -1;
        long seqNo = 0;
        for (Decoder in = new Decoder(gaps); in.remaining() > 0; ) seqNo += in.number();
        return seqNo;
    }

    public long memoryBytes() {
        return gaps.length;
    }

    public Cursor cursor() {
        return new Cursor(new Decoder(gaps));
    }

    /** Goes through them once. */
    public static final class Cursor {
        private final Decoder gaps;
        private long last;

        private Cursor(Decoder gaps) {
            this.gaps = gaps;
        }

        public boolean hasNext() {
            return gaps.remaining() > 0;
        }

        public List<Long> next(int atMost) {
            List<Long> page = new ArrayList<>();
            for (int i = 0; i < atMost && hasNext(); i++) {
                last += gaps.number();
                page.add(last);
            }
            return page;
        }
    }
}
