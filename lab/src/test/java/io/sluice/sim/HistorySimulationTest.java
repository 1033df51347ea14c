package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code -Dsim.first=S -Dsim.count=N} runs N schedules from seed S, on all cores. */
final class HistorySimulationTest {
    private static final long COUNT = Long.getLong("sim.count", 8);

    @TempDir
    Path directory;

    @Test
    void everyRetainedInstantComesBackAndIsFreedAfterwards() {
        Queue<String> failures = new ConcurrentLinkedQueue<>();
        int branches = Seeds.of(COUNT).mapToInt(seed -> run(seed, failures)).sum();
        System.out.println(COUNT + " schedules checked " + branches + " rewinds and clones");
        assertThat(failures.stream().limit(6))
                .as("%d of %d schedules", failures.size(), COUNT)
                .isEmpty();
        assertThat(branches).isPositive();
    }

    private int run(long seed, Queue<String> failures) {
        try {
            return new HistorySimulation(seed, directory.resolve("" + seed)).run();
        } catch (AssertionError | RuntimeException | IOException e) {
            failures.add("\nreplay with -Dtest=HistorySimulationTest -Dsim.count=1 -Dsim.first=" + seed + ": "
                    + Throwables.getStackTrace(e));
            return 0;
        }
    }
}
