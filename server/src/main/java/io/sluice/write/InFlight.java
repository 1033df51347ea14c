package io.sluice.write;

/** A bound on the bytes of requests under way. Large requests leave a quarter of it for small ones. Thread-safe. */
public final class InFlight {
    public static final long SMALL_REQUEST_BYTES = 256 << 10;

    private final long limitBytes;
    private long usedBytes;

    public InFlight(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** A request larger than the limit is let in while little else is, or it could never succeed. */
    public synchronized boolean tryAcquire(long bytes) {
        long charge = charge(bytes);
        if (usedBytes + charge > (bytes <= SMALL_REQUEST_BYTES ? limitBytes : limitBytes / 4 * 3)) return false;
        usedBytes += charge;
        return true;
    }

    public synchronized void release(long bytes) {
        usedBytes -= charge(bytes);
    }

    public synchronized String refusal(String what) {
        return what + " has " + usedBytes + " bytes of document requests in flight (limit " + limitBytes
                + "). Nothing was applied; send the request again later";
    }

    private long charge(long bytes) {
        return Math.min(bytes, limitBytes / 2);
    }
}
