package io.sluice.search.column;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.Constants;

/**
 * Loops over the {@link Rows} of a batch, a vector at a time. A step on a count waits for the last step on the same count, and most
 * matches have one of a few terms or none. These take no such steps. journal/counting-by-vectors.md has the figures.
 */
public final class RowLanes {
    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    /** Vector code is very slow until it is compiled, and a few rows do not repay it. */
    private static final int LEAST_ROWS = 128;

    private static final long LOW_BIT_OF_EACH_BYTE = 0x0101_0101_0101_0101L;
    /** A byte holds no higher count. */
    private static final int ROWS_AT_ONCE = 0xFF * LONGS.length();

    private RowLanes() {}

    /** Whether {@link #countFew} suits so many rows, with ids up to that one. */
    static boolean countsFew(int size, int highestId) {
        return size >= LEAST_ROWS && highestId < Long.SIZE && LONGS.length() >= 4;
    }

    /** Whether the processor has the instruction that {@link #keepBelow} and {@link #countRuns} need, and so many rows repay it. */
    static boolean compresses(int size) {
        return size >= LEAST_ROWS && Constants.HAS_FAST_COMPRESS_MASK_CAST && INTS.length() >= 16;
    }

    /**
     * Counts the ids in each row's slots, and those rows whose first slot is empty. A row's ids become the bits of one word, and the
     * words' bits are added up by their places.
     *
     * @param sets room for a word for each row
     */
    static void countFew(long[] rows, int size, int shift, int bits, int slots, long[] sets, int[] counts) {
        int whole = LONGS.loopBound(size);
        for (int slot = 0; slot < slots; slot++)
            addToSets(rows, whole, shift + slot * bits, (1 << bits) - 1, slot == 0, sets);
        long[] sums = new long[Byte.SIZE * LONGS.length()];
        for (int from = 0; from < whole; from += ROWS_AT_ONCE) {
            sumBits(sets, from, Math.min(whole, from + ROWS_AT_ONCE), sums);
            for (int id = 0; id < Math.min(counts.length, 1 << bits); id++) {
                for (int lane = 0; lane < LONGS.length(); lane++)
                    counts[id] += (int) (sums[id % Byte.SIZE * LONGS.length() + lane] >>> (id & -Byte.SIZE)) & 0xFF;
            }
        }
        for (int i = whole; i < size; i++) {
            for (int slot = 0; slot < slots; slot++) {
                int id = (int) (rows[i] >>> (shift + slot * bits)) & ((1 << bits) - 1);
                counts[id] += slot == 0 || id != TermIds.NONE ? 1 : 0;
            }
        }
    }

    private static void addToSets(long[] rows, int size, int shift, long mask, boolean first, long[] sets) {
        LongVector one = LongVector.broadcast(LONGS, 1);
        long earlier = first ? 0 : -1;
        long counted = first ? -1 : ~(1L << TermIds.NONE);
        for (int i = 0; i < size; i += LONGS.length()) {
            LongVector ids = LongVector.fromArray(LONGS, rows, i)
                    .lanewise(VectorOperators.LSHR, shift)
                    .and(mask);
            one.lanewise(VectorOperators.LSHL, ids)
                    .and(counted)
                    .or(LongVector.fromArray(LONGS, sets, i).and(earlier))
                    .intoArray(sets, i);
        }
    }

    /** The sums get a vector for each bit of a byte. Each of its bytes counts that bit of the same byte of the words. */
    private static void sumBits(long[] sets, int from, int to, long[] sums) {
        LongVector low = LongVector.broadcast(LONGS, LOW_BIT_OF_EACH_BYTE);
        for (int bit = 0; bit < Byte.SIZE; bit += 4) {
            LongVector a = LongVector.zero(LONGS);
            LongVector b = a;
            LongVector c = a;
            LongVector d = a;
            for (int i = from; i < to; i += LONGS.length()) {
                LongVector set = LongVector.fromArray(LONGS, sets, i).lanewise(VectorOperators.LSHR, bit);
                // The compiler knows a running sum's class only from a profile of add(), which may not be there yet.
                a = set.and(low).add(a);
                b = set.lanewise(VectorOperators.LSHR, 1).and(low).add(b);
                c = set.lanewise(VectorOperators.LSHR, 2).and(low).add(c);
                d = set.lanewise(VectorOperators.LSHR, 3).and(low).add(d);
            }
            a.intoArray(sums, bit * LONGS.length());
            b.intoArray(sums, (bit + 1) * LONGS.length());
            c.intoArray(sums, (bit + 2) * LONGS.length());
            d.intoArray(sums, (bit + 3) * LONGS.length());
        }
    }

    /** One field of each row. The compiler makes vectors of this. */
    static void extract(long[] rows, int size, int shift, int mask, int[] codes) {
        for (int i = 0; i < size; i++) codes[i] = (int) (rows[i] >>> shift) & mask;
    }

    /** Closes up the codes that are above zero and below the limit, and returns how many they are. */
    static int keepBelow(int[] codes, int size, int limit) {
        int kept = 0;
        int i = 0;
        for (int whole = INTS.loopBound(size); i < whole; i += INTS.length()) {
            IntVector some = IntVector.fromArray(INTS, codes, i);
            VectorMask<Integer> wanted = some.sub(1).compare(VectorOperators.ULT, limit - 1);
            some.compress(wanted).intoArray(codes, kept);
            kept += wanted.trueCount();
        }
        for (; i < size; i++) {
            if (codes[i] > 0 && codes[i] < limit) codes[kept++] = codes[i];
        }
        return kept;
    }

    /** Counts the ids that fill a whole vector, as those of a shard's own order do. Closes up the others, and returns how many they are. */
    static int countRuns(int[] ids, int size, int[] counts) {
        int kept = 0;
        int i = 0;
        for (int whole = INTS.loopBound(size); i < whole; i += INTS.length()) {
            IntVector some = IntVector.fromArray(INTS, ids, i);
            int first = ids[i];
            if (some.compare(VectorOperators.NE, first).anyTrue()) {
                some.intoArray(ids, kept);
                kept += INTS.length();
            } else {
                counts[first] += INTS.length();
            }
        }
        System.arraycopy(ids, i, ids, kept, size - i);
        return kept + size - i;
    }

    /** The place of the next count that is at least so high, or the array's length. */
    public static int nextReaching(int[] counts, int from, int least) {
        int i = from;
        if (counts.length >= LEAST_ROWS * INTS.length() && i < counts.length && counts[i] < least) {
            for (; i <= counts.length - INTS.length(); i += INTS.length()) {
                if (IntVector.fromArray(INTS, counts, i)
                        .compare(VectorOperators.GE, least)
                        .anyTrue()) break;
            }
        }
        while (i < counts.length && counts[i] < least) i++;
        return i;
    }

    /** The place of the next row that has this bit, or the size. */
    static int nextWith(long[] rows, int from, int size, int bit) {
        int i = from;
        if (size >= LEAST_ROWS) {
            for (; i <= size - LONGS.length(); i += LONGS.length()) {
                if (LongVector.fromArray(LONGS, rows, i)
                        .and(1L << bit)
                        .compare(VectorOperators.NE, 0)
                        .anyTrue()) break;
            }
        }
        while (i < size && (rows[i] >>> bit & 1) == 0) i++;
        return i;
    }
}
