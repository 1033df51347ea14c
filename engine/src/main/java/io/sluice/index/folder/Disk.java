package io.sluice.index.folder;

import io.sluice.os.Libc;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** The calls that measure or take a file system's room. Every byte of a shard goes through it, so that a test can fill it at any write. */
@FunctionalInterface
public interface Disk {
    /** The JDK copies each write through a native buffer of the same size, and keeps that for the thread's life. */
    int MAX_WRITE_BYTES = 512 << 10;

    /** Measures the file system that holds a path. It may block. */
    DiskSpace measure(Path path);

    default void write(FileChannel file, long position, byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            ByteBuffer part = ByteBuffer.wrap(bytes, offset + done, Math.min(length - done, MAX_WRITE_BYTES));
            done += file.write(part, position + done);
        }
    }

    /** Lengthens a file by blocks that nothing else can then take, where the system can. False if the disk is full. */
    default boolean allocate(Path file, long from, long to) throws IOException {
        return !System.getProperty("os.name").equals("Linux") || Libc.allocate(file.toString(), from, to - from);
    }
}
