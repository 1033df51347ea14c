package io.sluice.search.column;

import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.Constants;

/**
 * The loops over ascending documents in arrays that take a vector at a time. A <i>mark</i> is a bit for a document's place in its
 * array.
 *
 * <p>They avoid a store to a place that depends on each document. The next read would wait for that, which triples the time of a
 * loop. journal/matching-by-lines.md has the measurements.
 */
public final class DocLanes {
    public static final VectorShape SHAPE =
            VectorShape.forBitSize(Math.clamp(IntVector.SPECIES_PREFERRED.vectorBitSize(), 128, 512));

    private static final VectorSpecies<Integer> INTS = SHAPE.withLanes(int.class);
    private static final VectorSpecies<Long> LONGS = SHAPE.withLanes(long.class);
    public static final int LANES = INTS.length();
    private static final long EACH_LANE = -1L >>> -LANES;

    /** Whether the processor has 16 lanes, and an instruction that closes them up. */
    public static final boolean COMPRESSES = Constants.HAS_FAST_COMPRESS_MASK_CAST && LANES == 16;

    private static final int WORDS_A_LINE = 8;

    /** With so many documents for each that is wanted, most vectors of them have none. */
    private static final int DOCS_A_LONE_SEARCH = 12;

    @SuppressWarnings("UnusedVariable")
    private static long neverRead;

    private DocLanes() {}

    /** Java has no prefetch. But reads that nothing waits for overlap twice as well as those of a loop that computes. */
    private static void fetch(long[] bits, int[] docs, int size) {
        if (size < LANES) return;
        int first = docs[0] >>> 6;
        int last = docs[size - 1] >>> 6;
        long seen = 0;
        if ((last - first) / WORDS_A_LINE <= size)
            for (int word = first; word <= last; word += WORDS_A_LINE) seen ^= bits[word];
        else for (int i = 0; i < size; i++) seen ^= bits[docs[i] >>> 6];
        use(seen);
    }

    /** The compiler would drop reads that decide nothing. */
    public static void use(long seen) {
        if (seen == 0x5851F42D4C957F2DL) neverRead++;
    }

    /**
     * Adds the marks of those whose bit is set. Where they lie close together, as in an ordered shard, two vectors hold the bits of
     * a vector of them.
     */
    public static void markSet(long[] bits, int[] docs, int size, long[] marks) {
        fetch(bits, docs, size);
        for (int from = 0; from < size; from += LANES) {
            int firstWord = docs[from] >>> 6;
            int endWord = firstWord + 2 * LONGS.length();
            long found = 0;
            if (COMPRESSES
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

                for (int i = Math.min(size, from + LANES) - 1; i >= from; i--)
                    found = (found << 1) | ((bits[docs[i] >>> 6] >>> docs[i]) & 1);
            }
            marks[from >>> 6] |= found << from;
        }
    }

    /** Closes up those of a part that are marked, or those that are not, and returns where they end. The marks begin with the part. */
    public static int keep(int[] docs, int first, int end, long[] marks, boolean marked) {
        long flip = marked ? 0 : -1;
        int size = end - first;
        int kept = first;
        int from = 0;
        for (; COMPRESSES && from + LANES <= size; from += LANES) {
            long wanted = ((marks[from >>> 6] ^ flip) >>> from) & EACH_LANE;
            IntVector.fromArray(INTS, docs, first + from)
                    .compress(VectorMask.fromLong(INTS, wanted))
                    .intoArray(docs, kept);
            kept += Long.bitCount(wanted);
        }
        for (; from < size; from = (from | (Long.SIZE - 1)) + 1) {
            long rest = (marks[from >>> 6] ^ flip) >>> from;
            if (size - from < Long.SIZE) rest &= ~(-1L << (size - from));
            for (; rest != 0; rest &= rest - 1) docs[kept++] = docs[first + from + Long.numberOfTrailingZeros(rest)];
        }
        return kept;
    }

    /** Closes up the values that are not negative, lists the place that each had, counted from {@code first}, and returns how many they are. */
    public static int keepFound(int[] values, int size, int first, int[] places) {
        int kept = 0;
        int from = 0;
        for (; COMPRESSES && from + LANES <= size; from += LANES) {
            IntVector some = IntVector.fromArray(INTS, values, from);
            VectorMask<Integer> found = some.compare(VectorOperators.GE, 0);
            some.compress(found).intoArray(values, kept);
            IntVector.broadcast(INTS, first + from).addIndex(1).compress(found).intoArray(places, kept);
            kept += found.trueCount();
        }
        for (; from < size; from++) {
            int value = values[from];
            values[kept] = value;
            places[kept] = first + from;
            kept += ~value >>> 31;
        }
        return kept;
    }

    /** Gives, for so many that are wanted, the place of each among at least two vectors of documents, or -1. */
    public static void find(int[] wanted, int first, int count, int[] docs, int from, int to, int[] places) {
        int together = COMPRESSES && to - from < DOCS_A_LONE_SEARCH * count ? count & -LANES : 0;
        int at = together == 0 ? from : findTogether(wanted, first, together, docs, from, to, places);
        for (int i = together; i < count; i++) {
            int doc = wanted[first + i];
            while (docs[at + LANES - 1] < doc && at < to - LANES) at = Math.min(at + LANES, to - LANES);
            int lane = IntVector.fromArray(INTS, docs, at).eq(doc).firstTrue();
            places[i] = (at + lane) | ((LANES - 1 - lane) >> 31);
        }
    }

    /** A vector of the wanted bisects two vectors of the documents at once. Returns the place that it has reached. */
    private static int findTogether(int[] wanted, int first, int count, int[] docs, int from, int to, int[] places) {
        Arrays.fill(places, 0, count, -1);
        int at = from;
        int last = to - 2 * LANES;
        for (int i = 0; i < count; ) {
            IntVector some = IntVector.fromArray(INTS, wanted, first + i);
            IntVector low = IntVector.fromArray(INTS, docs, at);
            IntVector high = IntVector.fromArray(INTS, docs, at + LANES);
            IntVector lanes = IntVector.zero(INTS).blend(16, some.compare(VectorOperators.GT, docs[at + 15]));
            lanes = lanes.add(8, lanes.add(7).selectFrom(low, high).lt(some));
            lanes = lanes.add(4, lanes.add(3).selectFrom(low, high).lt(some));
            lanes = lanes.add(2, lanes.add(1).selectFrom(low, high).lt(some));
            lanes = lanes.add(1, lanes.selectFrom(low, high).lt(some));
            IntVector.fromArray(INTS, places, i)
                    .blend(lanes.add(at), lanes.selectFrom(low, high).eq(some))
                    .intoArray(places, i);
            // All ones if these are done. A branch could not be predicted.
            int done = ((wanted[first + i + LANES - 1] - 1 - docs[at + 2 * LANES - 1]) | (last - 1 - at)) >> 31;
            i += LANES & done;
            at = Math.min(last, at + (2 * LANES & ~done));
        }
        return at;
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
