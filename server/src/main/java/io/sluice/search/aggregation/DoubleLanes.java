package io.sluice.search.aggregation;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Loops over the start of an array of doubles, which the compiler would not turn into vector instructions by itself. Values come in
 * no order, so none branches on one.
 */
final class DoubleLanes {
    private static final VectorSpecies<Double> LANES = DoubleVector.SPECIES_PREFERRED;

    /** Vector code is very slow until it is compiled, and a few values do not repay it. */
    private static final int LEAST_VALUES = 256;

    private DoubleLanes() {}

    /** How many of the first values to take a vector at a time. */
    private static int inVectors(int size) {
        return size < LEAST_VALUES ? 0 : LANES.loopBound(size);
    }

    static int countBelow(double[] values, int size, double bound) {
        int whole = inVectors(size);
        int count = whole == 0 ? 0 : countVectorsBelow(values, whole, bound);
        for (int i = whole; i < size; i++) count += values[i] < bound ? 1 : 0;
        return count;
    }

    private static int countVectorsBelow(double[] values, int size, double bound) {
        DoubleVector bounds = DoubleVector.broadcast(LANES, bound);
        int count = 0;
        for (int i = 0; i < size; i += LANES.length())
            count += DoubleVector.fromArray(LANES, values, i).lt(bounds).trueCount();
        return count;
    }

    /** Adds the values to the sum, and returns whether any may be outside the two bounds, or on one. */
    static boolean sum(double[] values, int size, double least, double most, Sum sum) {
        int whole = inVectors(size);
        boolean outside = whole > 0 && sumVectors(values, whole, least, most, sum);
        for (int i = whole; i < size; i++) {
            sum.add(values[i]);
            outside |= values[i] <= least || values[i] >= most;
        }
        return outside;
    }

    /** Each lane does what {@link Sum#add} does. */
    private static boolean sumVectors(double[] values, int size, double least, double most, Sum sum) {
        DoubleVector sums = DoubleVector.zero(LANES);
        DoubleVector dropped = sums;
        DoubleVector lows = DoubleVector.fromArray(LANES, values, 0);
        DoubleVector highs = lows;
        for (int i = 0; i < size; i += LANES.length()) {
            DoubleVector value = DoubleVector.fromArray(LANES, values, i);
            DoubleVector next = sums.add(value);
            DoubleVector added = next.sub(sums);
            dropped = dropped.add(sums.sub(next.sub(added)).add(value.sub(added)));
            sums = next;
            lows = lows.blend(value, value.lt(lows));
            highs = highs.blend(value, highs.lt(value));
        }
        int lanes = LANES.length();
        double[] ends = new double[4 * lanes];
        sums.intoArray(ends, 0);
        dropped.intoArray(ends, lanes);
        lows.intoArray(ends, 2 * lanes);
        highs.intoArray(ends, 3 * lanes);
        boolean outside = false;
        for (int lane = 0; lane < lanes; lane++) {
            sum.add(ends[lane], ends[lanes + lane]);
            outside |= ends[2 * lanes + lane] <= least || ends[3 * lanes + lane] >= most;
        }
        return outside;
    }
}
