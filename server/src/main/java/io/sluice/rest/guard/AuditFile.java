package io.sluice.rest.guard;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of lines that never takes more than a set room, written by a thread of its own so that no request waits for the disk. Lines
 * that come faster than it writes, or that the disk refuses, are counted, and the count is written in their place.
 */
final class AuditFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AuditFile.class);

    /** The present file and its predecessors. */
    static final int FILES = 8;

    /** With the pause, at most 10 MB a second. */
    private static final int MAX_WAITING_BYTES = 1 << 20;

    /** Once those are waiting, each sender may still add so much, so that a flood loses only its own lines. */
    private static final int RESERVE_BYTES = 64 << 10;

    private static final int FAMILY_RESERVE_BYTES = 32 * RESERVE_BYTES;
    private static final int ALL_RESERVES_BYTES = 16 << 20;

    private static final Duration PAUSE = Duration.ofMillis(100);

    private final Path file;
    private final long fileBytes;
    private final LongFunction<byte[]> lossLine;
    private final Thread writer;
    private final Map<AuditSender, Integer> reserveUsed = new HashMap<>();
    private final Map<String, Integer> familyReserveUsed = new HashMap<>();
    private ByteArrayOutputStream waiting = new ByteArrayOutputStream();
    private long waitingLines;
    private long lostLines;
    private boolean closed;

    /** For the writer only. */
    private boolean failing;

    /** @param lossLine makes the line that stands for so many lost ones */
    AuditFile(Path file, long fileBytes, LongFunction<byte[]> lossLine) {
        this.file = file;
        this.fileBytes = fileBytes;
        this.lossLine = lossLine;
        writer = Thread.ofPlatform().name("audit").daemon().start(this::run);
    }

    /** The line must have its line break. It does not block. */
    synchronized void add(AuditSender sender, byte[] line) {
        if (waiting.size() < MAX_WAITING_BYTES || takesReserve(sender, Math.min(line.length, RESERVE_BYTES))) {
            waiting.writeBytes(line);
            waitingLines++;
        } else {
            lostLines++;
        }
        notifyAll();
    }

    private boolean takesReserve(AuditSender sender, int bytes) {
        if (waiting.size() >= ALL_RESERVES_BYTES
                || reserveUsed.getOrDefault(sender, 0) >= RESERVE_BYTES
                || familyReserveUsed.getOrDefault(sender.family(), 0) >= FAMILY_RESERVE_BYTES) return false;
        reserveUsed.merge(sender, bytes, Integer::sum);
        familyReserveUsed.merge(sender.family(), bytes, Integer::sum);
        return true;
    }

    private void run() {
        try {
            while (writeWaiting()) Thread.sleep(PAUSE);
        } catch (InterruptedException _) {
            // Only the end of the process does that.
        }
    }

    /** Says whether more may come. */
    private boolean writeWaiting() throws InterruptedException {
        byte[] batch;
        long lines;
        boolean last;
        synchronized (this) {
            while (waitingLines == 0 && lostLines == 0 && !closed) wait();
            if (lostLines > 0) waiting.writeBytes(lossLine.apply(lostLines));
            batch = waiting.toByteArray();
            lines = waitingLines + lostLines;
            last = closed;
            waiting = new ByteArrayOutputStream();
            reserveUsed.clear();
            familyReserveUsed.clear();
            waitingLines = 0;
            lostLines = 0;
        }
        try {
            if (lines > 0) append(batch);
            failing = false;
        } catch (IOException e) {
            if (!failing)
                LOG.error("cannot write the audit log {}, so its lines are being lost: {}", file, e.toString());
            failing = true;
            synchronized (this) {
                lostLines += lines;
            }
        }
        return !last;
    }

    /** It all is looked up each time, so a collector may move it away, and a disk that was full at the start only delays it. */
    private void append(byte[] batch) throws IOException {
        Files.createDirectories(Objects.requireNonNull(file.toAbsolutePath().getParent()));
        if (Files.exists(file) && Files.size(file) + batch.length > fileBytes) rotate();
        try (FileChannel out = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            long before = out.size();
            try {
                for (ByteBuffer left = ByteBuffer.wrap(batch); left.hasRemaining(); ) out.write(left);
            } catch (IOException e) {
                // Half a line would spoil the next.
                out.truncate(before);
                throw e;
            }
            out.force(false);
        }
    }

    private void rotate() throws IOException {
        if (Files.exists(aged(FILES - 1)) && Files.exists(aged(FILES - 2)))
            FairShares.merge(aged(FILES - 1), aged(FILES - 2), fileBytes);
        for (int age = FILES - 1; age > 0; age--) {
            if (Files.exists(aged(age - 1))) Files.move(aged(age - 1), aged(age), StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private Path aged(int age) {
        return age == 0 ? file : file.resolveSibling(file.getFileName() + "." + age);
    }

    /** Writes what is waiting, unless the disk hangs. */
    @Override
    public void close() {
        synchronized (this) {
            closed = true;
            notifyAll();
        }
        try {
            var _ = writer.join(Duration.ofSeconds(2));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
