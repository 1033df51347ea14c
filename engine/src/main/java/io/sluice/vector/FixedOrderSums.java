package io.sluice.vector;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Sums over two vectors that come out the same to the last bit on every machine. So they use four lanes, however many the processor has,
 * round each product, and add the lanes up by hand, since a reduction may take them in any order.
 */
final class FixedOrderSums {
    private static final VectorSpecies<Float> FOUR = FloatVector.SPECIES_128;
    private static final int LANES = 4;

    private FixedOrderSums() {}

    static double products(float[] one, float[] other) {
        FloatVector even = FloatVector.zero(FOUR);
        FloatVector odd = FloatVector.zero(FOUR);
        int i = 0;
        for (; i <= one.length - 2 * LANES; i += 2 * LANES) {
            even = even.add(at(one, i).mul(at(other, i)));
            odd = odd.add(at(one, i + LANES).mul(at(other, i + LANES)));
        }
        FloatVector all = even.add(odd);
        double sum = (double) all.lane(0) + all.lane(1) + all.lane(2) + all.lane(3);
        for (; i < one.length; i++) sum += one[i] * other[i];
        return sum;
    }

    static double squaredDifferences(float[] one, float[] other) {
        FloatVector all = FloatVector.zero(FOUR);
        int i = 0;
        for (; i <= one.length - LANES; i += LANES) {
            FloatVector apart = at(one, i).sub(at(other, i));
            all = all.add(apart.mul(apart));
        }
        double sum = (double) all.lane(0) + all.lane(1) + all.lane(2) + all.lane(3);
        for (; i < one.length; i++) sum += (one[i] - other[i]) * (one[i] - other[i]);
        return sum;
    }

    private static FloatVector at(float[] numbers, int start) {
        return FloatVector.fromArray(FOUR, numbers, start);
    }
}
