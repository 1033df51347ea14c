package io.sluice.index.folder;

import io.sluice.index.codec.BodyChecksum;
import io.sluice.shard.IndexFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.apache.lucene.misc.store.DirectIODirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.jspecify.annotations.Nullable;

/** A local file that has the bytes its {@link IndexFile} describes, or gets them as they are read, and what the audit still owes it. */
public final class WholeFile {
    private static final int CHECKSUM_BUFFER_BYTES = 256 << 10;

    public final IndexFile file;
    final Path path;
    /** As of the last time that the bytes were known to be right. */
    volatile FileStamp stamp;

    /** When the bytes were last known to be right, by {@link System#nanoTime}. */
    volatile long checkedAtNanos = System.nanoTime();

    /** A read found damage in it, which may be in the page cache alone. */
    volatile boolean failedARead;

    /** A restart found it, and nothing has read all of it since. */
    volatile boolean unread;

    volatile boolean needsChecksum;
    volatile boolean downloaded;

    /** Null unless it was opened early, and its download goes on. */
    final @Nullable Arrival arrival;

    WholeFile(IndexFile file, Path path, FileStamp stamp, @Nullable Arrival arrival) {
        this.arrival = arrival;
        this.file = file;
        this.path = path;
        this.stamp = stamp;
    }

    public boolean isArriving() {
        return arrival != null;
    }

    public boolean wasDownloaded() {
        return downloaded;
    }

    /** Reads only the end of a segment's file. If it says so, every read of the file is checked, and none need come first. */
    static boolean wasWrittenAs(Path path, IndexFile file) throws IOException {
        try (Directory folder = new NIOFSDirectory(Objects.requireNonNull(path.getParent()), NoLockFactory.INSTANCE);
                IndexInput in = folder.openInput(file.name(), IOContext.READONCE)) {
            return BodyChecksum.wasWrittenWith(in, file.checksum());
        }
    }

    /** Reads the whole file. */
    static boolean matches(Path path, IndexFile file) throws IOException {
        return matches(path, file, _ -> {});
    }

    /** Reads the whole file. {@code onRead} is told the size of each piece, and may pause. */
    static boolean matches(Path path, IndexFile file, IntConsumer onRead) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            return channel.size() == file.length()
                    && (int) checksumOf(channel, 0, file.length(), onRead).getValue() == file.checksum();
        }
    }

    /** The same, past the page cache: that pushes out nothing that searches use, and checks the disk and not its copy in memory. */
    static boolean matchesOnDisk(Path path, IndexFile file, IntConsumer onRead) throws IOException {
        try (Directory folder = new UncachedDirectory(Objects.requireNonNull(path.getParent()));
                IndexInput in = folder.openInput(file.name(), IOContext.READONCE)) {
            CRC32C checksum = new CRC32C();
            byte[] buffer = new byte[CHECKSUM_BUFFER_BYTES];
            for (long left = in.length(); left > 0; left -= buffer.length) {
                int count = (int) Math.min(left, buffer.length);
                in.readBytes(buffer, 0, count);
                checksum.update(buffer, 0, count);
                onRead.accept(count);
            }
            return in.length() == file.length() && (int) checksum.getValue() == file.checksum();
        } catch (IOException | UnsupportedOperationException | IllegalArgumentException _) {
            // Not every file system can, nor one whose blocks are larger than the buffer, so the usual way has the last
            // word.
            return matches(path, file, onRead);
        }
    }

    /** The running checksum of a range of a file. */
    static CRC32C checksumOf(FileChannel channel, long start, long end, IntConsumer onRead) throws IOException {
        CRC32C checksum = new CRC32C();
        ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(end - start, CHECKSUM_BUFFER_BYTES));
        for (long position = start; position < end; position += buffer.limit()) {
            buffer.clear().limit((int) Math.min(buffer.capacity(), end - position));
            if (channel.read(buffer, position) < 0) throw new EOFException("the file shrank while it was checked");
            checksum.update(buffer.flip());
            onRead.accept(buffer.limit());
        }
        return checksum;
    }

    private static final class UncachedDirectory extends DirectIODirectory {
        UncachedDirectory(Path folder) throws IOException {
            super(new NIOFSDirectory(folder, NoLockFactory.INSTANCE), CHECKSUM_BUFFER_BYTES, 0);
        }

        @Override
        protected boolean useDirectIO(String name, IOContext context, OptionalLong fileLength) {
            return true;
        }
    }
}
