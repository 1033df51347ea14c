package io.sluice.query;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Tells a request of the time and memory that a {@link SpanChainQuery} takes within one document, which can be minutes and megabytes. */
final class ChainWork {
    private static final int STEPS_BETWEEN_CHECKS = 4_096;
    private static final int FREE_BYTES = 4_096;

    private final LongConsumer listener;
    private final AtomicLong mostBytes = new AtomicLong(FREE_BYTES);

    /** @param listener is told of further bytes, or of none, and throws to stop the work */
    ChainWork(LongConsumer listener) {
        this.listener = listener;
    }

    Share share() {
        return new Share();
    }

    /** That of one segment, on one thread. Its memory is free again for the next, so only the largest is claimed. */
    final class Share {
        private int steps;
        private long bytes;

        void step() {
            if (++steps % STEPS_BETWEEN_CHECKS == 0) listener.accept(0);
        }

        void keep(long more) {
            bytes += more;
            needBriefly(0);
        }

        void needBriefly(long more) {
            long needed = bytes + more;
            if (needed <= mostBytes.get()) return;
            long claim = needed + needed / 4;
            long before = mostBytes.getAndAccumulate(claim, Math::max);
            if (claim > before) listener.accept(claim - before);
        }
    }
}
