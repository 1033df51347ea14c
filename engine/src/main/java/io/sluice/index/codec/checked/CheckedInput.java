package io.sluice.index.codec.checked;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.Optional;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Gives a file the checks that its format lacks. Every byte comes from a copy of its block that has passed its checksum, so it does
 * not matter when the file changes. That copy is in {@link ResidentMemory}, or else in a window of one block that each clone and
 * slice keeps. Unlike a mapping, it therefore serves one thread at a time even when it is read at random, which is all that Lucene asks.
 */
public final class CheckedInput extends IndexInput implements RandomAccessInput {
    /** The end of the block before stays in the window, so that a number which lies across two blocks is read like any other. */
    private static final int CARRIED_BYTES = Long.BYTES;

    private static final byte[] NO_WINDOW = {};
    private static final ValueLayout.OfShort SHORT =
            ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfFloat FLOAT =
            ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final Blocks blocks;
    private final @Nullable ResidentPart resident;
    private final long start;
    private final long length;
    private final boolean ownsFile;
    private long position;

    private byte[] window = NO_WINDOW;

    /** The part's resident memory, while one of its cells stands in for the window. */
    private @Nullable MemorySegment cell;
    /** The window or the cell has the positions from this one up to {@link #to}. All are within this slice. */
    private long from;

    private long to;

    /** The position that the window's first element stands for. */
    private long origin;

    CheckedInput(Blocks blocks) {
        this(blocks, null, 0, blocks.length, true);
    }

    CheckedInput residentIn(ResidentMemory memory) {
        return new CheckedInput(blocks, new ResidentPart(memory, blocks), start, length, ownsFile);
    }

    private CheckedInput(Blocks blocks, @Nullable ResidentPart resident, long start, long length, boolean ownsFile) {
        super("checked");
        this.blocks = blocks;
        this.resident = resident;
        this.start = start;
        this.length = length;
        this.ownsFile = ownsFile;
    }

    @Override
    public byte readByte() throws IOException {
        byte value = readByte(position);
        position++;
        return value;
    }

    @Override
    public short readShort() throws IOException {
        short value = readShort(position);
        position += Short.BYTES;
        return value;
    }

    @Override
    public int readInt() throws IOException {
        int value = readInt(position);
        position += Integer.BYTES;
        return value;
    }

    @Override
    public long readLong() throws IOException {
        long value = readLong(position);
        position += Long.BYTES;
        return value;
    }

    /** Its own copy, in which the compiler sees only this class's {@code readByte}. */
    @Override
    public int readVInt() throws IOException {
        return super.readVInt();
    }

    @Override
    public long readVLong() throws IOException {
        return super.readVLong();
    }

    @Override
    public void readBytes(byte[] into, int offset, int count) throws IOException {
        readBytes(position, into, offset, count);
        position += count;
    }

    /** Postings are decoded from these. */
    @Override
    public void readInts(int[] into, int offset, int count) throws IOException {
        copy(position, INT, into, offset, count);
        position += (long) count * Integer.BYTES;
    }

    @Override
    public void readLongs(long[] into, int offset, int count) throws IOException {
        copy(position, LONG, into, offset, count);
        position += (long) count * Long.BYTES;
    }

    @Override
    public void readFloats(float[] into, int offset, int count) throws IOException {
        copy(position, FLOAT, into, offset, count);
        position += (long) count * Float.BYTES;
    }

    @Override
    public byte readByte(long at) throws IOException {
        MemorySegment plain = reach(at, Byte.BYTES);
        if (plain == null) return window[(int) (at - origin)];
        try {
            return plain.get(ValueLayout.JAVA_BYTE, start + at);
        } catch (IllegalStateException _) {
            return afterADrop().readByte(at);
        }
    }

    @Override
    public short readShort(long at) throws IOException {
        MemorySegment plain = reach(at, Short.BYTES);
        if (plain == null) return (short) BitUtil.VH_LE_SHORT.get(window, (int) (at - origin));
        try {
            return plain.get(SHORT, start + at);
        } catch (IllegalStateException _) {
            return afterADrop().readShort(at);
        }
    }

    @Override
    public int readInt(long at) throws IOException {
        MemorySegment plain = reach(at, Integer.BYTES);
        if (plain == null) return (int) BitUtil.VH_LE_INT.get(window, (int) (at - origin));
        try {
            return plain.get(INT, start + at);
        } catch (IllegalStateException _) {
            return afterADrop().readInt(at);
        }
    }

    @Override
    public long readLong(long at) throws IOException {
        MemorySegment plain = reach(at, Long.BYTES);
        if (plain == null) return (long) BitUtil.VH_LE_LONG.get(window, (int) (at - origin));
        try {
            return plain.get(LONG, start + at);
        } catch (IllegalStateException _) {
            return afterADrop().readLong(at);
        }
    }

    /** Points are read a few bytes at a time, for which the checks of any copy take longer than one number does. */
    @Override
    public void readBytes(long at, byte[] into, int offset, int count) throws IOException {
        MemorySegment plain = cell;
        if (count == 0 || at < from || at > to - count) {
            copy(at, ValueLayout.JAVA_BYTE, into, offset, count);
        } else if (plain == null) {
            System.arraycopy(window, (int) (at - origin), into, offset, count);
        } else if (count <= Long.BYTES && at <= to - Long.BYTES) {
            long bytes = readLong(at);
            for (int i = 0; i < count; i++, bytes >>>= Byte.SIZE) into[offset + i] = (byte) bytes;
        } else {
            try {
                MemorySegment.copy(plain, ValueLayout.JAVA_BYTE, start + at, into, offset, count);
            } catch (IllegalStateException _) {
                afterADrop().readBytes(at, into, offset, count);
            }
        }
    }

    private void copy(long first, ValueLayout element, Object array, int offset, int count) throws IOException {
        int size = (int) element.byteSize();
        for (int done = 0; done < count; ) {
            long at = first + (long) done * size;
            MemorySegment plain = reach(at, size);
            int run = (long) (count - done) * size <= to - at ? count - done : (int) (to - at) / size;
            try {
                if (plain != null) MemorySegment.copy(plain, element, start + at, array, offset + done, run);
                else MemorySegment.copy(MemorySegment.ofArray(window), element, at - origin, array, offset + done, run);
                done += run;
            } catch (IllegalStateException _) {
                afterADrop();
            }
        }
    }

    /** Makes at most eight bytes readable. Returns the memory that has them, or null if the window does. */
    private @Nullable MemorySegment reach(long at, int count) throws IOException {
        if (at < from || at > to - count) moveTo(at, count);
        return cell;
    }

    private CheckedInput afterADrop() {
        to = from;
        return this;
    }

    private void moveTo(long at, int count) throws IOException {
        if (at < 0 || at > length - count) throw new EOFException("a read outside " + this);
        if (enterCell(at, count)) return;
        if (cell != null || at < from || at >= to) load(at, 0);
        if (at > to - count) load(to, (int) (to - at));
    }

    /** The few numbers that lie across two cells are read from the file. */
    private boolean enterCell(long at, int count) {
        long first = (start + at) / ResidentPart.CELL_BYTES * ResidentPart.CELL_BYTES - start;
        if (resident == null || at + count > first + ResidentPart.CELL_BYTES) return false;
        MemorySegment view = resident.viewAt(start + at);
        if (view == null) return false;
        cell = view;
        from = Math.max(0, first);
        to = Math.min(length, first + ResidentPart.CELL_BYTES);
        return true;
    }

    /** Turns to the block with that position, and keeps that many bytes from before it. */
    private void load(long at, int carried) throws IOException {
        if (window.length == 0)
            window = new byte[CARRIED_BYTES + (int) Math.min(blocks.blockBytes, blocks.length) + Integer.BYTES];
        if (carried > 0)
            System.arraycopy(window, (int) (at - origin) - carried, window, CARRIED_BYTES - carried, carried);
        // A read that fails must leave nothing to be read.
        to = from;
        cell = null;
        long number = (start + at) / blocks.blockBytes;
        long first = number * blocks.blockBytes;
        int count = blocks.lengthOf(number);
        if (!blocks.read(number, window, CARRIED_BYTES, count))
            throw new CorruptIndexException("block " + number + " is damaged", this);
        origin = first - start - CARRIED_BYTES;
        from = Math.max(0, first - start - carried);
        to = Math.min(length, first - start + count);
        if (resident != null) resident.onCheckedRead(start + at);
    }

    @Override
    public long getFilePointer() {
        return position;
    }

    @Override
    public void seek(long at) throws EOFException {
        if (at < 0) throw new IllegalArgumentException("a seek to " + at + " in " + this);
        if (at > length) throw new EOFException("a seek past the end of " + this);
        position = at;
    }

    @Override
    public long length() {
        return length;
    }

    @Override
    public void prefetch(long offset, long count) throws IOException {
        if (count > 0 && (resident == null || resident.viewAt(start + offset) == null))
            blocks.prefetch(start + offset, count);
    }

    @Override
    public void updateIOContext(IOContext context) throws IOException {
        blocks.file.updateIOContext(context);
    }

    @Override
    public Optional<Boolean> isLoaded() {
        return Optional.empty();
    }

    @Override
    public CheckedInput clone() {
        CheckedInput clone = randomAccessSlice(0, length);
        clone.position = position;
        return clone;
    }

    @Override
    public CheckedInput slice(String description, long offset, long count) {
        return randomAccessSlice(offset, count);
    }

    @Override
    public CheckedInput randomAccessSlice(long offset, long count) {
        Objects.checkFromIndexSize(offset, count, length);
        return new CheckedInput(blocks, resident, start + offset, count, false);
    }

    @Override
    public void close() throws IOException {
        if (!ownsFile) return;
        if (resident != null) resident.close();
        blocks.file.close();
    }

    @Override
    public String toString() {
        return blocks.file.toString();
    }
}
