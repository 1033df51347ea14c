package io.sluice.search.aggregation;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Loops over the start of an array of doubles, which the compiler would not turn into vector instructions by itself. Values come in
 * no order, so none branches on one.
 */
final class DoubleLanes {
    private static final VectorSpecies<Double> LANES = DoubleVector.SPECIES_PREFERRED;

    /** Vector code is very slow until it is compiled, and a few values do not repay it. */
    private static final int LEAST_VALUES = 256;

    private static final int BOUNDS_PER_PASS = 4;

    private DoubleLanes() {}

    /** How many of the first values to take a vector at a time. */
    private static int inVectors(int size) {
        return size < LEAST_VALUES ? 0 : LANES.loopBound(size);
    }

    /** For each of the bounds, how many values are below it. */
    static int[] countBelow(double[] values, int size, double[] bounds) {
        int[] counts = new int[bounds.length];
        int whole = inVectors(size);
        for (int first = 0; whole > 0 && first < bounds.length; first += BOUNDS_PER_PASS)
            countVectorsBelow(values, whole, bounds, first, counts);
        for (int place = 0; place < bounds.length; place++) {
            double bound = bounds[place];
            int count = 0;
            for (int i = whole; i < size; i++) count += values[i] < bound ? 1 : 0;
            counts[place] += count;
        }
        return counts;
    }

    /** Where fewer bounds are left, the last stands in for the others. */
    private static void countVectorsBelow(double[] values, int size, double[] bounds, int first, int[] counts) {
        int second = Math.min(first + 1, bounds.length - 1);
        int third = Math.min(first + 2, bounds.length - 1);
        int fourth = Math.min(first + 3, bounds.length - 1);
        DoubleVector a = DoubleVector.broadcast(LANES, bounds[first]);
        DoubleVector b = DoubleVector.broadcast(LANES, bounds[second]);
        DoubleVector c = DoubleVector.broadcast(LANES, bounds[third]);
        DoubleVector d = DoubleVector.broadcast(LANES, bounds[fourth]);
        DoubleVector one = DoubleVector.broadcast(LANES, 1);
        DoubleVector belowA = DoubleVector.zero(LANES);
        DoubleVector belowB = belowA;
        DoubleVector belowC = belowA;
        DoubleVector belowD = belowA;
        for (int i = 0; i < size; i += LANES.length()) {
            DoubleVector value = DoubleVector.fromArray(LANES, values, i);
            belowA = belowA.lanewise(VectorOperators.ADD, one, value.compare(VectorOperators.LT, a));
            belowB = belowB.lanewise(VectorOperators.ADD, one, value.compare(VectorOperators.LT, b));
            belowC = belowC.lanewise(VectorOperators.ADD, one, value.compare(VectorOperators.LT, c));
            belowD = belowD.lanewise(VectorOperators.ADD, one, value.compare(VectorOperators.LT, d));
        }
        counts[first] = (int) belowA.reduceLanes(VectorOperators.ADD);
        counts[second] = (int) belowB.reduceLanes(VectorOperators.ADD);
        counts[third] = (int) belowC.reduceLanes(VectorOperators.ADD);
        counts[fourth] = (int) belowD.reduceLanes(VectorOperators.ADD);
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
        DoubleVector leasts = DoubleVector.broadcast(LANES, least);
        DoubleVector mosts = DoubleVector.broadcast(LANES, most);
        DoubleVector one = DoubleVector.broadcast(LANES, 1);
        DoubleVector lows = sums;
        DoubleVector highs = sums;
        for (int i = 0; i < size; i += LANES.length()) {
            DoubleVector value = DoubleVector.fromArray(LANES, values, i);
            // The compiler knows a running sum's class only from a profile, which add() and sub() may not have yet.
            DoubleVector next = value.add(sums);
            DoubleVector added = next.sub(sums);
            dropped = value.sub(added)
                    .add(sums.lanewise(VectorOperators.SUB, next.sub(added)))
                    .add(dropped);
            sums = next;
            lows = lows.blend(one, value.compare(VectorOperators.LE, leasts));
            highs = highs.blend(one, value.compare(VectorOperators.GE, mosts));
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
            outside |= ends[2 * lanes + lane] + ends[3 * lanes + lane] > 0;
        }
        return outside;
    }
}
