package io.sluice.teststore.disk;

import io.sluice.teststore.protocol.ByteRange;
import io.sluice.teststore.protocol.Payload;
import io.sluice.teststore.protocol.TransferPacer;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of bodies. Small files that fall out of use are overwritten by later bodies, since creating and
 * deleting files is most of what a small write would cost. Thread-safe.
 */
public final class DataFiles implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(DataFiles.class);
    private static final String SUFFIX = ".body";
    private static final int SMALL_BYTES = 512 * 1024;
    private static final int MAX_SPARE_FILES = 4096;

    /** A body that is on disk but not yet part of anything. */
    public record Staged(DataFile file, String crc32) {}

    private final Path directory;
    /** Deleting a large file takes a while, which no commit should wait for. */
    private final ExecutorService deleter = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("store-deleter").daemon().factory());

    private final BlockingQueue<String> spare = new LinkedBlockingQueue<>(MAX_SPARE_FILES);
    private final boolean reuse;

    /** Files cannot be reused while something else keeps links to them. */
    DataFiles(Path directory, boolean reuse) throws IOException {
        this.directory = Disk.createDirectories(directory);
        this.reuse = reuse;
    }

    public Staged stage(Payload payload, TransferPacer pacer) throws IOException {
        String reused = spare.poll();
        String name = reused != null ? reused : UUID.randomUUID() + SUFFIX;
        Set<StandardOpenOption> options = reused != null
                ? Set.of(StandardOpenOption.WRITE)
                : Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        try (FileChannel channel = FileChannel.open(pathOf(name), options)) {
            Payload.Digest digest = payload.readData(bytes -> Disk.write(channel, bytes), pacer);
            channel.truncate(digest.length()).force(false);
            return new Staged(new DataFile(name, digest.length(), digest.etag()), digest.crc32());
        } catch (IOException | RuntimeException e) {
            Files.deleteIfExists(pathOf(name));
            throw e;
        }
    }

    /**
     * Opens every file of the range at once and copies the small ones, so that a read under way outlives a delete. The
     * bytes are the object's only if it is still current when this returns.
     */
    public ReadableByteChannel open(StoredObject object, ByteRange range) throws IOException {
        JoinedFiles joined = new JoinedFiles();
        try {
            long start = 0;
            for (DataFile file : object.files()) {
                if (start + file.length() > range.offset() && start < range.offset() + range.length()) {
                    joined.files.add(open(file, Math.max(0, range.offset() - start), range.length()));
                }
                start += file.length();
            }
            return joined;
        } catch (IOException e) {
            joined.close();
            throw e;
        }
    }

    /** The change that dropped the file must already be durable and visible. */
    void release(DataFile file) {
        if (!reuse || file.length() > SMALL_BYTES || !spare.offer(file.name())) deleteLater(file.name());
    }

    Path pathOf(String name) {
        return directory.resolve(name);
    }

    void syncNames() throws IOException {
        Disk.sync(directory);
    }

    List<String> names() throws IOException {
        List<String> names = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
            files.forEach(file -> names.add(file.getFileName().toString()));
        }
        return names;
    }

    void deleteLater(String name) {
        deleter.execute(() -> {
            try {
                Files.deleteIfExists(pathOf(name));
            } catch (IOException e) {
                LOG.warn("could not delete an unused body, which stays until the next start: {}", e.toString());
            }
        });
    }

    @Override
    public void close() {
        deleter.close();
    }

    private ReadableByteChannel open(DataFile file, long offset, long maxLength) throws IOException {
        FileChannel channel = FileChannel.open(pathOf(file.name())).position(offset);
        if (file.length() > SMALL_BYTES) return channel;
        try (channel) {
            byte[] copy = new byte[(int) Math.min(maxLength, file.length() - offset)];
            int count = Channels.newInputStream(channel).readNBytes(copy, 0, copy.length);
            return Channels.newChannel(new ByteArrayInputStream(copy, 0, count));
        }
    }

    private static final class JoinedFiles implements ReadableByteChannel {
        private final Deque<ReadableByteChannel> files = new ArrayDeque<>();

        @Override
        public int read(ByteBuffer into) throws IOException {
            while (!files.isEmpty()) {
                int count = files.getFirst().read(into);
                if (count >= 0) return count;
                files.removeFirst().close();
            }
            return -1;
        }

        @Override
        public boolean isOpen() {
            return !files.isEmpty();
        }

        @Override
        public void close() throws IOException {
            while (!files.isEmpty()) files.removeFirst().close();
        }
    }
}
