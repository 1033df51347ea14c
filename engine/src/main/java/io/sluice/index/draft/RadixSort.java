package io.sluice.index.draft;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/**
 * Sorts longs by a range of their bits, taken as unsigned, and keeps the order of those that tie. A sort that compares would guess
 * wrong at every other step. It serves one thread at a time.
 */
public final class RadixSort {
    private static final int MOST_TO_INSERT = 24;
    private static final int WIDEST_DIGIT = 11;

    private final int[] starts = new int[1 << WIDEST_DIGIT];
    private long[] spare = {};

    /** Those from {@code from} up to {@code to}, by their bits from {@code lowest} upward. */
    public void sort(long[] values, int from, int to, int lowest) {
        int count = to - from;
        if (count <= MOST_TO_INSERT) {
            insert(values, from, to, lowest);
            return;
        }
        long differing = 0;
        for (int i = from; i < to; i++) differing |= values[i] ^ values[from];
        differing &= -1L << lowest;
        int widest = Math.min(WIDEST_DIGIT, Integer.SIZE - Integer.numberOfLeadingZeros(count));
        spare = ArrayUtil.growNoCopy(spare, count);
        boolean inSpare = false;
        for (; differing != 0; inSpare = !inSpare) {
            int shift = Long.numberOfTrailingZeros(differing);
            int left = Long.SIZE - Long.numberOfLeadingZeros(differing) - shift;
            int mask = (1 << Math.ceilDiv(left, Math.ceilDiv(left, widest))) - 1;
            if (inSpare) deal(spare, 0, values, from, count, shift, mask);
            else deal(values, from, spare, 0, count, shift, mask);
            differing &= ~((long) mask << shift);
        }
        if (inSpare) System.arraycopy(spare, 0, values, from, count);
    }

    private void deal(long[] source, int from, long[] target, int into, int count, int shift, int mask) {
        Arrays.fill(starts, 0, mask + 1, 0);
        for (int i = from; i < from + count; i++) starts[(int) (source[i] >>> shift) & mask]++;
        for (int digit = 0, start = into; digit <= mask; digit++) {
            int having = starts[digit];
            starts[digit] = start;
            start += having;
        }
        for (int i = from; i < from + count; i++) target[starts[(int) (source[i] >>> shift) & mask]++] = source[i];
    }

    private static void insert(long[] values, int from, int to, int lowest) {
        for (int i = from + 1; i < to; i++) {
            long value = values[i];
            int at = i;
            for (; at > from && Long.compareUnsigned(values[at - 1] >>> lowest, value >>> lowest) > 0; at--)
                values[at] = values[at - 1];
            values[at] = value;
        }
    }
}
