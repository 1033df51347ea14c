package io.sluice.query;

import java.util.function.LongConsumer;

/**
 * Counts the automata that patterns compile into. A pattern of twenty characters can take megabytes, so the size of a request
 * says nothing about them. They are made deep inside parsers, so the count belongs to the calling thread.
 */
public final class Automatons {
    /** For one query, or for the patterns of one search's aggregations. */
    public static final long MAX_BYTES = 16 << 20;

    private static final ScopedValue<LongConsumer> LISTENER = ScopedValue.newInstance();

    private Automatons() {}

    /** Does the work, and tells the listener the size of each automaton that it makes. The listener may throw. */
    public static <T, E extends Exception> T counting(LongConsumer listener, ScopedValue.CallableOp<T, E> work)
            throws E {
        return ScopedValue.where(LISTENER, listener).call(work);
    }

    public static void count(long bytes) {
        if (LISTENER.isBound()) LISTENER.get().accept(bytes);
    }
}
