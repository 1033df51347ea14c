package io.sluice.capacity;

import io.sluice.os.Libc;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Semaphore;
import javax.management.NotificationEmitter;
import org.slf4j.LoggerFactory;

/**
 * Touches the pages that G1's old generation will grow into, which it takes from the bottom of the heap. On a virtual machine the
 * first touch of 2 MB can take 5 ms, and would otherwise fall in a pause. Touching the whole heap would delay a start by seconds.
 */
public final class HeapPages {
    /** More than a pause of a warm node moves there, which grows with the node. */
    private static final long LEAST_AHEAD_BYTES =
            Math.max(64 << 20, Runtime.getRuntime().maxMemory() / 32);

    /** While caches fill, a pause moves hundreds of megabytes, and up to three times what the last did. */
    private static final int PAUSES_AHEAD = 4;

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
            Semaphore pauses = pauses();
            long ahead = LEAST_AHEAD_BYTES;
            for (long touched = 0, before = old.getUsage().getUsed(); ; pauses.acquire()) {
                pauses.drainPermits();
                long used = old.getUsage().getUsed();
                // It never shrinks, since large arrays that soon die also push the next pause's survivors up.
                ahead = Math.max(ahead, PAUSES_AHEAD * (used - before));
                long wanted = Math.min(used + ahead, Runtime.getRuntime().totalMemory());
                before = used;
                for (; touched + STEP_BYTES <= wanted; touched += STEP_BYTES)
                    Libc.MADVISE.invokeExact(start + touched, STEP_BYTES, MADV_POPULATE_WRITE);
            }
        } catch (Throwable e) {
            LoggerFactory.getLogger(HeapPages.class).warn("cannot touch the heap ahead of its use", e);
        }
    }

    /** It gets a permit after each. */
    private static Semaphore pauses() {
        Semaphore pauses = new Semaphore(0);
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans())
            ((NotificationEmitter) collector).addNotificationListener((_, _) -> pauses.release(), null, null);
        return pauses;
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
