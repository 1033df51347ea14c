package io.sluice.query.ltr;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Takes a block of documents through all the splits of a {@link Forest}'s tree, with no branch and no scattered read. */
final class TreeLanes {
    private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Integer> INTS = FLOATS.withLanes(int.class);
    private static final int LANES = FLOATS.length();

    /** Each step on a vector waits for the last, so four take turns. */
    static final int BLOCK = 4 * LANES;

    private TreeLanes() {}

    /**
     * Each document holds the first leaf that it may still reach. The splits above a split come before it, so the documents that hold
     * its first leaf are just those that have come to it.
     */
    static void sweep(
            float[] block,
            int[] columns,
            float[] thresholds,
            int[] firstLeft,
            int[] firstRight,
            int from,
            int to,
            int[] reached) {
        IntVector a = IntVector.zero(INTS);
        IntVector b = a;
        IntVector c = a;
        IntVector d = a;
        for (int split = from; split < to; split++) {
            int at = columns[split] * BLOCK;
            FloatVector threshold = FloatVector.broadcast(FLOATS, thresholds[split]);
            IntVector left = IntVector.broadcast(INTS, firstLeft[split]);
            IntVector right = IntVector.broadcast(INTS, firstRight[split]);
            a = a.blend(
                    right,
                    a.compare(
                            VectorOperators.EQ,
                            left,
                            FloatVector.fromArray(FLOATS, block, at)
                                    .compare(VectorOperators.GE, threshold)
                                    .cast(INTS)));
            b = b.blend(
                    right,
                    b.compare(
                            VectorOperators.EQ,
                            left,
                            FloatVector.fromArray(FLOATS, block, at + LANES)
                                    .compare(VectorOperators.GE, threshold)
                                    .cast(INTS)));
            c = c.blend(
                    right,
                    c.compare(
                            VectorOperators.EQ,
                            left,
                            FloatVector.fromArray(FLOATS, block, at + 2 * LANES)
                                    .compare(VectorOperators.GE, threshold)
                                    .cast(INTS)));
            d = d.blend(
                    right,
                    d.compare(
                            VectorOperators.EQ,
                            left,
                            FloatVector.fromArray(FLOATS, block, at + 3 * LANES)
                                    .compare(VectorOperators.GE, threshold)
                                    .cast(INTS)));
        }
        a.intoArray(reached, 0);
        b.intoArray(reached, LANES);
        c.intoArray(reached, 2 * LANES);
        d.intoArray(reached, 3 * LANES);
    }
}
