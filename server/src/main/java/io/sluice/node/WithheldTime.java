package io.sluice.node;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Of the processor time that a virtual machine has lately asked for, the share that its host gave to others. Only Linux tells, as
 * <i>steal</i>. For one thread.
 */
final class WithheldTime {
    private static final long READ_EVERY_MILLIS = 5_000;
    private static final double KEPT_EACH_READING = 0.75;

    /** An idle machine waits a little each time that it wakes, which says nothing of a busy one. So some idle time counts as given. */
    private static final double WEIGHT_OF_IDLE_TIME = 0.1;

    /** Most hosts withhold a tenth or so, and their nodes should stay equal. */
    private static final double LEAST_SHARE = 0.25;

    private final Supplier<@Nullable String> totals;
    private long @Nullable [] last;
    private long dueMillis = Long.MIN_VALUE;
    private double withheld;
    private double asked;

    /** @param totals gives the first line of {@code /proc/stat}, or null */
    WithheldTime(Supplier<@Nullable String> totals) {
        this.totals = totals;
    }

    static WithheldTime ofThisMachine() {
        return new WithheldTime(() -> {
            try (BufferedReader lines = Files.newBufferedReader(Path.of("/proc/stat"))) {
                return lines.readLine();
            } catch (IOException _) {
                return null;
            }
        });
    }

    double share(long nowMillis) {
        if (nowMillis >= dueMillis) {
            dueMillis = nowMillis + READ_EVERY_MILLIS;
            read();
        }
        return withheld > LEAST_SHARE * asked ? withheld / asked : 0;
    }

    private void read() {
        String line = totals.get();
        if (line == null || !line.matches("cpu( +\\d{1,18}){8,} *")) return;
        // User, nice, system, idle, waiting for a disk, interrupts, soft interrupts and steal.
        long[] now =
                Arrays.stream(line.split(" +"), 1, 9).mapToLong(Long::parseLong).toArray();
        long[] before = last;
        last = now;
        if (before == null) return;
        withheld = KEPT_EACH_READING * withheld + (double) Math.max(0, now[7] - before[7]);
        asked *= KEPT_EACH_READING;
        for (int i = 0; i < now.length; i++)
            asked += (i == 3 || i == 4 ? WEIGHT_OF_IDLE_TIME : 1) * (double) Math.max(0, now[i] - before[i]);
    }
}
