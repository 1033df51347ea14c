package io.sluice.index.folder;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sends a large file to the disk while it is being written. Left in memory, it would go all at once when it is synced or the
 * kernel tires of it, and every other read and sync on that disk would wait behind it. Any thread may call it.
 */
public final class WriteBack {
    /** Most smaller files are deleted before the kernel would write them. */
    private static final long FROM_BYTES = 128L << 20;

    private static final long STEP_BYTES = 32L << 20;

    private final AtomicLong written = new AtomicLong();

    public void onWritten(FileChannel file, int bytes) throws IOException {
        long total = written.addAndGet(bytes);
        if (total >= FROM_BYTES && total / STEP_BYTES != (total - bytes) / STEP_BYTES) file.force(false);
    }
}
