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
final class SnapshotSimulationTest {
    private static final long COUNT = Long.getLong("sim.count", 12);

    @TempDir
    Path directory;

    @Test
    void pinsHoldUnderFaultsAndAreFreedAfterwards() {
        Queue<String> failures = new ConcurrentLinkedQueue<>();
        int restores = Seeds.of(COUNT).mapToInt(seed -> run(seed, failures)).sum();
        System.out.println(COUNT + " schedules checked " + restores + " restored indices");
        assertThat(failures.stream().limit(6))
                .as("%d of %d schedules", failures.size(), COUNT)
                .isEmpty();
        assertThat(restores).isPositive();
    }

    private int run(long seed, Queue<String> failures) {
        try {
            return new SnapshotSimulation(seed, directory.resolve("" + seed)).run();
        } catch (AssertionError | RuntimeException | IOException e) {
            failures.add("\nreplay with -Dtest=SnapshotSimulationTest -Dsim.count=1 -Dsim.first=" + seed + ": "
                    + Throwables.getStackTrace(e));
            return 0;
        }
    }
}
