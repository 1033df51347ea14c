package io.sluice.index.amendment;

import java.util.Arrays;

/**
 * Values for some of a page's documents. It is one array, so that a read costs two cache lines: a bit for each document,
 * then for each word of bits the place of its first value, then the values in the documents' order.
 */
final class PageColumn {
    static final int PAGE_SHIFT = 10;
    static final int PAGE_DOCS = 1 << PAGE_SHIFT;
    static final int WORDS = PAGE_DOCS / Long.SIZE;
    static final int FIRST_VALUE = 2 * WORDS;

    /** Nobody changes it. */
    static final long[] EMPTY = seal(withRoomFor(0), 0);

    private PageColumn() {}

    static long[] withRoomFor(int values) {
        return new long[FIRST_VALUE + values];
    }

    static void mark(long[] column, int doc) {
        column[word(doc)] |= 1L << doc;
    }

    /** Makes a column readable once its bits are set, and gives back the room that it did not use. */
    static long[] seal(long[] column, int values) {
        for (int word = 0, place = FIRST_VALUE; word < WORDS; word++) {
            column[WORDS + word] = place;
            place += Long.bitCount(column[word]);
        }
        return size(column) == values ? column : Arrays.copyOf(column, FIRST_VALUE + values);
    }

    static int size(long[] column) {
        return column.length - FIRST_VALUE;
    }

    /** Only the document's place within its page counts, here and below. */
    static boolean has(long[] column, int doc) {
        return (column[word(doc)] & (1L << doc)) != 0;
    }

    /** How many values come before the document's. */
    static int rank(long[] column, int doc) {
        return (int) column[WORDS + word(doc)] - FIRST_VALUE + Long.bitCount(column[word(doc)] & ((1L << doc) - 1));
    }

    static long get(long[] column, int doc, long absent) {
        return has(column, doc) ? column[FIRST_VALUE + rank(column, doc)] : absent;
    }

    /** The first place in the page, from this one on, that has a value, or {@link #PAGE_DOCS}. */
    static int next(long[] column, int from) {
        long mask = -1L << from;
        for (int word = from / Long.SIZE; word < WORDS; word++, mask = -1L) {
            long bits = column[word] & mask;
            if (bits != 0) return word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        }
        return PAGE_DOCS;
    }

    private static int word(int doc) {
        return (doc >>> 6) & (WORDS - 1);
    }
}
