package io.sluice.node;

import io.sluice.binary.Crc32c;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The numbers that tell the runs of a node's process apart. The upper half stands for the lock on the node's folder, which one
 * process holds at a time. So a run that shares it with an earlier one shows that the earlier has ended. The same name, address
 * and files do not show that, since a machine can be cloned.
 */
final class Incarnations {
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

    /** Reports are numbered upward from an incarnation, so it leaves them room. */
    private static final long PLACES = 1L << 30;

    private Incarnations() {}

    /** For a process that has locked that file. */
    static long next(Path lock) {
        return placeOf(lock) << Integer.SIZE | ThreadLocalRandom.current().nextLong(1, 1L << Integer.SIZE);
    }

    private static long placeOf(Path lock) {
        try {
            Object file = Files.readAttributes(lock, BasicFileAttributes.class).fileKey();
            if (file != null)
                return Math.floorMod(
                        Crc32c.of((Files.readString(BOOT_ID) + file).getBytes(StandardCharsets.UTF_8)), PLACES);
        } catch (IOException _) {
            // Only Linux names its boots. Elsewhere every start counts as one on another machine.
        }
        return ThreadLocalRandom.current().nextLong(PLACES);
    }
}
