package io.sluice.index.codec.checked;

import java.io.IOException;
import java.util.Optional;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.MemorySegmentAccessInput;
import org.apache.lucene.store.RandomAccessInput;

/** Reads a file that still has holes, and never a hole. A slice that has none is the plain input's, and costs nothing more. */
public final class ArrivingInput extends IndexInput implements RandomAccessInput {
    /** Knows which bytes of the file are here. Any thread may call it. */
    public interface Gate {
        boolean has(long from, long to);

        /** Returns once they are here. */
        void require(long from, long to) throws IOException;
    }

    private final IndexInput in;
    private final RandomAccessInput atRandom;
    private final Gate gate;
    private final long start;

    /** It takes over the input, which has the file's full length. */
    public ArrivingInput(IndexInput file, Gate gate) throws IOException {
        this(file, file.randomAccessSlice(0, file.length()), gate, 0);
    }

    private ArrivingInput(IndexInput in, RandomAccessInput atRandom, Gate gate, long start) {
        super(in.toString());
        this.in = in;
        this.atRandom = atRandom;
        this.gate = gate;
        this.start = start;
    }

    /** Whether several threads may read that input at random together. */
    static boolean isMapped(RandomAccessInput input) {
        return (input instanceof ArrivingInput arriving ? arriving.atRandom : input)
                instanceof MemorySegmentAccessInput;
    }

    private void require(long at, int count) throws IOException {
        gate.require(start + at, start + at + count);
    }

    @Override
    public byte readByte() throws IOException {
        require(in.getFilePointer(), Byte.BYTES);
        return in.readByte();
    }

    @Override
    public int readInt() throws IOException {
        require(in.getFilePointer(), Integer.BYTES);
        return in.readInt();
    }

    @Override
    public void readBytes(byte[] into, int offset, int count) throws IOException {
        require(in.getFilePointer(), count);
        in.readBytes(into, offset, count);
    }

    @Override
    public byte readByte(long at) throws IOException {
        require(at, Byte.BYTES);
        return atRandom.readByte(at);
    }

    @Override
    public short readShort(long at) throws IOException {
        require(at, Short.BYTES);
        return atRandom.readShort(at);
    }

    @Override
    public int readInt(long at) throws IOException {
        require(at, Integer.BYTES);
        return atRandom.readInt(at);
    }

    @Override
    public long readLong(long at) throws IOException {
        require(at, Long.BYTES);
        return atRandom.readLong(at);
    }

    @Override
    public void readBytes(long at, byte[] into, int offset, int count) throws IOException {
        require(at, count);
        atRandom.readBytes(at, into, offset, count);
    }

    @Override
    public IndexInput slice(String description, long offset, long length) throws IOException {
        return gated(in.slice(description, offset, length), offset);
    }

    @Override
    public IndexInput slice(String description, long offset, long length, IOContext context) throws IOException {
        return gated(in.slice(description, offset, length, context), offset);
    }

    private IndexInput gated(IndexInput slice, long offset) throws IOException {
        if (gate.has(start + offset, start + offset + slice.length())) return slice;
        return new ArrivingInput(slice, slice.randomAccessSlice(0, slice.length()), gate, start + offset);
    }

    @Override
    public IndexInput clone() {
        return gate.has(start, start + length()) ? in.clone() : new ArrivingInput(in.clone(), atRandom, gate, start);
    }

    @Override
    public long getFilePointer() {
        return in.getFilePointer();
    }

    @Override
    public void seek(long at) throws IOException {
        in.seek(at);
    }

    @Override
    public long length() {
        return in.length();
    }

    @Override
    public void prefetch(long offset, long length) throws IOException {
        in.prefetch(offset, length);
    }

    @Override
    public void updateIOContext(IOContext context) throws IOException {
        in.updateIOContext(context);
    }

    @Override
    public Optional<Boolean> isLoaded() {
        return Optional.empty();
    }

    @Override
    public void close() throws IOException {
        in.close();
    }
}
