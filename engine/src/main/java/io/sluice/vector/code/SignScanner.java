package io.sluice.vector.code;

import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.VectorUtil;

/**
 * Estimates the gaps between one query and the members of lists. The query less the list's centroid is rounded to four <i>planes</i> of
 * signs, each worth half of the one before, so that an inner product is a count of differing bits. One thread uses it.
 */
public final class SignScanner {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    private static final int PLANES = 4;
    private static final int UNITS = (1 << PLANES) - 1;

    /** The standard deviation of an estimate, if a sign's length and the query's distance from the centroid are 1. */
    private static final float DEVIATION = 2 * 0.62f;

    private final Geometry geometry;
    private final float[] query;
    private final float[] rest;
    private final int[] planes;
    private final int[] counts = new int[SignBlock.MOST_MEMBERS + SignBlock.PADDING];
    private final float[] gaps = new float[counts.length];
    private float centroidGap;
    private float share;
    private float unit;
    private float deviation;

    public SignScanner(Geometry geometry, float[] query) {
        this.geometry = geometry;
        this.query = query;
        this.rest = new float[query.length];
        this.planes = new int[PLANES * query.length / Integer.SIZE];
    }

    /** Turns to the list with that centroid. */
    public void aimAt(float[] centroid) {
        centroidGap = geometry.gap(query, centroid);
        // The query of an inner product may have any length, so only its part along the centroid is taken off.
        float squared = geometry.isInnerProduct() ? VectorUtil.dotProduct(centroid, centroid) : 0;
        float taken = squared < Float.MIN_NORMAL ? 1 : centroidGap / -2 / squared;
        for (int i = 0; i < rest.length; i++) rest[i] = query[i] - taken * centroid[i];
        share = taken;
        deviation = DEVIATION * (float) Math.sqrt(VectorUtil.dotProduct(rest, rest));
        unit = Sketches.largestIn(rest) / UNITS;
        for (int plane = 0; plane < PLANES; plane++) takePlane(plane, unit * (1 << (PLANES - 1 - plane)));
    }

    private void takePlane(int plane, float worth) {
        for (int word = 0; word < rest.length / Integer.SIZE; word++) {
            int signs = 0;
            for (int bit = 0; bit < Integer.SIZE; bit += FLOATS.length()) {
                FloatVector left = FloatVector.fromArray(FLOATS, rest, word * Integer.SIZE + bit);
                VectorMask<Float> negative = left.lt(0);
                left.sub(worth).blend(left.add(worth), negative).intoArray(rest, word * Integer.SIZE + bit);
                signs |= (int) negative.toLong() << bit;
            }
            planes[PLANES * word + plane] = signs;
        }
    }

    /** Each member's estimated gap, less so many standard deviations. The next call overwrites them. */
    public float[] gaps(SignBlock block, float deviations) {
        countDifferences(block);
        float ifAllAgree = -2 * unit * UNITS * query.length - deviations * deviation;
        int own = block.signWords * block.size;
        for (int i = 0; i < block.size; i += INTS.length()) {
            var differing = (FloatVector) IntVector.fromArray(INTS, counts, i).convert(I2F, 0);
            FloatVector ownGaps =
                    IntVector.fromArray(INTS, block.words, own + i).reinterpretAsFloats();
            FloatVector lengths =
                    IntVector.fromArray(INTS, block.words, own + block.size + i).reinterpretAsFloats();
            differing
                    .mul(4 * unit)
                    .add(ifAllAgree)
                    .mul(lengths)
                    .add(ownGaps.mul(share))
                    .add(centroidGap)
                    .intoArray(gaps, i);
        }
        return gaps;
    }

    private void countDifferences(SignBlock block) {
        for (int i = 0; i < block.size; i += INTS.length()) {
            IntVector sum = IntVector.zero(INTS);
            for (int word = 0; word < block.signWords; word++) {
                IntVector signs = IntVector.fromArray(INTS, block.words, word * block.size + i);
                IntVector eights = signs.lanewise(XOR, planes[PLANES * word]).lanewise(BIT_COUNT);
                IntVector fours = signs.lanewise(XOR, planes[PLANES * word + 1]).lanewise(BIT_COUNT);
                IntVector twos = signs.lanewise(XOR, planes[PLANES * word + 2]).lanewise(BIT_COUNT);
                IntVector ones = signs.lanewise(XOR, planes[PLANES * word + 3]).lanewise(BIT_COUNT);
                sum = sum.add(eights.add(eights)
                        .add(fours)
                        .lanewise(LSHL, 2)
                        .add(twos.add(twos).add(ones)));
            }
            sum.intoArray(counts, i);
        }
    }

    /** The first place from one on whose gap is at most the bar, or some place at or past the end. */
    public static int nextWithin(float[] gaps, int from, int end, float bar) {
        int i = from;
        for (; i < end && i + FLOATS.length() <= gaps.length; i += FLOATS.length()) {
            // A mask that is used in a rare branch would be made an object.
            long within = FloatVector.fromArray(FLOATS, gaps, i)
                    .compare(VectorOperators.LE, bar)
                    .toLong();
            if (within != 0) return i + Long.numberOfTrailingZeros(within);
        }
        while (i < end && !(gaps[i] <= bar)) i++;
        return i;
    }
}
