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

/**
 * Gives a file the checks that its format lacks. Every byte comes from a copy of its block that has passed its checksum, so it does
 * not matter when the file changes. Each clone and slice keeps one such copy from its first read on. Unlike a mapping, it therefore
 * serves one thread at a time even when it is read at random, which is all that Lucene asks.
 */
public final class CheckedInput extends IndexInput implements RandomAccessInput {
    /** The end of the block before stays in the window, so that a number which lies across two blocks is read like any other. */
    private static final int CARRIED_BYTES = Long.BYTES;

    private static final byte[] NO_WINDOW = {};
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final Blocks blocks;
    private final long start;
    private final long length;
    private final boolean ownsFile;
    private long position;

    private byte[] window = NO_WINDOW;

    /** The window has the positions from this one up to {@link #to}. All are within this slice. */
    private long from;

    private long to;

    /** The position that the window's first element stands for. */
    private long origin;

    CheckedInput(Blocks blocks) {
        this(blocks, 0, blocks.length, true);
    }

    private CheckedInput(Blocks blocks, long start, long length, boolean ownsFile) {
        super("checked");
        this.blocks = blocks;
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
        for (int done = 0; done < count; ) {
            int index = indexOf(position, Integer.BYTES);
            int run = (int) Math.min(count - done, (to - position) / Integer.BYTES);
            MemorySegment.copy(MemorySegment.ofArray(window), INT, index, into, offset + done, run);
            position += (long) run * Integer.BYTES;
            done += run;
        }
    }

    @Override
    public byte readByte(long at) throws IOException {
        int index = indexOf(at, Byte.BYTES);
        return window[index];
    }

    @Override
    public short readShort(long at) throws IOException {
        int index = indexOf(at, Short.BYTES);
        return (short) BitUtil.VH_LE_SHORT.get(window, index);
    }

    @Override
    public int readInt(long at) throws IOException {
        int index = indexOf(at, Integer.BYTES);
        return (int) BitUtil.VH_LE_INT.get(window, index);
    }

    @Override
    public long readLong(long at) throws IOException {
        int index = indexOf(at, Long.BYTES);
        return (long) BitUtil.VH_LE_LONG.get(window, index);
    }

    @Override
    public void readBytes(long at, byte[] into, int offset, int count) throws IOException {
        for (int done = 0; done < count; ) {
            int index = indexOf(at + done, 1);
            int run = (int) Math.min(count - done, to - at - done);
            System.arraycopy(window, index, into, offset + done, run);
            done += run;
        }
    }

    /** Where in the window those bytes are, once it has them. They are at most eight. */
    private int indexOf(long at, int count) throws IOException {
        if (at < from || at > to - count) moveTo(at, count);
        return (int) (at - origin);
    }

    private void moveTo(long at, int count) throws IOException {
        if (at < 0 || at > length - count) throw new EOFException("a read outside " + this);
        if (at < from || at >= to) load(at, 0);
        if (at > to - count) load(to, (int) (to - at));
    }

    /** Turns to the block with that position, and keeps that many bytes from before it. */
    private void load(long at, int carried) throws IOException {
        if (window.length == 0)
            window = new byte[CARRIED_BYTES + (int) Math.min(blocks.blockBytes, blocks.length) + Integer.BYTES];
        if (carried > 0)
            System.arraycopy(window, (int) (at - origin) - carried, window, CARRIED_BYTES - carried, carried);
        // A read that fails must leave nothing to be read.
        to = from;
        long number = (start + at) / blocks.blockBytes;
        long first = number * blocks.blockBytes;
        int count = (int) Math.min(blocks.blockBytes, blocks.length - first);
        if (!blocks.read(number, window, CARRIED_BYTES, count))
            throw new CorruptIndexException("block " + number + " is damaged", this);
        origin = first - start - CARRIED_BYTES;
        from = Math.max(0, first - start - carried);
        to = Math.min(length, first - start + count);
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
        if (count <= 0) return;
        long first = blocks.placeOf(start + offset);
        blocks.bytes.prefetch(first, blocks.placeOf(start + offset + count - 1) + 1 - first);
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
        return new CheckedInput(blocks, start + offset, count, false);
    }

    @Override
    public void close() throws IOException {
        if (ownsFile) blocks.file.close();
    }

    @Override
    public String toString() {
        return blocks.file.toString();
    }
}
