package io.sluice.security;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads some small files now, and again on a thread of its own whenever their bytes change. */
public final class FileWatch implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FileWatch.class);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    private final List<Path> files;
    private final Runnable load;
    private final Thread thread;

    /** {@code load} must change nothing if it throws. Only the first such failure reaches the caller. */
    FileWatch(List<Path> files, Runnable load) {
        this.files = files;
        this.load = load;
        List<ByteBuffer> first = contents();
        load.run();
        thread = Thread.ofPlatform().name("file-watch").daemon().start(() -> watch(first));
    }

    private void watch(List<ByteBuffer> first) {
        try {
            for (List<ByteBuffer> seen = first; ; Thread.sleep(LOOK_EVERY)) {
                List<ByteBuffer> now = contents();
                if (!now.equals(seen) && !Thread.currentThread().isInterrupted()) reload();
                seen = now;
            }
        } catch (InterruptedException _) {
            // It was closed.
        }
    }

    private void reload() {
        try {
            load.run();
            LOG.info("reloaded {}", files);
        } catch (RuntimeException e) {
            LOG.error("cannot reload {}, so what was loaded before stays in use: {}", files, e.getMessage());
        }
    }

    private List<ByteBuffer> contents() {
        return files.stream().map(FileWatch::bytesOf).toList();
    }

    private static ByteBuffer bytesOf(Path file) {
        try {
            return ByteBuffer.wrap(Files.readAllBytes(file));
        } catch (IOException _) {
            // Loading it says what is wrong.
            return ByteBuffer.allocate(0);
        }
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
