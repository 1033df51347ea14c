package io.sluice.index.reader;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** Ascending doc ids, each written as the number of ids skipped since the one before. */
public final class DocIdGaps {
    private DocIdGaps() {}

    public static byte[] encode(int[] ascending) {
        Encoder out = new Encoder();
        int next = 0;
        for (int doc : ascending) {
            out.number(doc - next);
            next = doc + 1;
        }
        return out.toBytes();
    }

    public static int[] decode(byte[] gaps, int maxDoc) {
        Decoder in = new Decoder(gaps);
        int[] docs = new int[gaps.length];
        int count = 0;
        long next = 0;
        while (in.remaining() > 0) {
            long doc = next + in.count();
            if (doc >= maxDoc) throw new CorruptDataException("doc " + doc + " is deleted, of only " + maxDoc);
            docs[count++] = (int) doc;
            next = doc + 1;
        }
        return Arrays.copyOf(docs, count);
    }

    /** Clears the docs' bits, and returns how many were set. */
    static int clear(byte[] gaps, FixedBitSet live) {
        int cleared = 0;
        for (int doc : decode(gaps, live.length())) {
            if (live.getAndClear(doc)) cleared++;
        }
        return cleared;
    }

    /** The docs that {@code before} has and {@code after} lacks, ascending. Null stands for all docs. */
    public static int[] newlyDeleted(@Nullable Bits before, Bits after) {
        IntStream.Builder docs = IntStream.builder();
        int windowBits = Math.min(after.length(), 1 << 16);
        FixedBitSet was = new FixedBitSet(windowBits);
        FixedBitSet is = new FixedBitSet(windowBits);
        for (long start = 0; start < after.length(); start += windowBits) {
            int length = (int) Math.min(windowBits, after.length() - start);
            copyWindow(before, (int) start, length, was);
            copyWindow(after, (int) start, length, is);
            long[] wasWords = was.getBits();
            long[] isWords = is.getBits();
            for (int word = 0; word < wasWords.length; word++) {
                for (long gone = wasWords[word] & ~isWords[word]; gone != 0; gone &= gone - 1) {
                    docs.add((int) start + word * Long.SIZE + Long.numberOfTrailingZeros(gone));
                }
            }
        }
        return docs.build().toArray();
    }

    private static void copyWindow(@Nullable Bits bits, int start, int length, FixedBitSet window) {
        window.clear();
        window.set(0, length);
        if (bits != null) bits.applyMask(window, start);
    }
}
