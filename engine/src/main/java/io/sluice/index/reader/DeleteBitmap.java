package io.sluice.index.reader;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;

/** The file that holds all of one segment's deletes up to some checkpoint, as bits or as gaps, whichever is shorter. */
public final class DeleteBitmap {
    private static final int VERSION = 1;

    private DeleteBitmap() {}

    /** About how long the file would be. */
    public static long estimateBytes(int maxDoc, int deletedCount) {
        return Math.min(maxDoc / Byte.SIZE, gapBytes(maxDoc, deletedCount));
    }

    private static long gapBytes(int maxDoc, int deletedCount) {
        int bitsPerGap = Integer.SIZE - Integer.numberOfLeadingZeros(maxDoc / Math.max(1, deletedCount));
        return (long) deletedCount * Math.ceilDiv(bitsPerGap, 7);
    }

    public static byte[] encode(Bits live, int deletedCount) {
        int maxDoc = live.length();
        boolean asGaps = gapBytes(maxDoc, deletedCount) < maxDoc / Byte.SIZE;
        Encoder out = new Encoder().number(VERSION).number(maxDoc).flag(asGaps);
        if (asGaps)
            return out.bytes(DocIdGaps.encode(DocIdGaps.newlyDeleted(null, live)))
                    .toBytes();
        FixedBitSet bits = allLive(maxDoc);
        live.applyMask(bits, 0);
        for (long word : bits.getBits()) out.fixedLong(word);
        return out.toBytes();
    }

    /** The live docs. */
    static FixedBitSet decode(byte[] file, int maxDoc) {
        Decoder in = new Decoder(file);
        in.requireFormat(VERSION, "bitmap of deletes");
        int covered = in.count();
        if (covered != maxDoc) throw new CorruptDataException("a bitmap of " + covered + " docs is for " + maxDoc);
        FixedBitSet live = allLive(maxDoc);
        if (in.flag()) {
            DocIdGaps.clear(in.bytes(), live);
        } else {
            long[] words = live.getBits();
            for (int i = 0; i < words.length; i++) words[i] &= in.fixedLong();
        }
        return live;
    }

    static FixedBitSet allLive(int maxDoc) {
        FixedBitSet live = new FixedBitSet(maxDoc);
        live.set(0, maxDoc);
        return live;
    }
}
