package io.sluice.check.fault;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Sets single processes' wall clocks with libfaketime. The machine's clock and monotonic time are left alone. */
final class WallClocks implements Closeable {
    /**
     * Stands in for java, so that only the JVM gets the library. Launch scripts that had it would share one semaphore,
     * and the first to exit would remove it under the others.
     */
    private static final String JAVA = """
            #!/bin/sh
            echo $$ >>"$CLOCK_PIDS"
            LD_PRELOAD=$CLOCK_LIBRARY exec "$CLOCK_JDK/bin/java" "$@"
            """;

    private final Path directory;
    private final Optional<Path> library = Stream.of("x86_64", "aarch64")
            .map(machine -> Path.of("/usr/lib", machine + "-linux-gnu", "faketime/libfaketimeMT.so.1"))
            .filter(Files::exists)
            .findFirst();

    WallClocks(Path directory) {
        this.directory = directory;
    }

    /** What a process must be started with for its clock to be settable. */
    Map<String, String> environment(String name) {
        Path found = library.orElseThrow(() -> new IllegalStateException(
                "clock jumps need libfaketime ('apt install libfaketime'); leave them out with --without clock_jump"));
        set(name, 0);
        return Map.of(
                "JAVA_HOME",
                StandInJdk.create(directory.resolve("clock-jdk"), JAVA),
                "CLOCK_JDK",
                System.getProperty("java.home"),
                "CLOCK_LIBRARY",
                found.toString(),
                "CLOCK_PIDS",
                pids().toString(),
                "FAKETIME_TIMESTAMP_FILE",
                file(name).toString(),
                "FAKETIME_CACHE_DURATION",
                "1",
                "FAKETIME_DONT_FAKE_MONOTONIC",
                "1",
                // That workaround makes the JVM's timed waits return at once.
                "FAKETIME_FORCE_MONOTONIC_FIX",
                "0");
    }

    void set(String name, long offsetSeconds) {
        try {
            Path next = Files.writeString(directory.resolve(name + ".clock.next"), "%+d%n".formatted(offsetSeconds));
            Files.move(next, file(name), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Removes the shared memory that the library leaves behind in a killed process. */
    @Override
    public void close() throws IOException {
        if (!Files.exists(pids())) return;
        for (String pid : Files.readAllLines(pids())) {
            Files.deleteIfExists(Path.of("/dev/shm/faketime_shm_" + pid));
            Files.deleteIfExists(Path.of("/dev/shm/sem.faketime_sem_" + pid));
        }
    }

    private Path pids() {
        return directory.resolve("clock-pids");
    }

    private Path file(String name) {
        return directory.resolve(name + ".clock");
    }
}
