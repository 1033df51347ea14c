package io.sluice.index.codec.postings;

import java.io.IOException;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;

/** Gathers bits in memory, lowest first, for {@link BitReader}. */
final class BitWriter {
    private byte[] bytes = new byte[1 << 10];
    private int whole;
    private long pending;
    private int pendingBits;
    private long drained;

    /** In bits, with those that were drained. */
    long position() {
        return (drained + whole) * Byte.SIZE + pendingBits;
    }

    /** The value has no bit set beyond the count, which is at most {@link BitReader#WINDOW}. */
    void bits(long value, int count) {
        if (whole + Long.BYTES > bytes.length) bytes = ArrayUtil.growExact(bytes, Math.multiplyExact(bytes.length, 2));
        long joined = pending | (value << pendingBits);
        int total = pendingBits + count;
        BitUtil.VH_LE_LONG.set(bytes, whole, joined);
        whole += total >>> 3;
        pending = joined >>> (total & ~7);
        pendingBits = total & 7;
    }

    /** An exponential Golomb code: a value under 2^order takes order + 1 bits, and each doubling two more. */
    void number(long value, int order) {
        long shifted = value + (1L << order);
        int width = BitReader.log2(shifted);
        int zeros = width - order;
        long rest = shifted ^ (1L << width);
        if (zeros + 1 + width <= BitReader.WINDOW) {
            bits(((rest << 1) | 1) << zeros, zeros + 1 + width);
        } else {
            bits(1L << zeros, zeros + 1);
            bits(rest, width);
        }
    }

    void bytes(byte[] from, int offset, int length) {
        int at = offset;
        for (int end = offset + length, count; at < end && at + Long.BYTES <= from.length; at += count) {
            count = Math.min(end - at, BitReader.WINDOW / Byte.SIZE);
            bits((long) BitUtil.VH_LE_LONG.get(from, at) & ((1L << (Byte.SIZE * count)) - 1), Byte.SIZE * count);
        }
        for (; at < offset + length; at++) bits(from[at] & 0xFF, Byte.SIZE);
    }

    void padToByte() {
        bits(0, -pendingBits & 7);
    }

    int bufferedBytes() {
        return whole;
    }

    /** Hands over the whole bytes so far. */
    void drainTo(DataOutput out) throws IOException {
        out.writeBytes(bytes, whole);
        drained += whole;
        whole = 0;
    }
}
