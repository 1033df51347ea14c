package io.sluice.index;

import io.sluice.common.CorruptDataException;
import io.sluice.shard.IndexFile;
import io.sluice.shard.ShardStorage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** The two ways that a file from elsewhere becomes whole: it is downloaded, or found on disk and checked. */
final class FileIntake {
    private final ShardFolder folder;
    private final long recordedFileBytes;
    /** The files being checked or downloaded. */
    private final Map<String, Activity> busy = new HashMap<>();
    /** Where unfinished downloads stopped, so that going on needs no second read of the bytes so far. */
    private final Map<String, Progress> paused = new HashMap<>();

    private enum Activity {
        CHECK,
        DOWNLOAD
    }

    private record Progress(IndexFile file, long position, CRC32C checksum) {}

    FileIntake(ShardFolder folder, long recordedFileBytes) {
        this.folder = folder;
        this.recordedFileBytes = recordedFileBytes;
    }

    boolean has(IndexFile file) throws IOException {
        folder.ensureOpen();
        if (folder.keepIfWhole(file)) return true;
        if (!folder.isUnproven(file.name())) return folder.keepIfWhole(file);
        if (!claim(file.name(), Activity.CHECK)) return false;
        try {
            if (!folder.isWhole(file)) checkLeftover(file);
            return folder.keepIfWhole(file);
        } finally {
            release(file.name());
        }
    }

    private void checkLeftover(IndexFile file) throws IOException {
        Path path = folder.pathOf(file.name());
        try {
            FileStamp stamp = FileStamp.of(path);
            // A short file may be an unfinished download. If its bytes are wrong, the download's checksum says so.
            if (stamp.length() < file.length()) return;
            if (stamp.length() == file.length() && adopt(file, path, stamp)) return;
        } catch (IOException e) {
            // An unreadable file is as good as a corrupt one, unless the fault is that the shard has closed.
            folder.ensureOpen();
            if (Thread.currentThread().isInterrupted()) throw e;
        }
        folder.discard(file.name());
    }

    private boolean adopt(IndexFile file, Path path, FileStamp stamp) throws IOException {
        if (file.length() >= recordedFileBytes && stamp.isRecorded(path, file)) {
            WholeFile trusted = folder.markWhole(file);
            trusted.recorded = true;
            trusted.needsChecksum = true;
            return true;
        }
        boolean right = WholeFile.matches(path, file);
        if (right) folder.markWhole(file);
        return right;
    }

    ShardStorage.Download download(IndexFile file) throws IOException {
        if (!claim(file.name(), Activity.DOWNLOAD)) throw new IOException(file.name() + " is being downloaded already");
        FileChannel channel = null;
        try {
            folder.keep(file.name());
            if (folder.isWhole(file)) return new Finished(file);
            boolean resumes = folder.isUnproven(file.name());
            channel = folder.openForWriting(file.name());
            return new Receiving(channel, resumes ? progressOf(file, channel) : new Progress(file, 0, new CRC32C()));
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(channel);
            release(file.name());
            throw e;
        }
    }

    private Progress progressOf(IndexFile file, FileChannel channel) throws IOException {
        Progress progress = takePaused(file.name());
        long size = channel.size();
        if (progress == null || !progress.file().equals(file) || progress.position() > size) {
            long position = size <= file.length() ? size : 0;
            progress = new Progress(file, position, WholeFile.checksumOf(channel, position, Duration.ZERO));
        }
        // A write that hit a full disk may have left bytes that the checksum does not cover.
        channel.truncate(progress.position());
        return progress;
    }

    private synchronized @Nullable Progress takePaused(String name) {
        return paused.remove(name);
    }

    private synchronized void pause(Progress progress) {
        paused.put(progress.file().name(), progress);
    }

    synchronized void keepOnly(Set<String> names) {
        paused.keySet().retainAll(names);
    }

    /** Waits out a check, and returns false if the file is being downloaded. */
    private synchronized boolean claim(String name, Activity activity) throws InterruptedIOException {
        try {
            while (busy.get(name) == Activity.CHECK) wait();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while " + name + " was being checked");
        }
        if (busy.putIfAbsent(name, activity) != null) return false;
        folder.pin(name);
        return true;
    }

    private synchronized void release(String name) {
        folder.unpin(name);
        busy.remove(name);
        notifyAll();
    }

    private static CorruptDataException tooLong(IndexFile file) {
        return new CorruptDataException("received more than the " + file.length() + " bytes of " + file.name());
    }

    private final class Receiving implements ShardStorage.Download {
        private final FileChannel channel;
        private final IndexFile file;
        private final CRC32C checksum;
        private long position;
        private boolean closed;

        Receiving(FileChannel channel, Progress progress) {
            this.channel = channel;
            this.file = progress.file();
            this.checksum = progress.checksum();
            this.position = progress.position();
        }

        @Override
        public long position() {
            return position;
        }

        @Override
        public void append(byte[] bytes, int offset, int length) throws IOException {
            folder.ensureOpen();
            if (length > file.length() - position) throw tooLong(file);
            SpillingOutput.writeFully(channel, position, bytes, offset, length);
            checksum.update(bytes, offset, length);
            position += length;
        }

        @Override
        public void finish() throws IOException {
            if (closed) throw new IOException("the download of " + file.name() + " is closed");
            closed = true;
            try {
                channel.close();
                IndexFile received = new IndexFile(file.name(), position, (int) checksum.getValue());
                if (!received.equals(file)) {
                    folder.discard(file.name());
                    throw new CorruptDataException("expected " + file + " but received " + received);
                }
                folder.markWhole(file);
                folder.keep(file.name());
            } finally {
                release(file.name());
            }
        }

        @Override
        public void close() throws IOException {
            if (closed) return;
            closed = true;
            try {
                channel.close();
                pause(new Progress(file, position, checksum));
            } finally {
                release(file.name());
            }
        }
    }

    /** The download of a file that became whole after the caller last asked. */
    private final class Finished implements ShardStorage.Download {
        private final IndexFile file;

        Finished(IndexFile file) {
            this.file = file;
            release(file.name());
        }

        @Override
        public long position() {
            return file.length();
        }

        @Override
        public void append(byte[] bytes, int offset, int length) {
            if (length > 0) throw tooLong(file);
        }

        @Override
        public void finish() {}

        @Override
        public void close() {}
    }
}
