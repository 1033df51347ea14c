package io.sluice.index.folder;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.lucene.util.IOBooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds damage to a shard's files while it runs. {@link #watch} is cheap and sees whatever went through the file
 * system. {@link #scrub} reads the files that a restart took on trust, or that a failed read put in doubt, and so sees
 * what the disk did by itself. Each runs on one thread for the whole node.
 */
public final class FileAudit {
    private static final Logger LOG = LoggerFactory.getLogger(FileAudit.class);
    /** Holds a scrub under 250 MB a second, which leaves the disk to searches. */
    private static final Duration SCRUB_PAUSE = Duration.ofMillis(1);

    private final ShardFolder folder;
    private final long recordedFileBytes;
    private final Consumer<IOException> onDamage;

    public FileAudit(ShardFolder folder, long recordedFileBytes, Consumer<IOException> onDamage) {
        this.folder = folder;
        this.recordedFileBytes = recordedFileBytes;
        this.onDamage = onDamage;
    }

    public void watch() {
        for (WholeFile file : folder.wholeFiles()) {
            if (SegmentFiles.isCheckedOnEveryRead(file.file.name())) continue;
            try {
                if (!FileStamp.of(file.path).equals(file.stamp))
                    verify(file, () -> WholeFile.matches(file.path, file.file));
            } catch (IOException e) {
                reportDamage(file, e);
            }
        }
    }

    public void scrub() {
        for (WholeFile file : folder.wholeFiles()) {
            try {
                if (file.needsChecksum)
                    verify(
                            file,
                            () -> WholeFile.matchesOnDisk(
                                    file.path, file.file, _ -> LockSupport.parkNanos(SCRUB_PAUSE.toNanos())));
            } catch (IOException e) {
                reportDamage(file, e);
            }
            // A writer's temporary files are large too, but never kept.
            if (!file.recorded && file.file.length() >= recordedFileBytes && folder.isKept(file.file.name())) {
                syncAndRecord(file);
            }
        }
    }

    /** Has every file checked again soon. */
    public void doubtAll() {
        for (WholeFile file : folder.wholeFiles()) file.needsChecksum = true;
    }

    /** Checks a file now, and throws if it is damaged. */
    private void verify(WholeFile file, IOBooleanSupplier matches) throws IOException {
        file.needsChecksum = false;
        FileStamp stamp = FileStamp.of(file.path);
        if (!matches.get()) throw new IOException("wrong length or checksum");
        if (!stamp.equals(file.stamp)) file.recorded = false;
        file.stamp = stamp;
    }

    private void syncAndRecord(WholeFile file) {
        FileStamp stamp = file.stamp;
        try (FileChannel channel = FileChannel.open(file.path)) {
            channel.force(true);
            folder.record(file, stamp);
        } catch (IOException e) {
            // A failed sync may have dropped the pages that it could not write.
            file.needsChecksum = true;
            LOG.debug("cannot record {} as verified", file.path, e);
        }
    }

    void reportDamage(WholeFile file, IOException cause) {
        if (!folder.discardDamaged(file)) return;
        LOG.warn("{} is damaged and will be fetched again: {}", file.path, cause.toString());
        try {
            onDamage.accept(new IOException(file.path + " is damaged", cause));
        } catch (RuntimeException e) {
            LOG.error("cannot report the damage to {}", file.path, e);
        }
    }
}
