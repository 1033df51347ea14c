package io.sluice.index.folder;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.util.IOBooleanSupplier;
import org.apache.lucene.util.IOConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds damage to a shard's files while it runs. {@link #watch} is cheap and sees whatever went through the file
 * system, or a read has found. What the disk did by itself is seen by {@link #scrub}, which reads the files that a failed read put in doubt
 * or a restart left unread, and by {@link #patrol}, which slowly reads them all. Each runs on one thread for the whole node.
 */
public final class FileAudit {
    private static final Logger LOG = LoggerFactory.getLogger(FileAudit.class);

    /** Holds a scrub under 250 MB a second, which leaves the disk to searches. */
    private static final Duration SCRUB_PAUSE = Duration.ofMillis(1);

    /** Holds a patrol under 10 MB a second. */
    private static final Duration PATROL_PAUSE = Duration.ofMillis(25);

    private final ShardFolder folder;
    private final Consumer<IOException> onDamage;

    public FileAudit(ShardFolder folder, Consumer<IOException> onDamage) {
        this.folder = folder;
        this.onDamage = onDamage;
    }

    public void watch() {
        forEachFile(file -> {
            boolean changed = !SegmentFiles.isCheckedOnEveryRead(file.file.name()) && wasWritten(file);
            if (!changed && !file.failedARead) return;
            file.failedARead = false;
            verify(file, () -> WholeFile.matches(file.path, file.file));
        });
    }

    private static boolean wasWritten(WholeFile file) throws IOException {
        FileStamp now = FileStamp.of(file.path);
        if (!now.isRelinkingOf(file.stamp)) return !now.equals(file.stamp);
        // The other folder may have dropped it as damaged.
        if (now.links() < file.stamp.links()) file.needsChecksum = true;
        file.stamp = now;
        return false;
    }

    /** A file that a restart left unread first waits out the grace, so that the restart has the disk to itself. */
    public void scrub(Duration grace) {
        forEachFile(file -> {
            boolean due = file.unread && System.nanoTime() - file.checkedAtNanos >= grace.toNanos();
            if (!due && !file.needsChecksum) return;
            file.needsChecksum = false;
            verifyOnDisk(file, SCRUB_PAUSE);
        });
    }

    /** Checks the files that have not been checked for that long. */
    public void patrol(Duration trusted) {
        forEachFile(file -> {
            if (!file.unread && System.nanoTime() - file.checkedAtNanos >= trusted.toNanos())
                verifyOnDisk(file, PATROL_PAUSE);
        });
    }

    /** Has every file checked again soon, and first the one that the failure names. */
    public void doubtAll(Throwable failure) {
        CorruptIndexException damage = Damage.behind(failure);
        for (WholeFile file : folder.wholeFiles()) {
            file.needsChecksum = true;
            if (damage != null && Damage.isIn(file, damage)) file.failedARead = true;
        }
    }

    /** An exception that got out would end the audit of every shard on the node. */
    private void forEachFile(IOConsumer<WholeFile> check) {
        for (WholeFile file : folder.wholeFiles()) {
            try {
                // It has no checksum of the whole yet, so a read's word is taken.
                if (file.isArriving() && file.failedARead) throw new IOException("a read found damage");
                if (!file.isArriving()) check.accept(file);
            } catch (NoSuchFileException e) {
                reportDamage(file, e);
            } catch (FileSystemException e) {
                // It could not be opened, as when the process has no descriptor left. That says nothing of its bytes.
                LOG.debug("cannot check {} now", file.path, e);
                file.needsChecksum = true;
            } catch (IOException e) {
                reportDamage(file, e);
            } catch (RuntimeException e) {
                LOG.error("cannot check {}", file.path, e);
            }
        }
    }

    /** It lets go of a file that is deleted meanwhile, whose room the kernel frees only once nobody has it open. */
    private void verifyOnDisk(WholeFile file, Duration pause) throws IOException {
        try {
            verify(
                    file,
                    () -> WholeFile.matchesOnDisk(file.path, file.file, _ -> {
                        if (!folder.holds(file)) throw new CancellationException();
                        LockSupport.parkNanos(pause.toNanos());
                    }));
        } catch (CancellationException _) {
            LOG.debug("{} went while it was checked", file.path);
        }
    }

    /** Checks a file now, and throws if it is damaged. */
    private static void verify(WholeFile file, IOBooleanSupplier matches) throws IOException {
        FileStamp stamp = FileStamp.of(file.path);
        if (!matches.get()) throw new IOException("wrong length or checksum");
        file.stamp = stamp;
        file.unread = false;
        file.checkedAtNanos = System.nanoTime();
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
