package io.sluice.query.limit;

import io.sluice.error.SluiceException;

/** Limits the automata that patterns compile into. */
public final class Automatons {
    /** For one query, or for the patterns of one search's aggregations. */
    public static final long MAX_BYTES = 16 << 20;

    /**
     * Making an automaton deterministic takes at least the square of its pattern's optional and repeated parts, however small the
     * result is. This allows one pattern with 200 of them, or a thousand with five.
     */
    private static final double MAX_EFFORT = 40_000;

    private static final ScopedValue<double[]> EFFORT = ScopedValue.newInstance();

    private Automatons() {}

    /** Does work whose patterns share one limit on the time to build them. */
    public static <T, E extends Exception> T sharingEffort(ScopedValue.CallableOp<T, E> work) throws E {
        return ScopedValue.where(EFFORT, new double[1]).call(work);
    }

    /** Comes before a pattern is built. */
    public static void spend(double optionalParts) {
        double[] spent = EFFORT.orElse(new double[1]);
        spent[0] += optionalParts * optionalParts;
        if (spent[0] > MAX_EFFORT)
            throw SluiceException.illegalArgument(
                    "the patterns are too complex together: they have too many optional or repeated parts");
    }
}
