package io.sluice.search.best;

import static io.sluice.search.best.Formula.ABSENT;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * The arithmetic of a {@link Formula}, each step in one pass over a batch. Scores are added as doubles, as in Lucene. A batch is often
 * too short for the loops that the compiler would vectorize by itself.
 */
final class ScoreLanes {
    private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Float> FLOATS =
            VectorSpecies.of(float.class, VectorShape.forBitSize(Math.max(Long.SIZE, DOUBLES.vectorBitSize() / 2)));
    private static final int LANES = DOUBLES.length();

    private ScoreLanes() {}

    private static DoubleVector widened(FloatVector scores) {
        return (DoubleVector) scores.convertShape(VectorOperators.F2D, DOUBLES, 0);
    }

    private static FloatVector narrowed(DoubleVector sums) {
        return (FloatVector) sums.convertShape(VectorOperators.D2F, FLOATS, 0);
    }

    private static int wholeVectors(int size) {
        return FLOATS.length() == LANES ? size & -LANES : 0;
    }

    /** Adds a part's scores to the sums, and counts the documents that have it. Both begin at zero with the first part. */
    static void add(float[] scores, int size, boolean first, double[] sums, float[] counts) {
        int i = 0;
        for (int end = wholeVectors(size); i < end; i += LANES) {
            FloatVector own = FloatVector.fromArray(FLOATS, scores, i);
            VectorMask<Float> absent = own.lt(0);
            DoubleVector sum = widened(own.blend(0, absent));
            FloatVector count = FloatVector.broadcast(FLOATS, 1).blend(0, absent);
            if (first) {
                sum.intoArray(sums, i);
                count.intoArray(counts, i);
            } else {
                sum.add(DoubleVector.fromArray(DOUBLES, sums, i)).intoArray(sums, i);
                count.add(FloatVector.fromArray(FLOATS, counts, i)).intoArray(counts, i);
            }
        }
        for (; i < size; i++) {
            sums[i] = (first ? 0 : sums[i]) + Math.max(0, scores[i]);
            counts[i] = (first ? 0 : counts[i]) + (scores[i] < 0 ? 0 : 1);
        }
    }

    /** Replaces each count by its sum, or makes it absent if it is too low. */
    static void round(double[] sums, int size, int least, float[] counts) {
        int i = 0;
        for (int end = wholeVectors(size); i < end; i += LANES) {
            narrowed(DoubleVector.fromArray(DOUBLES, sums, i))
                    .blend(ABSENT, FloatVector.fromArray(FLOATS, counts, i).lt(least))
                    .intoArray(counts, i);
        }
        for (; i < size; i++) counts[i] = counts[i] < least ? ABSENT : (float) sums[i];
    }

    /** Keeps the higher of a part's score and the best so far, and adds the lower to the others, which begin at zero with the first rival. */
    static void compete(float[] scores, int size, boolean first, float[] best, double[] others) {
        int i = 0;
        for (int end = wholeVectors(size); i < end; i += LANES) {
            FloatVector own = FloatVector.fromArray(FLOATS, scores, i);
            FloatVector held = FloatVector.fromArray(FLOATS, best, i);
            own.max(held).intoArray(best, i);
            DoubleVector lower = widened(own.min(held).max(0));
            if (first) lower.intoArray(others, i);
            else lower.add(DoubleVector.fromArray(DOUBLES, others, i)).intoArray(others, i);
        }
        for (; i < size; i++) {
            others[i] = (first ? 0 : others[i]) + Math.max(0, Math.min(best[i], scores[i]));
            best[i] = Math.max(best[i], scores[i]);
        }
    }

    static void addShare(double[] others, int size, float share, float[] best) {
        int i = 0;
        for (int end = wholeVectors(size); i < end; i += LANES) {
            DoubleVector part = DoubleVector.fromArray(DOUBLES, others, i).mul(share);
            narrowed(widened(FloatVector.fromArray(FLOATS, best, i)).add(part)).intoArray(best, i);
        }
        for (; i < size; i++) best[i] = (float) (best[i] + others[i] * share);
    }

    /** Makes each score absent whose count is zero. */
    static void keepWhereCounted(float[] counts, int size, float[] scores) {
        int i = 0;
        for (int end = wholeVectors(size); i < end; i += LANES) {
            FloatVector.fromArray(FLOATS, scores, i)
                    .blend(ABSENT, FloatVector.fromArray(FLOATS, counts, i).eq(0))
                    .intoArray(scores, i);
        }
        for (; i < size; i++) scores[i] = counts[i] == 0 ? ABSENT : scores[i];
    }

    /** Only to the scores that are not absent. */
    static void addBonus(float[] bonus, int size, float[] scores) {
        int i = 0;
        for (int end = wholeVectors(size); i < end; i += LANES) {
            FloatVector own = FloatVector.fromArray(FLOATS, scores, i);
            own.add(FloatVector.fromArray(FLOATS, bonus, i).max(0))
                    .blend(ABSENT, own.lt(0))
                    .intoArray(scores, i);
        }
        for (; i < size; i++) scores[i] = scores[i] < 0 ? ABSENT : scores[i] + Math.max(0, bonus[i]);
    }
}
