package io.sluice.query.limit;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/** Tells a request of the time and memory that a phrase takes within one document, which can be minutes and megabytes. */
public final class PhraseWork {
    private static final int STEPS_BETWEEN_CHECKS = 1_024;
    private static final int FREE_BYTES = 4_096;

    private final LongConsumer listener;

    /** A thread's memory is free again for its next segment, but several threads may each have one. */
    private final Map<Thread, Long> claimedBytes = new ConcurrentHashMap<>(1);

    /** @param listener is told of further bytes, or of none, and throws to stop the work */
    public PhraseWork(LongConsumer listener) {
        this.listener = listener;
    }

    public Share share() {
        return new Share();
    }

    /** That of one segment, on one thread. */
    public final class Share {
        private int steps;
        private long bytes;
        private long coveredBytes = FREE_BYTES;

        public void step() {
            if (++steps % STEPS_BETWEEN_CHECKS == 0) listener.accept(0);
        }

        public void keep(long more) {
            bytes += more;
            needBriefly(0);
        }

        public void needBriefly(long more) {
            long needed = bytes + more;
            if (needed <= coveredBytes) return;
            long before = claimedBytes.getOrDefault(Thread.currentThread(), coveredBytes);
            coveredBytes = needed <= before ? before : needed + needed / 4;
            claimedBytes.put(Thread.currentThread(), coveredBytes);
            if (coveredBytes > before) listener.accept(coveredBytes - before);
        }
    }
}
