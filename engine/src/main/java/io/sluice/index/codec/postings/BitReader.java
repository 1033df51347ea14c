package io.sluice.index.codec.postings;

import java.io.IOException;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.BitUtil;

/** Reads what {@link BitWriter} wrote. At least eight bytes must follow it in the file. */
final class BitReader {
    /** How many bits one read of a long gives, wherever in a byte they start. */
    static final int WINDOW = 56;

    private final RandomAccessInput in;
    /** In bits. */
    long position;

    BitReader(RandomAccessInput in) {
        this.in = in;
    }

    /** With a slice of its own, since a slice keeps the block that it is in, and serves one thread. */
    static BitReader over(IndexInput part) throws IOException {
        return new BitReader(part.randomAccessSlice(0, part.length()));
    }

    /** Rounded down. */
    static int log2(long value) {
        return Long.SIZE - 1 - Long.numberOfLeadingZeros(value);
    }

    private long peek() throws IOException {
        return in.readLong(position >>> 3) >>> (position & 7);
    }

    long bits(int count) throws IOException {
        long value = peek() & ((1L << count) - 1);
        position += count;
        return value;
    }

    long number(int order) throws IOException {
        long window = peek();
        int zeros = Long.numberOfTrailingZeros(window);
        int width = zeros + order;
        position += zeros + 1;
        long rest = zeros + 1 + width <= WINDOW ? window >>> (zeros + 1) : peek();
        position += width;
        return ((rest & ((1L << width) - 1)) | (1L << width)) - (1L << order);
    }

    /** It may overwrite eight bytes more. */
    void bytes(byte[] into, int offset, int length) throws IOException {
        long end = position + (long) length * Byte.SIZE;
        for (int at = offset; position < end; position += WINDOW, at += WINDOW / Byte.SIZE)
            BitUtil.VH_LE_LONG.set(into, at, peek());
        position = end;
    }
}
