package io.sluice.node;

import io.sluice.binary.Crc32c;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * The numbers that tell the runs of a node's process apart. The upper half stands for the lock on the node's folder, which one
 * process holds at a time. So a run that shares it with an earlier one shows that the earlier has ended. The same name, address
 * and files do not show that, since a machine can be cloned.
 */
final class Incarnations {
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

    /** Reports are numbered upward from an incarnation, so it leaves them room. */
    private static final long PLACES = 1L << 30;

    /** A process that keeps failing before it joins pushes out the run that the roll has. The next then waits as after a reboot. */
    private static final int KEPT_RUNS = 64;

    private Incarnations() {}

    /**
     * Adds a run to a folder's list, and returns those before it. It need not be durable, since it counts only until a reboot. A list
     * that is missing or damaged reads as empty. One that cannot be written only makes the next start wait longer.
     */
    static List<Long> record(Path list, long run) {
        List<Long> earlier = read(list);
        Path next = list.resolveSibling(list.getFileName() + ".next");
        try {
            Files.write(
                    next,
                    Stream.concat(Stream.of(run), earlier.stream())
                            .limit(KEPT_RUNS)
                            .map(String::valueOf)
                            .toList());
            Files.move(next, list, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LoggerFactory.getLogger(Incarnations.class).warn("cannot write {}: {}", list, e.toString());
        }
        return earlier;
    }

    private static List<Long> read(Path list) {
        try {
            return Files.readAllLines(list).stream().map(Long::valueOf).toList();
        } catch (IOException | NumberFormatException _) {
            return List.of();
        }
    }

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
