package io.sluice.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Reference;
import java.nio.ByteOrder;
import java.util.Objects;

/**
 * Some bytes of {@link OffHeapMemory}, which behave as an array's do: they begin as zeros, every access is checked, and they last for
 * as long as this object can be reached. Offsets are in bytes, and numbers are little-endian. It begins at a cache line.
 */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing is read after a throw, and a finally would stop inlining.
public final class Block {
    /**
     * All addresses, for vectors and for tables of pages. A segment for each block would cost each use two more cache misses. Whoever
     * reads by {@link #address} must afterwards call {@link Reference#reachabilityFence} on the block, or on what holds it for good.
     */
    @SuppressWarnings("restricted")
    public static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    public static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;
    public static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ORDER);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ORDER);
    private static final ValueLayout.OfChar CHAR = ValueLayout.JAVA_CHAR_UNALIGNED.withOrder(ORDER);

    /** What each takes of the heap, with the reference that frees it. */
    public static final int HEAP_BYTES = 104;

    private final long address;
    private final long bytes;

    Block(long address, long bytes) {
        this.address = address;
        this.bytes = bytes;
    }

    public long bytes() {
        return bytes;
    }

    /** Where so many of its bytes are in {@link #MEMORY}. */
    public long address(long offset, long length) {
        return address + Objects.checkIndex(offset, bytes - length + 1);
    }

    public byte getByte(long offset) {
        byte value = MEMORY.get(ValueLayout.JAVA_BYTE, address(offset, Byte.BYTES));
        Reference.reachabilityFence(this);
        return value;
    }

    public char getChar(long offset) {
        char value = MEMORY.get(CHAR, address(offset, Character.BYTES));
        Reference.reachabilityFence(this);
        return value;
    }

    public int getInt(long offset) {
        int value = MEMORY.get(INT, address(offset, Integer.BYTES));
        Reference.reachabilityFence(this);
        return value;
    }

    public long getLong(long offset) {
        long value = MEMORY.get(LONG, address(offset, Long.BYTES));
        Reference.reachabilityFence(this);
        return value;
    }

    public void setLong(long offset, long value) {
        MEMORY.set(LONG, address(offset, Long.BYTES), value);
        Reference.reachabilityFence(this);
    }

    /**
     * Reads a byte of each cache line of a part, as far as it has that part. Java has no prefetch, but reads overlap if nothing waits for
     * them. The caller must use the sum, or the compiler drops them.
     */
    public long touch(long offset, long length) {
        long sum = 0;
        for (long at = Objects.checkIndex(offset, bytes), end = Math.min(bytes, offset + length);
                at < end;
                at += OffHeapMemory.LINE_BYTES) sum += MEMORY.get(ValueLayout.JAVA_BYTE, address + at);
        Reference.reachabilityFence(this);
        return sum;
    }

    public void read(long offset, byte[] values, int first, int count) {
        MemorySegment.copy(MEMORY, ValueLayout.JAVA_BYTE, address(offset, count), values, first, count);
        Reference.reachabilityFence(this);
    }

    /** Fills the start of the array. */
    public void read(long offset, long[] values, int count) {
        MemorySegment.copy(MEMORY, LONG, address(offset, (long) Long.BYTES * count), values, 0, count);
        Reference.reachabilityFence(this);
    }

    // These write the first so many of an array. Until it is compiled, a loop that writes each by itself is far slower.

    public void write(long offset, byte[] values, int count) {
        write(offset, values, ValueLayout.JAVA_BYTE, count);
    }

    public void write(long offset, char[] values, int count) {
        write(offset, values, CHAR, count);
    }

    public void write(long offset, int[] values, int count) {
        write(offset, values, INT, count);
    }

    public void write(long offset, long[] values, int count) {
        write(offset, values, LONG, count);
    }

    private void write(long offset, Object values, ValueLayout layout, int count) {
        MemorySegment.copy(values, 0, MEMORY, layout, address(offset, layout.byteSize() * count), count);
        Reference.reachabilityFence(this);
    }
}
