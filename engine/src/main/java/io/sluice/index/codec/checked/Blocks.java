package io.sluice.index.codec.checked;

import java.io.IOException;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.RandomAccessInput;

/** A file as blocks that each have a checksum. All inputs of the file share it, so it has no position. */
abstract sealed class Blocks permits SealedBlocks, NotedBlocks {
    final IndexInput file;
    final RandomAccessInput bytes;
    final int blockBytes;

    /** Without any checksums. */
    final long length;

    Blocks(IndexInput file, int blockBytes, long length) throws IOException {
        this.file = file;
        this.bytes = file.randomAccessSlice(0, file.length());
        this.blockBytes = blockBytes;
        this.length = length;
    }

    /** A mapping has no position, but any other input reads at random by seeking. */
    final void copy(long place, byte[] into, int offset, int count) throws IOException {
        if (ArrivingInput.isMapped(bytes)) {
            bytes.readBytes(place, into, offset, count);
            return;
        }
        synchronized (this) {
            bytes.readBytes(place, into, offset, count);
        }
    }

    /** Copies a block, which has that many bytes, and says whether the copy is right. It may overwrite four bytes more. */
    abstract boolean read(long number, byte[] into, int offset, int count) throws IOException;

    final int lengthOf(long number) {
        return (int) Math.min(blockBytes, length - number * blockBytes);
    }

    final void prefetch(long position, long count) throws IOException {
        long first = placeOf(position);
        bytes.prefetch(first, placeOf(position + count - 1) + 1 - first);
    }

    /** Where a byte is in the file. */
    abstract long placeOf(long position);
}
