package io.sluice.replication.follow;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.Requests;
import io.sluice.format.StoredFile;
import io.sluice.shard.ShardStorage;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a range of one object into the files that it holds. Bytes are placed by their offset, so it does not matter
 * which try brings them.
 */
final class FileReceiver implements Requests.Resumable, Closeable {
    private final ShardStorage storage;
    private final Deque<StoredFile> remaining;
    private final LongConsumer progress;
    private ShardStorage.@Nullable Download current;
    private volatile long nextOffset;

    /** The files are in the order of their offsets. This touches the disk. */
    FileReceiver(ShardStorage storage, List<StoredFile> files, LongConsumer progress) throws IOException {
        this.storage = storage;
        this.remaining = new ArrayDeque<>(files);
        this.progress = progress;
        advance();
    }

    @Override
    public long nextOffset() {
        return nextOffset;
    }

    @Override
    public synchronized void accept(long offset, byte[] bytes, int from, int length) throws IOException {
        long end = offset + length;
        try {
            while (current != null && offset <= nextOffset && nextOffset < end) {
                int count = (int) (Math.min(end, remaining.element().extent().end()) - nextOffset);
                current.stripes().getFirst().append(bytes, from + (int) (nextOffset - offset), count);
                progress.accept(count);
                advance();
            }
        } catch (IOException | CorruptDataException e) {
            close();
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Names the object if the file is damaged. */
    static void finish(ShardStorage.Download download, StoredFile file) throws IOException {
        try {
            download.finish();
        } catch (CorruptDataException e) {
            throw new CorruptDataException(file.key() + " is damaged (" + e.getMessage() + ")");
        }
    }

    synchronized void requireComplete() throws IOException {
        if (!remaining.isEmpty())
            throw new IOException(
                    "the download of " + remaining.element().file().name() + " broke off");
    }

    /** Finishes the files that are whole, and opens the next that is not. */
    private synchronized void advance() throws IOException {
        while (!remaining.isEmpty()) {
            StoredFile file = remaining.element();
            if (current == null) current = storage.download(file.file(), 1);
            List<? extends ShardStorage.Stripe> only = current.stripes();
            if (!only.isEmpty() && only.getFirst().position() < file.file().length()) {
                nextOffset = file.offset() + only.getFirst().position();
                return;
            }
            try (ShardStorage.Download whole = current) {
                current = null;
                finish(whole, file);
            }
            remaining.remove();
            nextOffset = file.extent().end();
        }
    }

    @Override
    public synchronized void close() throws IOException {
        ShardStorage.Download open = current;
        current = null;
        if (open != null) open.close();
    }
}
