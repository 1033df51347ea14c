package io.sluice.search.term;

import io.sluice.memory.Block;
import io.sluice.search.column.DocLanes;
import java.lang.ref.Reference;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** The loops over postings that take a vector at a time. Each is a method of its own, since a vector that leaves one becomes an object. */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing is read after a throw, and a finally would stop inlining.
final class PostingLanes {
    private static final VectorShape SHAPE = DocLanes.SHAPE;
    private static final VectorSpecies<Integer> INTS = SHAPE.withLanes(int.class);
    private static final VectorSpecies<Long> LONGS = SHAPE.withLanes(long.class);
    private static final VectorSpecies<Short> SHORTS = SHAPE.withLanes(short.class);
    private static final VectorSpecies<Byte> BYTES = SHAPE.withLanes(byte.class);

    private static final VectorSpecies<Short> A_SHORT_AN_INT =
            VectorShape.forBitSize(SHAPE.vectorBitSize() / 2).withLanes(short.class);

    /** How far it may read past the last posting. */
    static final int PADDING = SHORTS.length();

    /** In place of that of a document which may be outside the vector that was read. */
    static final int ELSEWHERE = -2;

    /** Of a node of the tree that {@link #descend} searches. */
    static final int BRANCHES = LONGS.length();

    private PostingLanes() {}

    /** The low bits of the document at that place of a {@link PostingList}. */
    static char low(Block list, int place) {
        return list.getChar((long) Character.BYTES * place);
    }

    /** An entry of one of its directories, which begins at that offset. */
    static int entry(Block list, int directory, int index) {
        return list.getInt(directory + (long) Integer.BYTES * index);
    }

    private static long vectorAt(Block list, int place) {
        return list.address((long) Character.BYTES * place, SHORTS.vectorByteSize());
    }

    // The three steps of PostingList.find. Each has a loop of its own, since misses overlap only while little waits for
    // them.

    /** Gives the places at which each document's bucket begins and ends. */
    static void readBuckets(Block list, int buckets, int shift, int[] docs, int from, int count, long[] bounds) {
        for (int i = 0; i < count; i++)
            bounds[i] = list.getLong(buckets + (long) Integer.BYTES * (docs[from + i] >>> shift));
    }

    /**
     * Gives the place of the vector that most likely has each, and fetches that. In an ordered shard most postings are in a few long
     * buckets, within which they lie evenly.
     */
    static void guess(Block list, int shift, int[] docs, int from, int count, long[] bounds, int[] places, int offset) {
        int inBucket = (1 << shift) - 1;
        for (int i = 0; i < count; i++) {
            int first = (int) bounds[i];
            int length = (int) (bounds[i] >>> Integer.SIZE) - first;
            int middle = (int) (((long) (docs[from + i] & inBucket) * length) >>> shift);
            places[offset + i] = first + atLeastZero(length - PADDING - atLeastZero(length - PADDING / 2 - middle));
        }
        long seen = 0;
        for (int i = 0; i < count; i++)
            seen += low(list, places[offset + i]) + low(list, places[offset + i] + PADDING - 1);
        DocLanes.use(seen);
    }

    private static int atLeastZero(int value) {
        return value & ~(value >> 31);
    }

    /** Replaces each guess with the document's place, -1 or {@link #ELSEWHERE}. Returns whether none is the last. */
    static boolean confirm(Block list, int[] docs, int from, int count, long[] bounds, int[] places, int offset) {
        int doubts = 0;
        for (int i = 0; i < count; i++) {
            int place = places[offset + i];
            int after = (int) (bounds[i] >>> Integer.SIZE) - place;
            ShortVector some = ShortVector.fromMemorySegment(SHORTS, Block.MEMORY, vectorAt(list, place), Block.ORDER);
            short doc = (short) docs[from + i];
            int lane = some.compare(VectorOperators.UGE, doc).firstTrue();
            long equal = some.compare(VectorOperators.EQ, doc).toLong();
            // Each is all ones or zero. The lanes past the bucket's end may be of another chunk.
            int found = -(int) ((equal >>> lane) & 1) & ((lane - after) >> 31);
            int earlier = ((lane - 1) >> 31) & (((int) bounds[i] - place) >> 31);
            int later = ((PADDING - 1 - lane) >> 31) & ((PADDING - after) >> 31);
            int doubt = (earlier | later) & ~found;
            places[offset + i] = ((place + lane) | ~found) + doubt;
            doubts |= doubt;
        }
        Reference.reachabilityFence(list);
        return doubts == 0;
    }

    /** Writes whole documents, each so far from its place. It may write a vector's length past the last. */
    static void widen(Block list, int first, int end, int high, int[] docs, int offset) {
        for (int place = first; place < end; place += INTS.length()) {
            ((IntVector) ShortVector.fromMemorySegment(A_SHORT_AN_INT, Block.MEMORY, vectorAt(list, place), Block.ORDER)
                            .convertShape(VectorOperators.S2I, INTS, 0))
                    .and(Character.MAX_VALUE)
                    .or(high)
                    .intoArray(docs, offset + place);
        }
        Reference.reachabilityFence(list);
    }

    /** As {@link #widen}, for documents that follow each other. */
    static void countUp(int doc, int[] docs, int from, int to) {
        IntVector some = IntVector.zero(INTS).addIndex(1);
        for (int at = from; at < to; at += INTS.length())
            some.add(doc + at - from).intoArray(docs, at);
    }

    /** Moves each value from its node to the last child that is no greater. The level has all nodes' children in order. */
    static void descend(long[] level, long[] values, int count, int[] nodes) {
        for (int i = 0; i < count; i++) {
            int first = Math.min(nodes[i] * BRANCHES, level.length - BRANCHES);
            nodes[i] = first
                    - 1
                    + LongVector.fromArray(LONGS, level, first)
                            .compare(VectorOperators.LE, values[i])
                            .trueCount();
        }
    }

    /** Makes a bit for each unsigned byte, which is set if that is from {@code least} to {@code least + span}. */
    static void markWithin(Block grades, int firstWord, int words, int least, int span, long[] marks) {
        long at = grades.address((long) firstWord * Long.SIZE, (long) words * Long.SIZE);
        for (int i = 0; i < words; i++, at += Long.SIZE) {
            long inside = 0;
            for (int bit = 0; bit < Long.SIZE; bit += BYTES.length()) {
                inside |= ByteVector.fromMemorySegment(BYTES, Block.MEMORY, at + bit, Block.ORDER)
                                .sub((byte) least)
                                .compare(VectorOperators.ULE, (byte) span)
                                .toLong()
                        << bit;
            }
            marks[i] = inside;
        }
        Reference.reachabilityFence(grades);
    }

    /** Makes a bit for each of some {@link HeldImpacts}, which is set if its norm is no higher than a table has for its frequency. */
    static void markReaching(Block impacts, int firstWord, int words, short[] highestNorms, int last, long[] marks) {
        ShortVector table = ShortVector.fromArray(SHORTS, highestNorms, 0);
        long wordBytes = Long.SIZE * Character.BYTES;
        long at = impacts.address(firstWord * wordBytes, words * wordBytes);
        for (int i = 0; i < words; i++, at += wordBytes) {
            long reaching = 0;
            for (int bit = 0; bit < Long.SIZE; bit += SHORTS.length()) {
                ShortVector some = ShortVector.fromMemorySegment(
                        SHORTS, Block.MEMORY, at + (long) Character.BYTES * bit, Block.ORDER);
                ShortVector highest = some.lanewise(VectorOperators.LSHR, Byte.SIZE)
                        .min((short) last)
                        .selectFrom(table);
                reaching |= some.and((short) 0xFF)
                                .compare(VectorOperators.LE, highest)
                                .toLong()
                        << bit;
            }
            marks[i] = reaching;
        }
        Reference.reachabilityFence(impacts);
    }
}
