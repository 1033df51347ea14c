package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code -Dsim.first=S -Dsim.count=N} runs N schedules from seed S, on all cores. */
final class RebuildSimulationTest {
    private static final long COUNT = Long.getLong("sim.count", 12);

    @TempDir
    Path directory;

    @Test
    void theTargetShowsExactlyItsSourceFromTheSwitchOn() {
        check(false);
    }

    @Test
    void theTargetRefusesTheStaleWritesThatItsSourceDoes() {
        check(true);
    }

    private void check(boolean remembers) {
        List<String> failures = Seeds.of(COUNT)
                .mapToObj(seed -> failureOf(seed, remembers))
                .flatMap(Optional::stream)
                .toList();
        assertThat(failures.stream().limit(6))
                .as("%d of %d schedules", failures.size(), COUNT)
                .isEmpty();
    }

    private Optional<String> failureOf(long seed, boolean remembers) {
        try {
            new RebuildSimulation(seed, directory.resolve("" + seed), remembers).run();
            return Optional.empty();
        } catch (AssertionError | RuntimeException | IOException e) {
            return Optional.of("\nreplay with -Dtest=RebuildSimulationTest -Dsim.count=1 -Dsim.first=" + seed + ": "
                    + Throwables.getStackTrace(e));
        }
    }
}
