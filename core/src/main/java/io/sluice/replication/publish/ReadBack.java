package io.sluice.replication.publish;

import io.sluice.blob.BlobException;
import io.sluice.blob.Requests;
import io.sluice.format.StoredFile;
import java.util.zip.CRC32C;

/** Reads a file back from the bucket for its checksum alone. */
final class ReadBack implements Requests.Resumable {
    private final CRC32C checksum = new CRC32C();
    private long next;

    private ReadBack(long start) {
        next = start;
    }

    /** For fibers only. */
    static boolean matches(Requests requests, StoredFile stored) {
        ReadBack read = new ReadBack(stored.offset());
        try {
            requests.read(stored.key(), stored.extent().end(), read);
        } catch (BlobException _) {
            // Every failure that could pass is retried, so the object is missing or short.
            return false;
        }
        return read.checksum() == stored.file().checksum();
    }

    /** For fibers only. */
    static boolean exists(Requests requests, StoredFile stored) {
        try {
            requests.read(stored.key(), stored.offset(), 1);
            return true;
        } catch (BlobException _) {
            return false;
        }
    }

    @Override
    public synchronized long nextOffset() {
        return next;
    }

    @Override
    public synchronized void accept(long offset, byte[] bytes, int from, int length) {
        long known = next - offset;
        if (known < 0 || known >= length) return;
        checksum.update(bytes, from + (int) known, length - (int) known);
        next = offset + length;
    }

    private synchronized int checksum() {
        return (int) checksum.getValue();
    }
}
