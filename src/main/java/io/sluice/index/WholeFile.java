package io.sluice.index;

import io.sluice.shard.IndexFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A local file that has the bytes its {@link IndexFile} describes, and what the audit still owes it. */
final class WholeFile {
    /** Up to this size a file is read from the heap: mapping and unmapping it costs more than all its searches. */
    static final int SMALL_BYTES = 500_000;

    private static final int CHECKSUM_BUFFER_BYTES = 256 << 10;

    final IndexFile file;
    final Path path;
    /** The whole content, if the file is small and the node's budget had room. */
    final byte @Nullable [] heapCopy;
    /** As of the last time that the bytes were known to be right. Null beside a heap copy: its file is not read. */
    volatile @Nullable FileStamp stamp;

    volatile boolean recorded;
    volatile boolean needsChecksum;

    WholeFile(IndexFile file, Path path, byte @Nullable [] heapCopy, @Nullable FileStamp stamp) {
        this.file = file;
        this.path = path;
        this.heapCopy = heapCopy;
        this.stamp = stamp;
    }

    static IndexFile describe(String name, byte[] content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content);
        return new IndexFile(name, content.length, (int) checksum.getValue());
    }

    /** Reads the whole file. */
    static boolean matches(Path path, IndexFile file) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            return channel.size() == file.length()
                    && (int) checksumOf(channel, file.length()).getValue() == file.checksum();
        }
    }

    /** The running checksum of a file's first bytes. */
    static CRC32C checksumOf(FileChannel channel, long length) throws IOException {
        CRC32C checksum = new CRC32C();
        ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(length, CHECKSUM_BUFFER_BYTES));
        for (long position = 0; position < length; position += buffer.limit()) {
            buffer.clear().limit((int) Math.min(buffer.capacity(), length - position));
            if (channel.read(buffer, position) < 0) throw new EOFException("the file shrank while it was checked");
            checksum.update(buffer.flip());
        }
        return checksum;
    }
}
