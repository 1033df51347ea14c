package io.sluice.memory;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * A node's memory for the large arrays of its caches. It is outside the heap, so no pause copies them, and on huge pages where the
 * system has those. Nobody frees a {@link Block}: it goes once the collector finds it unreachable, so never under a search, and none
 * is forgotten. The collector does not know how much waits for it here, and so is told when to look.
 *
 * <p>{@link OffHeapCache}s fill three quarters. An eighth is for what they have dropped, and an eighth for gaps and for what is
 * being built. Thread-safe. journal/off-heap.md has the measurements.
 */
public final class OffHeapMemory {

    static final int LINE_BYTES = 64;
    private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long LOOK_AGAIN_NANOS = Duration.ofMillis(10).toNanos();

    /** Smaller values may be built by a search, which does not wait. */
    private static final long LEAST_BYTES_TO_WAIT_FOR = 1 << 20;

    /** There is no room for a block just now. Whoever builds for a cache catches it, and manages without. */
    public static final class Full extends RuntimeException {
        private static final long serialVersionUID = 1;

        private Full() {
            super("no room outside the heap", null, false, false);
        }
    }

    /** It must not lead to a block, or that would never be unreachable. */
    private record Release(Extents extents, long start, long bytes) implements Runnable {
        @Override
        public void run() {
            extents.release(start, bytes);
        }
    }

    private final Extents extents;
    private final CacheRoom cacheRoom;
    private final LongAdder refusals = new LongAdder();
    private final AtomicLong cachedBytes = new AtomicLong();
    private final AtomicLong awaitedBytes = new AtomicLong();

    /** The least that blocks in no cache have taken since the collector was last asked. Old searches may hold so much. */
    private volatile long lastingBytes;

    OffHeapMemory(long limitBytes, Executor divider) {
        this.extents = new Extents(limitBytes);
        this.cacheRoom = new CacheRoom(limitBytes, () -> Math.max(0, bytesForCaches() - awaitedBytes.get()), divider);
    }

    /** What all caches together may hold. */
    public long bytesForCaches() {
        return extents.limitBytes() / 4 * 3;
    }

    /** Throws {@link Full} if there is no room. */
    public Block allocate(long bytes) {
        long rounded = Math.ceilDiv(Math.max(1, bytes), LINE_BYTES) * LINE_BYTES;
        long start = extents.take(rounded);
        if (start == Extents.NONE) {
            refusals.increment();
            Collector.runSoon();
            throw new Full();
        }
        Block.MEMORY.asSlice(start, rounded).fill((byte) 0);
        Block block = new Block(start, rounded);
        Extents.CLEANER.register(block, new Release(extents, start, rounded));
        collectIfDue();
        return block;
    }

    /**
     * For a thread that may wait, before it builds something large. If need be the caches shrink, and stay so until it is closed.
     * Blocks can still be refused.
     */
    public HeapCache.Room roomToBuild(long bytes) {
        long wanted = Math.min(bytes, bytesForCaches());
        if (wanted < LEAST_BYTES_TO_WAIT_FOR || wanted <= freeBytes()) return () -> {};
        awaitedBytes.addAndGet(wanted);
        cacheRoom.catchUp();
        for (long start = System.nanoTime();
                wanted > freeBytes() && System.nanoTime() - start < LONGEST_WAIT_NANOS;
                LockSupport.parkNanos(LOOK_AGAIN_NANOS)) Collector.runSoon();
        return () -> {
            awaitedBytes.addAndGet(-wanted);
            cacheRoom.catchUp();
        };
    }

    private long freeBytes() {
        return extents.limitBytes() - extents.takenBytes();
    }

    void onCached(long moreBytes) {
        if (moreBytes == 0) return;
        cachedBytes.addAndGet(moreBytes);
        collectIfDue();
    }

    private void collectIfDue() {
        long uncached = Math.max(0, extents.takenBytes() - cachedBytes.get());
        boolean due = uncached - lastingBytes >= extents.limitBytes() / 8;
        if (due || uncached < lastingBytes) lastingBytes = uncached;
        if (due) Collector.runSoon();
    }

    CacheRoom cacheRoom() {
        return cacheRoom;
    }

    /** All that it takes of the machine beside what the caches hold. */
    MemoryLedger.Balance slack() {
        return new MemoryLedger.Balance(
                "off_heap.slack",
                Math.max(0, extents.pageBytes() - cachedBytes.get()),
                extents.limitBytes(),
                refusals.sum());
    }
}
