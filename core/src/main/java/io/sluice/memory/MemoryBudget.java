package io.sluice.memory;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * The heap that all of a node's requests hold, from a request's first byte until its client has read the answer, calls
 * between nodes included. Nobody waits for it, except for work that was refused to let go. Thread-safe.
 *
 * <p>Large requests leave some of it to small ones. Those that are still arriving leave more to those under way, or new bodies
 * could take all the room that older ones need to finish.
 */
public final class MemoryBudget {
    /** A claim up to this size is small. */
    static final long SMALL_BYTES = 256 << 10;

    /** For work that no client can multiply, and for tests. */
    public static final MemoryBudget UNLIMITED = new MemoryBudget(Long.MAX_VALUE / 2);

    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final LongAdder refusals = new LongAdder();

    /** A claim that {@link MemoryClaim#addOrGiveWay} refuses has it until it has let go. */
    final Semaphore turnToGiveWay = new Semaphore(1);

    public MemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** An empty claim, for work that is under way. */
    public MemoryClaim open() {
        return new MemoryClaim(this, false);
    }

    /** An empty claim for a client's request, which yields to all others until {@link MemoryClaim#arrived}. */
    public MemoryClaim openForArrival() {
        return new MemoryClaim(this, true);
    }

    public long limitBytes() {
        return limitBytes;
    }

    public long usedBytes() {
        return usedBytes.get();
    }

    /** How often a claim could not grow. */
    public long refusals() {
        return refusals.sum();
    }

    /** How full a claim of that size may make the budget. */
    long ceiling(long claimBytes, boolean arriving) {
        boolean small = claimBytes <= SMALL_BYTES;
        int sixteenths = arriving ? (small ? 15 : 9) : (small ? 16 : 14);
        return limitBytes / 16 * sixteenths;
    }

    /** @param forfeit what is given back if there is no room, in the same step */
    boolean tryTake(long bytes, long ceiling, long forfeit) {
        while (true) {
            long used = usedBytes.get();
            boolean fits = bytes <= ceiling - used;
            if (!usedBytes.compareAndSet(used, fits ? used + bytes : used - forfeit)) continue;
            if (!fits) refusals.increment();
            return fits;
        }
    }

    void change(long bytes) {
        usedBytes.addAndGet(bytes);
    }
}
