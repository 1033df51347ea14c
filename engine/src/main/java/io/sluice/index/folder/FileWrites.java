package io.sluice.index.folder;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Writes arrays of any size to a file. */
public final class FileWrites {
    /** The JDK copies each write through a native buffer of the same size, and keeps that for the thread's life. */
    private static final int MAX_WRITE_BYTES = 512 << 10;

    private FileWrites() {}

    public static void writeFully(FileChannel channel, long position, byte[] bytes, int offset, int length)
            throws IOException {
        for (int done = 0; done < length; ) {
            ByteBuffer part = ByteBuffer.wrap(bytes, offset + done, Math.min(length - done, MAX_WRITE_BYTES));
            done += channel.write(part, position + done);
        }
    }
}
