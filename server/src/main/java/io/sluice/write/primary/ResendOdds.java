package io.sluice.write.primary;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells whether a load's documents are worth comparing with those that they replace. Many feeds send a whole listing again for a new
 * price, which can then be changed in place. One that changes texts would unpack every old source for nothing. Thread-safe.
 */
final class ResendOdds {
    /** A change in place saves what about twenty comparisons take. */
    static final int PATIENCE = 128;

    static final int THEN_ONE_IN = 16;

    private final AtomicLong sinceAmended = new AtomicLong();

    boolean areWorthAComparison() {
        long missed = sinceAmended.get();
        return missed < PATIENCE || missed % THEN_ONE_IN == 0;
    }

    /** For each write that replaced a document, compared or not. */
    void onReplaced(boolean inPlace) {
        if (inPlace) sinceAmended.set(0);
        else sinceAmended.incrementAndGet();
    }
}
