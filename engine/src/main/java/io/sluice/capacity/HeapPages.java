package io.sluice.capacity;

import io.sluice.os.Libc;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Touches the pages that G1's old generation will grow into, which it takes from the bottom of the heap. On a virtual machine the
 * first touch of 2 MB can take 5 ms, and would otherwise fall in a pause. Touching the whole heap would delay a start by seconds.
 */
public final class HeapPages {
    /** More than a pause moves there, which grows with the node. */
    private static final long AHEAD_BYTES =
            Math.max(64 << 20, Runtime.getRuntime().maxMemory() / 32);

    /** No file can be mapped during a step. */
    private static final long STEP_BYTES = 2 << 20;

    private static final int MADV_POPULATE_WRITE = 23;

    record Mapping(long start, long bytes) {
        static Mapping of(String line) {
            int dash = line.indexOf('-');
            long start = Long.parseUnsignedLong(line, 0, dash, 16);
            return new Mapping(start, Long.parseUnsignedLong(line, dash + 1, line.indexOf(' '), 16) - start);
        }
    }

    private HeapPages() {}

    public static void keepAhead() {
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
            if (LowPriority.LINUX && pool.getName().equals("G1 Old Gen"))
                Thread.ofPlatform().name("heap-pages").daemon().start(() -> follow(pool));
        }
    }

    private static void follow(MemoryPoolMXBean old) {
        try {
            long start = heapAmong(Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1))
                    .start();
            for (long touched = 0; ; Thread.sleep(Duration.ofSeconds(2))) {
                long wanted = Math.min(
                        old.getUsage().getUsed() + AHEAD_BYTES,
                        Runtime.getRuntime().totalMemory());
                for (; touched + STEP_BYTES <= wanted; touched += STEP_BYTES)
                    Libc.MADVISE.invokeExact(start + touched, STEP_BYTES, MADV_POPULATE_WRITE);
            }
        } catch (Throwable e) {
            LoggerFactory.getLogger(HeapPages.class).warn("cannot touch the heap ahead of its use", e);
        }
    }

    /** The largest writable one. Touching changes no byte, so a wrong guess does no harm. */
    static Mapping heapAmong(List<String> mappings) {
        return mappings.stream()
                .filter(line -> line.contains(" rw-p 00000000 00:00 0"))
                .map(Mapping::of)
                .max(Comparator.comparingLong(Mapping::bytes))
                .orElseThrow();
    }
}
