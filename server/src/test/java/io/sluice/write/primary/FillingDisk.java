package io.sluice.write.primary;

import io.sluice.index.folder.Disk;
import io.sluice.index.folder.DiskSpace;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A folder as a small disk, of which another program takes every free byte just before the chosen write. */
final class FillingDisk implements Disk {
    private final Path root;
    private final long totalBytes;
    private final int filledAtWrite;
    private long takenByOthers;
    private int writes;

    FillingDisk(Path root, long totalBytes, int filledAtWrite) {
        this.root = root;
        this.totalBytes = totalBytes;
        this.filledAtWrite = filledAtWrite;
    }

    synchronized boolean wasFilled() {
        return writes > filledAtWrite;
    }

    synchronized void leaveFree(long bytes) {
        takenByOthers = totalBytes - used(root.toFile()) - bytes;
    }

    synchronized void clear() {
        takenByOthers = 0;
    }

    @Override
    public synchronized DiskSpace measure(Path path) {
        return new DiskSpace(Math.max(0, totalBytes - takenByOthers - used(root.toFile())), totalBytes);
    }

    private static long used(File file) {
        File[] inside = file.listFiles();
        return inside == null
                ? file.length()
                : Stream.of(inside).mapToLong(FillingDisk::used).sum();
    }

    @Override
    public synchronized void write(FileChannel file, long position, byte[] bytes, int offset, int length)
            throws IOException {
        if (!take(position + length - file.size())) throw new IOException("No space left on device");
        Disk.super.write(file, position, bytes, offset, length);
    }

    @Override
    public synchronized boolean allocate(Path file, long from, long to) throws IOException {
        if (!take(to - from)) return false;
        try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
            open.setLength(to);
        }
        return true;
    }

    private boolean take(long bytes) {
        if (writes++ == filledAtWrite) leaveFree(0);
        return bytes <= measure(root).freeBytes();
    }
}
