package io.sluice.teststore.protocol;

import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** Holds one transfer to a rate, which may change while it runs. */
public final class TransferPacer {
    private static final int MAX_CHUNK_BYTES = 256 * 1024;
    private static final int CHUNKS_PER_SECOND = 20;
    /** Lets a transfer make up for sleeping too long, but not for a long stall. */
    private static final long MAX_CREDIT_NANOS = 20_000_000;

    private final LongSupplier bytesPerSecond;
    private long dueNanos = System.nanoTime();

    public TransferPacer(LongSupplier bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    public static TransferPacer unlimited() {
        return new TransferPacer(() -> Long.MAX_VALUE);
    }

    /** Small enough that a slow transfer still shows steady progress. */
    int chunkBytes() {
        return Math.clamp(bytesPerSecond.getAsLong() / CHUNKS_PER_SECOND, 1, MAX_CHUNK_BYTES);
    }

    void pass(int bytes) {
        long now = System.nanoTime();
        dueNanos = Math.max(dueNanos, now - MAX_CREDIT_NANOS) + bytes * 1_000_000_000L / bytesPerSecond.getAsLong();
        if (dueNanos > now) LockSupport.parkNanos(dueNanos - now);
    }
}
