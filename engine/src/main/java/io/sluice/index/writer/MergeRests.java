package io.sluice.index.writer;

import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Makes one merge rest between its stretches of work, while its node needs the processors and the disk for searches. A low priority
 * still leaves it half a core, and says nothing of the disk or the page cache. For the merge's thread.
 */
final class MergeRests {
    /** It keeps an eighth of its pace, since segments pile up for as long as an outage lasts. */
    private static final int MOST_REST_FOR_WORK = 7;

    private static final long NAP_NANOS = 20_000_000;

    private final LongSupplier nanos;
    private final LongConsumer sleep;
    private long workingSince;

    MergeRests(LongSupplier nanos, LongConsumer sleep) {
        this.nanos = nanos;
        this.sleep = sleep;
        this.workingSince = nanos.getAsLong();
    }

    void restWhile(BooleanSupplier wanted) {
        long now = nanos.getAsLong();
        long until = now + MOST_REST_FOR_WORK * (now - workingSince);
        while (wanted.getAsBoolean() && nanos.getAsLong() - until < 0) sleep.accept(NAP_NANOS);
        workingSince = nanos.getAsLong();
    }
}
