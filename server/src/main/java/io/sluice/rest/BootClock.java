package io.sluice.rest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;

/** Linux's time since boot. Unlike the monotonic clock it counts a suspension, and unlike the wall clock it is never set. */
final class BootClock {
    private static final Path UPTIME = Path.of("/proc/uptime");

    private BootClock() {}

    /** Empty on other systems. */
    static OptionalLong millis() {
        try {
            String seconds = Files.readString(UPTIME).split(" ", 2)[0];
            return OptionalLong.of(Math.round(1_000 * Double.parseDouble(seconds)));
        } catch (IOException | NumberFormatException _) {
            return OptionalLong.empty();
        }
    }
}
