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

    private final LongConsumer sleepNanos;
    private volatile LongSupplier searchDelayNanos = () -> 0;

    DownloadBrake(LongConsumer sleepNanos) {
        this.sleepNanos = sleepNanos;
    }

    void watch(LongSupplier delayNanos) {
        searchDelayNanos = delayNanos;
    }

    /** Called by each download with the bytes that it has just taken. They sleep in turn, so the rate is the whole node's. */
    @Override
    public synchronized void accept(int bytes) {
        if (searchDelayNanos.getAsLong() > QUEUEING_NANOS) sleepNanos.accept(bytes * NANOS_PER_BYTE);
    }
}
