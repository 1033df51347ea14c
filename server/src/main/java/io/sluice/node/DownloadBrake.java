package io.sluice.node;

import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Slows the downloads of merged segments while searches are queueing. A low priority is not enough, since most of a download's
 * work is done by the kernel, at its own.
 */
final class DownloadBrake implements IntConsumer {
    private static final long QUEUEING_NANOS = 1_000_000;

    /** 50 MB/s, which still brings a node six merges of 6 GB in a quarter of an hour. */
    private static final long NANOS_PER_BYTE = 20;

    /** On two cores even that rate can take what searches need. Past this wait it falls in proportion, to 6 MB/s. */
    private static final double SLOWER_PAST_NANOS = 2_500_000;

    private static final double SLOWEST = 8;

    /** It may lose this much time that way, and a tenth of the time that passes. So a wave still ends in a quarter of an hour. */
    private static final long MOST_SPARE_NANOS = 90_000_000_000L;

    private final LongConsumer sleepNanos;
    private volatile LongSupplier searchDelayNanos = () -> 0;
    private long spareNanos = MOST_SPARE_NANOS;
    private long countedAtNanos = System.nanoTime();

    DownloadBrake(LongConsumer sleepNanos) {
        this.sleepNanos = sleepNanos;
    }

    void watch(LongSupplier delayNanos) {
        searchDelayNanos = delayNanos;
    }

    /** Called by each download with the bytes that it has just taken. They sleep in turn, so the rate is the whole node's. */
    @Override
    public synchronized void accept(int bytes) {
        long delay = searchDelayNanos.getAsLong();
        if (delay <= QUEUEING_NANOS) return;
        long now = System.nanoTime();
        spareNanos = Math.min(MOST_SPARE_NANOS, spareNanos + (now - countedAtNanos) / 10);
        countedAtNanos = now;
        long usual = bytes * NANOS_PER_BYTE;
        double slower = Math.clamp((double) delay / SLOWER_PAST_NANOS, 1, SLOWEST);
        long extra = Math.min(spareNanos, (long) ((slower - 1) * (double) usual));
        spareNanos -= extra;
        sleepNanos.accept(usual + extra);
    }
}
