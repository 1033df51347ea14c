package io.sluice.rest;

import io.sluice.error.SluiceException;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that request bodies take between their first byte and their answer. Any thread may call it. */
public final class BodyBudget {
    static final long DEFAULT_LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 10;

    private static final long MAX_BODY_BYTES = 100L << 20;

    /** The largest body that a node with this heap takes. */
    public static final long LARGEST_BODY_BYTES = Math.min(MAX_BODY_BYTES, DEFAULT_LIMIT_BYTES);

    /** Bodies up to this size are parsed on the event loop, and may dip into a reserve that large ones cannot. */
    static final int SMALL_BYTES = 16 << 10;

    /** A body that is parsed into a tree grows many times over. Documents stay bytes. */
    private static final int TREE_WEIGHT = 8;

    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    BodyBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    long usedBytes() {
        return usedBytes.get();
    }

    Claim claim(boolean documents) {
        return new Claim(documents ? 1 : TREE_WEIGHT);
    }

    /** One body's share. One thread at a time may use it. */
    final class Claim {
        private final int weight;
        private long bytes;

        private Claim(int weight) {
            this.weight = weight;
        }

        private void checkSize(long size) {
            long max = Math.min(MAX_BODY_BYTES, limitBytes) / weight;
            if (size > max) {
                throw new SluiceException(
                        413,
                        "content_too_long_exception",
                        "the request body is over this endpoint's limit of " + max
                                + " bytes, counted after decompression");
            }
        }

        /**
         * Throws what {@link #growTo} would now, but takes nothing: a slow client must not hold room for bytes that it has
         * not sent.
         */
        void checkRoom(long size) {
            growTo(size);
            release();
        }

        /** Raises the share to a body of this size, or throws a 413 or a 429. */
        void growTo(long size) {
            if (size <= bytes) return;
            checkSize(size);
            long more = (size - bytes) * weight;
            long limit = size <= SMALL_BYTES ? limitBytes + limitBytes / 4 : limitBytes;
            if (usedBytes.addAndGet(more) > limit) {
                usedBytes.addAndGet(-more);
                throw SluiceException.rejected("this node holds its limit of " + limitBytes
                        + " bytes of request bodies. Send this one again shortly.");
            }
            bytes = size;
        }

        void release() {
            usedBytes.addAndGet(-bytes * weight);
            bytes = 0;
        }
    }
}
