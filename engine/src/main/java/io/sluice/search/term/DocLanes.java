package io.sluice.search.term;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The loops over ascending documents in arrays that take a vector at a time. A <i>mark</i> is a bit for a document's place in its
 * array. None reads or writes past the documents that it is given.
 */
public final class DocLanes {
    private static final VectorSpecies<Integer> INTS = PostingLanes.SHAPE.withLanes(int.class);
    private static final VectorSpecies<Long> LONGS = PostingLanes.SHAPE.withLanes(long.class);
    static final int LANES = INTS.length();
    private static final long EACH_LANE = -1L >>> -LANES;

    private DocLanes() {}

    /**
     * Adds the marks of those whose bit is set. Where they lie close together, as in an ordered shard, two vectors hold the bits of
     * a vector of them.
     */
    static void markSet(long[] bits, int[] docs, int size, long[] marks) {
        for (int from = 0; from < size; from += LANES) {
            int firstWord = docs[from] >>> 6;
            int endWord = firstWord + 2 * LONGS.length();
            long found = 0;
            if (PostingLanes.COMPRESSES
                    && from + LANES <= size
                    && docs[from + LANES - 1] >>> 6 < endWord
                    && endWord <= bits.length) {
                IntVector some = IntVector.fromArray(INTS, docs, from).sub(firstWord << 6);
                found = some.lanewise(VectorOperators.LSHR, 5)
                        .selectFrom(
                                LongVector.fromArray(LONGS, bits, firstWord).reinterpretAsInts(),
                                LongVector.fromArray(LONGS, bits, firstWord + LONGS.length())
                                        .reinterpretAsInts())
                        .lanewise(VectorOperators.LSHR, some)
                        .and(1)
                        .compare(VectorOperators.NE, 0)
                        .toLong();
            } else {
                // No branch depends on a bit, so the cache misses overlap.
                for (int i = Math.min(size, from + LANES) - 1; i >= from; i--)
                    found = (found << 1) | ((bits[docs[i] >>> 6] >>> docs[i]) & 1);
            }
            marks[from >>> 6] |= found << from;
        }
    }

    /** Closes up those that are marked, or those that are not, and returns how many they are. */
    public static int keep(int[] docs, int size, long[] marks, boolean marked) {
        long flip = marked ? 0 : -1;
        int kept = 0;
        int from = 0;
        for (; PostingLanes.COMPRESSES && from + LANES <= size; from += LANES) {
            long wanted = ((marks[from >>> 6] ^ flip) >>> from) & EACH_LANE;
            IntVector.fromArray(INTS, docs, from)
                    .compress(VectorMask.fromLong(INTS, wanted))
                    .intoArray(docs, kept);
            kept += Long.bitCount(wanted);
        }
        for (; from < size; from++) {
            docs[kept] = docs[from];
            kept += (int) ((marks[from >>> 6] ^ flip) >>> from) & 1;
        }
        return kept;
    }

    /**
     * Looks for each posting among at least a vector of documents, of which the last is no lower than any. The first posting has this
     * place. See {@link PostingList#intersect} for the rest.
     */
    static int findAmong(
            int[] postings, int count, int place, int[] docs, int from, int to, int[] owners, int[] places) {
        int found = 0;
        for (int i = 0, at = from; i < count; i++) {
            int doc = postings[i];
            while (docs[at + LANES - 1] < doc) at = Math.min(at + LANES, to - LANES);
            int lane = IntVector.fromArray(INTS, docs, at).eq(doc).firstTrue();
            owners[found] = at + lane;
            places[found] = place + i;
            found += (lane - LANES) >>> 31;
        }
        return found;
    }

    /** Writes the union of two parts of an array, and returns its size. It takes a step for each of the first, which should be the shorter. */
    public static int unite(int[] docs, int few, int endOfFew, int many, int endOfMany, int[] union) {
        int size = 0;
        while (few < endOfFew && many + LANES < endOfMany) {
            int doc = docs[few];
            IntVector some = IntVector.fromArray(INTS, docs, many);
            some.intoArray(union, size);
            int lower = some.lt(doc).trueCount();
            int equal = some.eq(doc).trueCount();
            int isDue = (lower - LANES) >>> 31;
            union[size + lower] = doc;
            size += lower + isDue;
            many += lower + equal;
            few += isDue;
        }
        while (few < endOfFew && many < endOfMany) {
            int one = docs[few];
            int other = docs[many];
            union[size++] = Math.min(one, other);
            few += (one - other - 1) >>> 31;
            many += (other - one - 1) >>> 31;
        }
        int rest = few < endOfFew ? endOfFew - few : endOfMany - many;
        System.arraycopy(docs, few < endOfFew ? few : many, union, size, rest);
        return size + rest;
    }
}
