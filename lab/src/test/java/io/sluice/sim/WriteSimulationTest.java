package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.check.judge.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.lucene.util.IOUtils;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code -Dsim.first=S -Dsim.count=N} runs N schedules from seed S, on all cores. */
final class WriteSimulationTest {
    private static final long COUNT = Long.getLong("sim.count", 24);
    private static final int FAILURES_SHOWN = 8;

    @TempDir
    Path directory;

    @Test
    void writesAndTheCatalogKeepTheirPromisesUnderFaults() {
        Map<String, Long> judged = new ConcurrentSkipListMap<>();
        List<String> failures = Seeds.of(COUNT)
                .mapToObj(seed -> failureOf(seed, judged))
                .flatMap(Optional::stream)
                .toList();
        judged.values().removeIf(cases -> cases == 0);
        System.out.println(COUNT + " schedules judged " + judged);
        assertThat(failures.stream().limit(FAILURES_SHOWN))
                .as("%d of %d schedules", failures.size(), COUNT)
                .isEmpty();
        assertThat(judged)
                .containsKeys("follows_predecessor", "exact_state", "indexed_by_its_own_rules", "acknowledged_stays");
    }

    @Test
    void nothingThatARequestCausesBeginsAfterItsDeadline() {
        long cutShort = Seeds.of(COUNT / 2)
                .filter(seed -> {
                    try {
                        return new WriteSimulation(seed, directory.resolve("" + seed)).runLateRequests();
                    } catch (AssertionError | RuntimeException | IOException e) {
                        throw new AssertionError("replay with -Dsim.count=2 -Dsim.first=" + seed, e);
                    }
                })
                .count();
        assertThat(cutShort).as("bulks that were cut short").isPositive();
    }

    @Test
    void aSeedReplaysExactly() throws IOException {
        assertThat(steps(Seeds.FIRST, "first"))
                .isEqualTo(steps(Seeds.FIRST, "again"))
                .isNotEqualTo(steps(Seeds.FIRST + 1, "other"));
    }

    private long steps(long seed, String folder) throws IOException {
        WriteSimulation simulation = new WriteSimulation(seed, directory.resolve(folder));
        simulation.run();
        return simulation.steps();
    }

    private Optional<String> failureOf(long seed, Map<String, Long> judged) {
        String replay = "\nreplay with -Dtest=WriteSimulationTest -Dsim.count=1 -Dsim.first=" + seed + ": ";
        Path folder = directory.resolve("" + seed);
        try {
            Verdict verdict = new WriteSimulation(seed, folder).run();
            verdict.toJson()
                    .path("judged")
                    .forEachEntry((rule, cases) -> judged.merge(rule, cases.asLong(), Long::sum));
            IOUtils.deleteFilesIgnoringExceptions(folder);
            if (verdict.broken().isEmpty()) return Optional.empty();
            return Optional.of(
                    replay + verdict.broken() + "\n" + verdict.examples().getFirst());
        } catch (AssertionError | RuntimeException | IOException e) {
            return Optional.of(replay + Throwables.getStackTrace(e));
        }
    }
}
