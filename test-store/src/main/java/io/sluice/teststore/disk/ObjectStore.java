package io.sluice.teststore.disk;

import io.sluice.error.Failures;
import io.sluice.teststore.fault.FaultRule;
import io.sluice.teststore.protocol.S3Error;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** A store directory, recovered and locked. Thread-safe. */
public final class ObjectStore implements Closeable {
    private static final int FORMAT_VERSION = 1;

    private final StoreContents contents = new StoreContents();
    private final RecentPast recentPast = new RecentPast(Duration.ofMillis(FaultRule.MAX_LIST_DELAY_MS));
    private final FileChannel lock;
    private final DataFiles files;
    private final Committer committer;

    /**
     * Opens the directory, or makes it.
     *
     * @param partition "index/count": which keys it holds, which can never change
     * @param journalBodies whether to keep every body for the journal's readers, even after it is deleted
     */
    public ObjectStore(Path directory, String partition, @Nullable Path journal, boolean journalBodies)
            throws IOException {
        lock = FileChannel.open(
                Disk.createDirectories(directory).resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (!tryLock()) throw new IOException("another store is using " + directory);
            Path bodies = directory.resolve("journal-bodies");
            files = new DataFiles(directory.resolve("data"), !journalBodies && !Files.exists(bodies));
            Path logFile = directory.resolve("changes");
            recover(logFile, new Change.Identity(FORMAT_VERSION, partition));
            Path keptBodies = journalBodies ? bodies : null;
            committer = new Committer(
                    logFile,
                    contents,
                    files,
                    recentPast,
                    journal == null ? null : new Journal(journal, files, keptBodies));
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    public StoreContents contents() {
        return contents;
    }

    public DataFiles files() {
        return files;
    }

    public KeyListing list(String prefix, Duration outOfDateBy) {
        return new KeyListing(prefix, contents.objects(), recentPast.before(outOfDateBy, prefix));
    }

    /** Returns once the write is durable, or throws an {@link S3Error}. */
    public Change commit(ObjectWrite write) {
        return commitAll(List.of(write)).getFirst();
    }

    /** The writes share their syncs, but are not atomic together. */
    public List<Change> commitAll(List<ObjectWrite> writes) {
        List<CompletableFuture<Change>> outcomes =
                writes.stream().map(committer::submit).toList();
        try {
            return outcomes.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException e) {
            throw Failures.unwrap(e) instanceof S3Error refusal ? refusal : e;
        }
    }

    @Override
    public void close() throws IOException {
        try (lock;
                files) {
            committer.close();
        }
    }

    private boolean tryLock() throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException e) {
            return false;
        }
    }

    private void recover(Path logFile, Change.Identity expected) throws IOException {
        List<String> names = files.names();
        if (Files.exists(logFile)) ChangeFile.replay(logFile, contents::apply);
        Change.Identity found = contents.identity();
        if (found == null) {
            if (!names.isEmpty())
                throw new IOException(
                        logFile + " is missing or empty, though the store holds data; restore it from a backup");
            contents.apply(expected);
        } else if (found.formatVersion() != expected.formatVersion()) {
            throw new IOException(logFile + " has format version " + found.formatVersion()
                    + ", and this store reads only " + FORMAT_VERSION);
        } else if (!found.partition().equals(expected.partition())) {
            throw new IOException(logFile + " holds the keys of member " + found.partition() + ", not "
                    + expected.partition() + "; a group cannot be resized or reordered");
        }
        Set<String> used = contents.fileNames();
        // A kill can leave the log's last line readable but unsynced. What it dropped may go only once it is durable.
        if (found != null) Disk.sync(logFile);
        names.stream().filter(name -> !used.contains(name)).forEach(files::deleteLater);
    }
}
