package io.sluice.vector.code;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.apache.lucene.util.VectorUtil;

/**
 * Makes sketches, and compares one query with them. A sketch is a point rounded to a byte for each dimension, the size of a step, and
 * the point's squared length. Word {@code w} has the dimension {@code w} of each quarter of the point, so it suits lanes of any number.
 */
public final class Sketches {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;

    /** Five standard deviations of what rounding does to a gap, for a step and a query of length 1. */
    private static final float ERROR = (float) (5 * 2 / Math.sqrt(12));

    /** What floats lose, as a share of the squared lengths. */
    private static final float ROUNDING = 1e-5f;

    private final float[] query;
    private final float length;
    private final float ownGap;

    public Sketches(Geometry geometry, float[] query) {
        float squared = VectorUtil.dotProduct(query, query);
        this.query = query;
        this.length = (float) Math.sqrt(squared);
        this.ownGap = geometry.isInnerProduct() ? 0 : squared;
    }

    public static int wordsFor(int width) {
        return width / Integer.BYTES + 2;
    }

    public static void encode(Geometry geometry, float[] point, int[] sketch) {
        int quarter = point.length / Integer.BYTES;
        float step = Math.max(largestIn(point) / Byte.MAX_VALUE, Float.MIN_NORMAL);
        float steps = 1 / step;
        for (int from = 0; from < point.length; from += quarter) {
            for (int word = 0; word < quarter; word++)
                sketch[word] = (sketch[word] << Byte.SIZE) | (Math.round(point[from + word] * steps) & 0xFF);
        }
        sketch[quarter] = Float.floatToRawIntBits(step);
        sketch[quarter + 1] =
                Float.floatToRawIntBits(geometry.isInnerProduct() ? 0 : VectorUtil.dotProduct(point, point));
    }

    /** Whatever its sign. */
    static float largestIn(float[] point) {
        // Positive floats are ordered as their bits are, and those compare in one instruction.
        int largest = 0;
        for (float number : point) largest = Math.max(largest, Float.floatToRawIntBits(number) & Integer.MAX_VALUE);
        return Float.intBitsToFloat(largest);
    }

    /** Of the sketch that starts there. */
    public float gap(int[] sketches, int at) {
        int quarter = query.length / Integer.BYTES;
        FloatVector sum = FloatVector.zero(FLOATS);
        for (int word = 0; word < quarter; word += INTS.length()) {
            IntVector words = IntVector.fromArray(INTS, sketches, at + word);
            var first = (FloatVector) words.lanewise(ASHR, 24).convert(I2F, 0);
            var second =
                    (FloatVector) words.lanewise(LSHL, 8).lanewise(ASHR, 24).convert(I2F, 0);
            var third =
                    (FloatVector) words.lanewise(LSHL, 16).lanewise(ASHR, 24).convert(I2F, 0);
            var fourth =
                    (FloatVector) words.lanewise(LSHL, 24).lanewise(ASHR, 24).convert(I2F, 0);
            FloatVector part = first.mul(FloatVector.fromArray(FLOATS, query, word));
            part = second.fma(FloatVector.fromArray(FLOATS, query, quarter + word), part);
            part = third.fma(FloatVector.fromArray(FLOATS, query, 2 * quarter + word), part);
            sum = sum.add(fourth.fma(FloatVector.fromArray(FLOATS, query, 3 * quarter + word), part));
        }
        return squaredLengths(sketches, at) - 2 * step(sketches, at) * sum.reduceLanes(VectorOperators.ADD);
    }

    /** How far the true gap may be from that. */
    public float error(int[] sketches, int at) {
        return ERROR * length * step(sketches, at) + ROUNDING * squaredLengths(sketches, at);
    }

    private float step(int[] sketches, int at) {
        return Float.intBitsToFloat(sketches[at + query.length / Integer.BYTES]);
    }

    private float squaredLengths(int[] sketches, int at) {
        return ownGap + Float.intBitsToFloat(sketches[at + query.length / Integer.BYTES + 1]);
    }
}
