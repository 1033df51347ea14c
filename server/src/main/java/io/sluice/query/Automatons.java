package io.sluice.query;

import io.sluice.error.SluiceException;
import java.io.IOException;
import java.util.function.LongConsumer;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Counts the automata that patterns compile into. A pattern of twenty characters can take megabytes, so the size of a request
 * says nothing about them. They are made deep inside parsers, so the count belongs to the calling thread.
 */
public final class Automatons {
    /** For one query, or for the patterns of one search's aggregations. */
    public static final long MAX_BYTES = 16 << 20;

    private static final ScopedValue<LongConsumer> LISTENER = ScopedValue.newInstance();

    /**
     * Making an automaton deterministic takes at least the square of its pattern's optional and repeated parts, however small the
     * result is. This allows one pattern with 200 of them, or a thousand with five.
     */
    private static final double MAX_EFFORT = 40_000;

    private static final ScopedValue<double[]> EFFORT = ScopedValue.newInstance();

    private static final int TERMS_BETWEEN_CHECKS = 16;

    private Automatons() {}

    /** Does work whose patterns share one limit on the time to build them. */
    public static <T, E extends Exception> T sharingEffort(ScopedValue.CallableOp<T, E> work) throws E {
        return ScopedValue.where(EFFORT, new double[1]).call(work);
    }

    /** Comes before a pattern is built. */
    static void spend(double optionalParts) {
        double[] spent = EFFORT.orElse(new double[1]);
        spent[0] += optionalParts * optionalParts;
        if (spent[0] > MAX_EFFORT)
            throw SluiceException.illegalArgument(
                    "the patterns are too complex together: they have too many optional or repeated parts");
    }

    /** Does the work, and tells the listener the size of each automaton that it makes. The listener may throw. */
    public static <T, E extends Exception> T counting(LongConsumer listener, ScopedValue.CallableOp<T, E> work)
            throws E {
        return ScopedValue.where(LISTENER, listener).call(work);
    }

    /** Lets the listener stop the work, before a step that takes long and keeps nothing. */
    static void checkIn() {
        count(0);
    }

    /** For work that other threads may go on with. */
    static LongConsumer listener() {
        return LISTENER.orElse(_ -> {});
    }

    /** A pattern may be tried on every term of a segment before any document is collected. */
    static TermsEnum checkingIn(TermsEnum matches) {
        return new FilterLeafReader.FilterTermsEnum(matches) {
            private int terms;

            @Override
            public @Nullable BytesRef next() throws IOException {
                if (terms++ % TERMS_BETWEEN_CHECKS == 0) checkIn();
                return super.next();
            }
        };
    }

    public static void count(long bytes) {
        if (LISTENER.isBound()) LISTENER.get().accept(bytes);
    }
}
