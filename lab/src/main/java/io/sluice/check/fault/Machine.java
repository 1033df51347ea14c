package io.sluice.check.fault;

import io.sluice.check.history.Event;
import io.sluice.check.history.HistoryFile;
import io.sluice.launch.AllowedCores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Records each second in which this run's cores were all but full, or its disk stood still. That is a fault which nobody
 * injected. It asks Linux and not the nodes, so a node that stalls by itself gets no excuse.
 */
public final class Machine implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final long LATE_MICROS = 1_500_000;
    private static final double LEAST_IDLE_SHARE = 0.05;

    private record Ticks(long idle, long all) {}

    private final HistoryFile history;
    private final Path syncedFile;
    private final Set<String> cores =
            AllowedCores.read().stream().map(core -> "cpu" + core).collect(Collectors.toSet());
    private final AtomicLong overloadedMicros = new AtomicLong();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().factory());
    private long sampledAt = HistoryFile.now();
    private Ticks sampled = ticks();

    /** Starts at once. */
    public Machine(Path directory, HistoryFile history) throws IOException {
        this.history = history;
        syncedFile = directory.resolve("disk-probe");
        timer.scheduleWithFixedDelay(this::sample, PERIOD.toMillis(), PERIOD.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** So far. */
    public long overloadedMicros() {
        return overloadedMicros.get();
    }

    private void sample() {
        try {
            Files.write(syncedFile, new byte[1], StandardOpenOption.CREATE, StandardOpenOption.SYNC);
            Ticks ticks = ticks();
            long now = HistoryFile.now();
            if (now - sampledAt > LATE_MICROS
                    || ticks.idle - sampled.idle < LEAST_IDLE_SHARE * (ticks.all - sampled.all)) {
                history.add(new Event.Overload(sampledAt, now));
                overloadedMicros.addAndGet(now - sampledAt);
            }
            sampled = ticks;
            sampledAt = now;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A row is the core's name, then user, nice, system, idle, iowait, irq, softirq and steal. */
    private Ticks ticks() throws IOException {
        List<long[]> rows = Files.readAllLines(Path.of("/proc/stat")).stream()
                .map(line -> line.split(" +", -1))
                .filter(row -> cores.contains(row[0]))
                .map(row -> Arrays.stream(row, 1, 9).mapToLong(Long::parseLong).toArray())
                .toList();
        return new Ticks(
                rows.stream().mapToLong(row -> row[3] + row[4]).sum(),
                rows.stream().flatMapToLong(Arrays::stream).sum());
    }

    @Override
    public void close() {
        timer.close();
    }
}
