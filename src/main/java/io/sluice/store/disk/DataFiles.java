package io.sluice.store.disk;

import io.sluice.store.protocol.ByteRange;
import io.sluice.store.protocol.Pacer;
import io.sluice.store.protocol.Payload;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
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
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory of bodies. Thread-safe. */
public final class DataFiles implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(DataFiles.class);
    private static final String SUFFIX = ".body";

    /** A body that is on disk but not yet part of anything. */
    public record Staged(DataFile file, String crc32) {}

    private final Path directory;
    /** Deleting a large file takes a while, which no commit should wait for. */
    private final ExecutorService deleter = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("store-deleter").daemon().factory());

    DataFiles(Path directory) throws IOException {
        this.directory = Disk.createDirectories(directory);
    }

    public Staged stage(Payload payload, Pacer pacer) throws IOException {
        String name = UUID.randomUUID() + SUFFIX;
        try (FileChannel channel =
                FileChannel.open(pathOf(name), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            Payload.Digest digest = payload.readData(bytes -> Disk.write(channel, bytes), pacer);
            channel.force(false);
            return new Staged(new DataFile(name, digest.length(), digest.etag()), digest.crc32());
        } catch (IOException | RuntimeException e) {
            Files.deleteIfExists(pathOf(name));
            throw e;
        }
    }

    /** Opens every file of the range at once, so that a read under way outlives a delete. */
    public ReadableByteChannel open(StoredObject object, ByteRange range) throws IOException {
        JoinedFiles joined = new JoinedFiles();
        try {
            long start = 0;
            for (DataFile file : object.files()) {
                if (start + file.length() > range.offset() && start < range.offset() + range.length()) {
                    FileChannel channel = FileChannel.open(pathOf(file.name()));
                    joined.files.add(channel);
                    channel.position(Math.max(0, range.offset() - start));
                }
                start += file.length();
            }
            return joined;
        } catch (IOException e) {
            joined.close();
            throw e;
        }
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

    private static final class JoinedFiles implements ReadableByteChannel {
        private final Deque<FileChannel> files = new ArrayDeque<>();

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
