package io.sluice.node;

import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Paces the downloads of merged segments and new copies on a node that is being searched, and slows them further while searches queue. A low
 * priority is not enough, since most of a download's work is done by the kernel, at its own. A copy that its shard is short of is not
 * paced, and only {@linkplain #acceptNeeded stands still} while searches queue.
 */
final class DownloadBrake implements IntConsumer {
    private static final long QUEUEING_NANOS = 1_000_000;

    /** 50 MB/s, which still brings a node six merges of 6 GB in a quarter of an hour. */
    private static final long NANOS_PER_BYTE = 20;

    /** On two cores even that rate can take what searches need. Past this wait it falls in proportion, to 6 MB/s. */
    private static final double SLOWER_PAST_NANOS = 2_500_000;

    private static final double SLOWEST = 8;

    /**
     * 6 MB/s for each processor, which takes a tenth of it or so. A group's replicas all download at once, so by the time that a queue
     * shows there is no copy to turn to.
     */
    private static final long GENTLE_NANOS_PER_BYTE = 160;

    /**
     * 40 MB/s, for a small node that only passes requests on, as one does that has just returned. At full speed a download fills
     * it, and they then wait for seconds.
     */
    private static final long SMALL_NODE_NANOS_PER_BYTE = 25;

    private static final int SMALL_NODE_PROCESSORS = 3;

    /** It may lose this much time in those ways, and a tenth of the time that passes. So a wave still ends in a quarter of an hour. */
    private static final long MOST_SPARE_NANOS = 90_000_000_000L;

    /** Bytes come a few kilobytes at a time, and a sleep for each would cost more than it spared. */
    private static final long SHORTEST_SLEEP_NANOS = 10_000_000;

    /** A fifth of what a routed search may take. */
    private static final long LONG_QUEUE_NANOS = 5_000_000;

    private static final long LOOK_AGAIN_NANOS = 2_000_000;

    private final LongSupplier nanos;
    private final LongConsumer sleepNanos;
    private final int processors;
    private volatile BooleanSupplier searched = () -> false;
    private volatile BooleanSupplier gathering = () -> false;
    private volatile LongSupplier searchDelayNanos = () -> 0;
    private long spareNanos = MOST_SPARE_NANOS;
    private long countedAtNanos;
    private long owedNanos;

    DownloadBrake(int processors, LongSupplier nanos, LongConsumer sleepNanos) {
        this.nanos = nanos;
        this.countedAtNanos = nanos.getAsLong();
        this.processors = processors;
        this.sleepNanos = sleepNanos;
    }

    void watch(BooleanSupplier isSearched, BooleanSupplier gathers, LongSupplier delayNanos) {
        gathering = gathers;
        searched = isSearched;
        searchDelayNanos = delayNanos;
    }

    /** Called by each download with the bytes that it has just taken. They sleep in turn, so the rate is the whole node's. */
    @Override
    public synchronized void accept(int bytes) {
        long delay = searchDelayNanos.getAsLong();
        boolean queueing = delay > QUEUEING_NANOS;
        long gentle = bytes * gentleNanosPerByte(queueing);
        if (!queueing && gentle == 0) return;
        long now = nanos.getAsLong();
        spareNanos = Math.min(MOST_SPARE_NANOS, spareNanos + (now - countedAtNanos) / 10);
        owedNanos = Math.max(-SHORTEST_SLEEP_NANOS, owedNanos - (now - countedAtNanos));
        countedAtNanos = now;
        long least = queueing ? bytes * NANOS_PER_BYTE : 0;
        double slower = Math.clamp((double) delay / SLOWER_PAST_NANOS, 1, SLOWEST);
        long wanted = Math.max((long) (slower * (double) least), gentle);
        long extra = Math.min(spareNanos, wanted - least);
        spareNanos -= extra;
        owedNanos += least + extra;
        if (owedNanos >= SHORTEST_SLEEP_NANOS) sleepNanos.accept(owedNanos);
    }

    /** The same for a copy that is needed soon. It keeps 50 MB/s however long the queue is, since that copy may be its cure. */
    synchronized void acceptNeeded(int bytes) {
        // Without searches of its own, nothing shows that a small node is full.
        if (!searched.getAsBoolean()) {
            accept(bytes);
            return;
        }
        long untilNanos = nanos.getAsLong() + bytes * NANOS_PER_BYTE;
        for (long left;
                searchDelayNanos.getAsLong() > LONG_QUEUE_NANOS && (left = untilNanos - nanos.getAsLong()) > 0; )
            sleepNanos.accept(Math.min(left, LOOK_AGAIN_NANOS));
    }

    private long gentleNanosPerByte(boolean queueing) {
        if (queueing || searched.getAsBoolean()) return GENTLE_NANOS_PER_BYTE / processors;
        return processors <= SMALL_NODE_PROCESSORS && gathering.getAsBoolean() ? SMALL_NODE_NANOS_PER_BYTE : 0;
    }
}
