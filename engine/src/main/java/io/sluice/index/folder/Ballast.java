package io.sluice.index.folder;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that holds the room of the writes that a node has accepted and not flushed, so that nothing else can take it. It outlasts a
 * crash, for their replay. It is thread-safe, and touches the disk.
 */
final class Ballast {
    private static final Logger LOG = LoggerFactory.getLogger(Ballast.class);

    private final Disk disk;
    private final StampedLock resizing = new StampedLock();
    private volatile @Nullable Path file;
    private volatile long bytes;

    /** The free space and the file's length, as of one moment. */
    record Measure(DiskSpace space, long heldBytes) {}

    Ballast(Disk disk) {
        this.disk = disk;
    }

    /** Until then it holds nothing. */
    void keepIn(Path path) {
        file = path;
        bytes = path.toFile().length();
    }

    long bytes() {
        return bytes;
    }

    Measure measure(Supplier<DiskSpace> space) {
        long stamp = resizing.tryOptimisticRead();
        Measure now = new Measure(space.get(), bytes);
        if (resizing.validate(stamp)) return now;
        stamp = resizing.readLock();
        try {
            return new Measure(space.get(), bytes);
        } finally {
            resizing.unlockRead(stamp);
        }
    }

    /** False only if the disk has no room for that. */
    boolean growTo(long length) {
        return length <= bytes || resize(length, Long.MAX_VALUE, 0);
    }

    void shrinkTo(long length) {
        if (length < bytes) resize(0, length, 0);
    }

    /** Frees so much, or all that it has. False if it had nothing. */
    boolean giveUp(long some) {
        return bytes > 0 && resize(0, Long.MAX_VALUE, some);
    }

    private boolean resize(long least, long most, long less) {
        Path path = file;
        if (path == null) return true;
        long stamp = resizing.writeLock();
        // A channel would be closed by an interrupt.
        try (RandomAccessFile open = new RandomAccessFile(path.toFile(), "rw")) {
            long length = open.length();
            long wanted = Math.clamp(length - less, least, most);
            boolean fits = wanted <= length || disk.allocate(path, length, wanted);
            if (wanted < length || !fits) open.setLength(Math.min(length, wanted));
            bytes = open.length();
            return fits;
        } catch (IOException e) {
            // Such a disk fails the shards' own files too, and they report it.
            LOG.debug("cannot resize {}", path, e);
            return true;
        } finally {
            resizing.unlockWrite(stamp);
        }
    }
}
