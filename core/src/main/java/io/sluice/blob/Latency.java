package io.sluice.blob;

import io.sluice.runtime.Clock;
import java.util.Arrays;

/**
 * How long the store has lately taken over a node's urgent reads, or its writes, apart from moving their bytes. Only answers count, so a
 * store that has stopped answering does not earn more patience. For fibers only.
 */
final class Latency {
    private static final int ANSWERS = 5;

    /** A node may send nothing for hours that would show that the store has recovered. */
    private static final long REMEMBERED_MILLIS = 15_000;

    private final Clock clock;
    private final long[] latest = new long[ANSWERS];
    private int next;
    private long answeredAt;

    Latency(Clock clock) {
        this.clock = clock;
    }

    void onAnswer(long millis) {
        latest[next] = millis;
        next = (next + 1) % ANSWERS;
        answeredAt = clock.millis();
    }

    /** That of the last answer, which shows a sudden change two answers before the median does. */
    long latestMillis() {
        return clock.millis() - answeredAt > REMEMBERED_MILLIS ? 0 : latest[(next + ANSWERS - 1) % ANSWERS];
    }

    /** The median. */
    long usualMillis() {
        if (clock.millis() - answeredAt > REMEMBERED_MILLIS) Arrays.fill(latest, 0);
        long[] sorted = latest.clone();
        Arrays.sort(sorted);
        return sorted[ANSWERS / 2];
    }
}
