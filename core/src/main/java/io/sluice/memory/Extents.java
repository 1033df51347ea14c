package io.sluice.memory;

import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Deals out one range of addresses, by best fit. A huge page takes memory for just as long as some part of it is dealt out, and the
 * limit is on those pages, so gaps count. The range is longer than the limit, so that gaps leave room for a large extent. Thread-safe.
 */
final class Extents {
    static final long NONE = 0;
    static final int PAGE_BYTES = 2 << 20;
    static final Cleaner CLEANER = Cleaner.create();

    private record Gap(long start, long bytes) implements Comparable<Gap> {
        long end() {
            return start + bytes;
        }

        long firstWholePage() {
            return Math.ceilDiv(start, PAGE_BYTES) * PAGE_BYTES;
        }

        long wholePageBytes() {
            return Math.max(0, end() / PAGE_BYTES * PAGE_BYTES - firstWholePage());
        }

        @Override
        public int compareTo(Gap other) {
            return bytes != other.bytes ? Long.compare(bytes, other.bytes) : Long.compare(start, other.start);
        }
    }

    private final long limitBytes;
    private final TreeSet<Gap> bySize = new TreeSet<>();
    private final TreeMap<Long, Gap> byStart = new TreeMap<>();
    private boolean reserved;

    // Written under the lock.
    private volatile long takenBytes;
    private volatile long pageBytes;

    Extents(long limitBytes) {
        this.limitBytes = Math.ceilDiv(limitBytes, PAGE_BYTES) * PAGE_BYTES;
    }

    long limitBytes() {
        return limitBytes;
    }

    long takenBytes() {
        return takenBytes;
    }

    /** What the system has had to give. */
    long pageBytes() {
        return pageBytes;
    }

    /** Returns the address, or {@link #NONE}. */
    @SuppressWarnings("NonAtomicVolatileUpdate")
    synchronized long take(long bytes) {
        if (!reserved) reserve();
        Gap gap = bySize.ceiling(new Gap(0, bytes));
        if (gap == null) return NONE;
        Gap rest = new Gap(gap.start + bytes, gap.bytes - bytes);
        long fresh = gap.wholePageBytes() - rest.wholePageBytes();
        if (fresh > limitBytes - pageBytes) return NONE;
        remove(gap);
        if (rest.bytes > 0) add(rest);
        pageBytes += fresh;
        takenBytes += bytes;
        return gap.start;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate")
    synchronized void release(long start, long bytes) {
        Map.Entry<Long, Gap> lower = byStart.lowerEntry(start);
        Gap before = lower != null && lower.getValue().end() == start ? remove(lower.getValue()) : new Gap(start, 0);
        Gap higher = byStart.get(start + bytes);
        Gap after = higher != null ? remove(higher) : new Gap(start + bytes, 0);
        Gap whole = new Gap(before.start, after.end() - before.start);
        add(whole);
        long emptied = whole.wholePageBytes() - before.wholePageBytes() - after.wholePageBytes();
        if (emptied > 0)
            NativePages.giveBack(Block.MEMORY.asSlice(whole.firstWholePage() + before.wholePageBytes(), emptied));
        pageBytes -= emptied;
        takenBytes -= bytes;
    }

    /** A system that promises no more than it has may refuse the whole range, and a shorter one is then better than none. */
    private void reserve() {
        reserved = true;
        for (long bytes = 2 * limitBytes; bytes >= PAGE_BYTES; bytes /= 2) {
            MemorySegment range = NativePages.allocate(bytes, PAGE_BYTES);
            if (range == null) continue;
            NativePages.preferHuge(range);
            CLEANER.register(this, () -> NativePages.free(range));
            add(new Gap(range.address(), range.byteSize()));
            return;
        }
    }

    private void add(Gap gap) {
        bySize.add(gap);
        byStart.put(gap.start, gap);
    }

    private Gap remove(Gap gap) {
        bySize.remove(gap);
        byStart.remove(gap.start);
        return gap;
    }
}
