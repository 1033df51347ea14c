package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.binary.AtFeatureLevel;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@code -Dsim.first=S -Dsim.count=N} runs N schedules from seed S, on all cores. */
final class SimulationTest {
    private static final long FIRST = Long.getLong("sim.first", 0);
    private static final long COUNT = Long.getLong("sim.count", 500);
    private static final int FAILURES_SHOWN = 12;

    @Test
    void promisesHoldUnderFaultsAndTheClusterThenRecovers() {
        requireNoFailure(COUNT, Simulation::new);
    }

    @Test
    void theyAlsoHoldWhenLogSlotsLeaveEarly() {
        requireNoFailure(Math.ceilDiv(COUNT, 5), seed -> new Simulation(seed).withRequestsToSpare());
    }

    @Test
    void theyAlsoHoldWhenPublishingStalls() {
        requireNoFailure(Math.ceilDiv(COUNT, 5), seed -> new Simulation(seed).withStalledPublishing());
    }

    @Test
    @AtFeatureLevel(3)
    void theyAlsoHoldOnThePathsForManyShards() {
        requireNoFailure(Math.ceilDiv(COUNT, 5), Simulation::asIfOfManyShards);
    }

    @Test
    void theyAlsoHoldWhenCopiesOpenBeforeTheirFilesAreWhole() {
        AtomicInteger opened = new AtomicInteger();
        requireNoFailure(Math.ceilDiv(COUNT, 5), seed -> Simulation.ofPartialCopies(seed, opened::incrementAndGet));
        assertThat(opened).hasValueGreaterThanOrEqualTo((int) (COUNT / 50));
    }

    @Test
    void aScheduleThatOnceBrokeARefreshKeepsThem() {
        assertThat(failureOf(1_007_212, Simulation::new)).isEmpty();
    }

    private static void requireNoFailure(long count, LongFunction<Simulation> schedules) {
        List<AssertionError> failures = LongStream.range(FIRST, FIRST + count)
                .parallel()
                .mapToObj(seed -> failureOf(seed, schedules))
                .flatMap(Optional::stream)
                .toList();
        if (failures.isEmpty()) return;
        String some = failures.stream()
                .limit(FAILURES_SHOWN)
                .map(Throwable::getMessage)
                .collect(Collectors.joining("\n"));
        throw new AssertionError(failures.size() + " of " + count + " schedules failed:\n" + some, failures.getFirst());
    }

    @Test
    void aSeedReplaysExactly() {
        assertThat(new Simulation(FIRST).run())
                .isEqualTo(new Simulation(FIRST).run())
                .isNotEqualTo(new Simulation(FIRST + 1).run());
    }

    private static Optional<AssertionError> failureOf(long seed, LongFunction<Simulation> schedules) {
        try {
            schedules.apply(seed).run();
            return Optional.empty();
        } catch (AssertionError | RuntimeException e) {
            return Optional.of(new AssertionError(
                    "replay with -Dtest=SimulationTest -Dsim.count=1 -Dsim.first=" + seed + ": " + e, e));
        }
    }
}
