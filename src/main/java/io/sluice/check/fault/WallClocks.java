package io.sluice.check.fault;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Sets single processes' wall clocks with libfaketime. The machine's clock and monotonic time are left alone. */
final class WallClocks {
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
                "LD_PRELOAD", found.toString(),
                "FAKETIME_TIMESTAMP_FILE", file(name).toString(),
                "FAKETIME_CACHE_DURATION", "1",
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                // That workaround makes the JVM's timed waits return at once.
                "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                // Otherwise a killed process leaves shared memory behind.
                "FAKETIME_DISABLE_SHM", "1");
    }

    void set(String name, long offsetSeconds) {
        try {
            Path next = Files.writeString(directory.resolve(name + ".clock.next"), "%+d%n".formatted(offsetSeconds));
            Files.move(next, file(name), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path file(String name) {
        return directory.resolve(name + ".clock");
    }
}
