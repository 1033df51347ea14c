package io.sluice.search.serve;

import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/** The files that this process has mapped, against the kernel's limit. A JVM that reaches it ends. */
record MemoryMappings(BufferPoolMXBean mapped, long limit) {
    static MemoryMappings ofThisProcess() {
        BufferPoolMXBean mapped = ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .filter(pool -> pool.getName().equals("mapped"))
                .findFirst()
                .orElseThrow();
        return new MemoryMappings(mapped, kernelLimit());
    }

    private static long kernelLimit() {
        try {
            return Long.parseLong(
                    Files.readAllLines(Path.of("/proc/sys/vm/max_map_count")).getFirst());
        } catch (IOException _) {
            // Only Linux has one.
            return Long.MAX_VALUE;
        }
    }

    /** Views that are held now may come to share no file with the copies, whose own must then fit beside them. */
    boolean areScarce() {
        return mapped.getCount() > limit / 5 * 2;
    }
}
