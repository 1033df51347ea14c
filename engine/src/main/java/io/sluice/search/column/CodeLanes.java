package io.sluice.search.column;

import io.sluice.memory.Block;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Unpacks the codes of a whole window of documents, a vector at a time. Its cost does not depend on how many of them match, so
 * from a few in a hundred it beats reading each match's code. {@code at} is the address of the code of the first document in {@code firstWord}.
 */
final class CodeLanes {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_PREFERRED;
    private static final int LANES = INTS.length();
    private static final long EACH_LANE = -1L >>> -LANES;

    /** Four bytes must hold a code, wherever in a byte it begins. */
    static final int MAX_BITS = Integer.SIZE - 7;

    /** With 8 lanes it was slower than single reads, up to a fifth of the documents. Fewer do not end on a whole byte. */
    private static final int LEAST_LANES = 16;

    /** How far it may read past a window's last code. */
    static final int PADDING_BYTES = BYTES.length();

    // For each width, the bytes that each lane takes, and how far it then shifts them.
    private static final byte[][] SOURCES = new byte[MAX_BITS + 1][BYTES.length()];
    private static final int[][] SHIFTS = new int[MAX_BITS + 1][LANES];

    static {
        for (int bits = 1; bits <= MAX_BITS; bits++) {
            for (int lane = 0; lane < LANES; lane++) {
                SHIFTS[bits][lane] = lane * bits % Byte.SIZE;
                for (int i = 0; i < Integer.BYTES; i++)
                    SOURCES[bits][lane * Integer.BYTES + i] = (byte) (lane * bits / Byte.SIZE + i);
            }
        }
    }

    private CodeLanes() {}

    static boolean suits(int bits) {
        return bits <= MAX_BITS && LANES >= Thresholds.size(LEAST_LANES, Byte.SIZE);
    }

    /** Appends the codes of the documents in some words of the window to so many, and returns how many there then are. It may write a vector's length past the last. */
    static int gather(long at, int bits, long[] window, int firstWord, int endWord, int[] codes, int size) {
        ByteVector sources = ByteVector.fromArray(BYTES, SOURCES[bits], 0);
        IntVector shifts = IntVector.fromArray(INTS, SHIFTS[bits], 0);
        int mask = (1 << bits) - 1;

        for (int word = firstWord; word < endWord; word++) {
            for (int bit = 0; bit < Long.SIZE; bit += LANES, at += bits * LANES / Byte.SIZE) {
                long wanted = (window[word] >>> bit) & EACH_LANE;
                sources.selectFrom(ByteVector.fromMemorySegment(BYTES, Block.MEMORY, at, Block.ORDER))
                        .reinterpretAsInts()
                        .lanewise(VectorOperators.LSHR, shifts)
                        .and(mask)
                        .compress(VectorMask.fromLong(INTS, wanted))
                        .intoArray(codes, size);
                size += Long.bitCount(wanted);
            }
        }
        return size;
    }

    /** Clears the documents whose code is not from {@code least} to {@code least + span}. */
    static void keep(long at, int bits, long[] window, int firstWord, int endWord, int least, int span) {
        ByteVector sources = ByteVector.fromArray(BYTES, SOURCES[bits], 0);
        IntVector shifts = IntVector.fromArray(INTS, SHIFTS[bits], 0);
        int mask = (1 << bits) - 1;
        for (int word = firstWord; word < endWord; word++) {
            long inside = 0;
            for (int bit = 0; bit < Long.SIZE; bit += LANES, at += bits * LANES / Byte.SIZE) {
                // Not in a method that both share: a vector that is passed to one that is not inlined is made an
                // object.
                inside |= sources.selectFrom(ByteVector.fromMemorySegment(BYTES, Block.MEMORY, at, Block.ORDER))
                                .reinterpretAsInts()
                                .lanewise(VectorOperators.LSHR, shifts)
                                .and(mask)
                                .sub(least)
                                .compare(VectorOperators.ULE, span)
                                .toLong()
                        << bit;
            }
            window[word] &= inside;
        }
    }
}
