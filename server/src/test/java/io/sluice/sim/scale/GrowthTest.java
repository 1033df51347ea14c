package io.sluice.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.sim.scale.Figures.Step;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** The targets, at 1/25 scale and on one group. Time is simulated, so each run gives the same figures. */
final class GrowthTest {
    private static final Shape SMALL = Shape.standard(12, 16);
    private static final Shape GROUP = Shape.standard(4, 5);
    private static final long WAVE_TARGET_MILLIS = 1_300;
    static final List<Integer> SEEDS = List.of(1, 2, 3, 4, 5, 6, 7, 8);

    @Test
    void requestsKeepToFiveANodeAndATenthOfThatWhenIdle() {
        Growth growth = started(SMALL);
        Step steady = growth.run(90);
        assertThat(steady.requests()).isBetween(4.0 * SMALL.nodes(), 5.0 * SMALL.nodes());
        assertThat(steady.freshnessMillis()).isBetween(1_000L, 1_250L);
        assertThat(growth.idle().requests()).isLessThan(0.5 * SMALL.nodes());
    }

    /** Machines add about 40 ms to each. */
    @Test
    void theStoreAndTheLogLeaveSlackForAcknowledgmentsAndFreshness() {
        Growth growth = started(SMALL);
        growth.timeBulks();
        Step steady = growth.run(120);
        assertThat(steady.acknowledgmentMillis()).isBetween(150L, 240L);
        assertThat(steady.freshnessMillis()).isLessThan(1_150);
        assertThat(steady.requests()).isLessThan(5.0 * SMALL.nodes());
    }

    @Test
    void requestsKeepToFiveANodeWithSixteenShardsOnAWriter() {
        Growth growth = started(Shape.standard(4, 16));
        growth.run(120);
        Step steady = growth.run(120);
        assertThat(steady.requests()).isBetween(4.0 * 4, 5.0 * 4);
        assertThat(steady.freshnessMillis()).isBetween(1_000L, 1_250L);
    }

    /** The seeds are judged together, since any change to the protocol deals anew which of them miss. */
    @Test
    void aWaveOfLargeMergesJustMissesTheFreshnessTargetOnALinkOfOneGigabit() {
        Shape shape = new Shape(GROUP.nodes(), GROUP.shards(), GROUP.updates(), GROUP.cap(), 1);
        List<Step> waves =
                SEEDS.stream().map(seed -> started(shape, seed).mergeWave()).toList();
        waves.forEach(GrowthTest::assertHeld);
        assertThat(Collections.max(waves.stream().map(Step::freshnessMillis).toList()))
                .as("the worst freshness")
                .isLessThanOrEqualTo(1_400)
                .as("an expected failure. If it is fixed, require the target and take it off the known issues")
                .isGreaterThan(WAVE_TARGET_MILLIS);
    }

    @ParameterizedTest
    @FieldSource("SEEDS")
    void aWaveGivesWayWhenTheStoreThrottles(int seed) {
        Growth growth = started(GROUP, seed);
        growth.setCap(0.55 * GROUP.cap());
        Step wave = growth.mergeWave();
        assertThat(wave.throttled()).isPositive();
        assertHeld(wave);
        assertThat(wave.freshnessMillis()).isLessThanOrEqualTo(WAVE_TARGET_MILLIS);
    }

    @Test
    void aFailoverUnderACapBelowTheSteadyNeedIsNotDrownedInRetries() {
        Growth growth = started(SMALL);
        double cap = 45;
        growth.setCap(cap);
        growth.run(15);
        assertThat(growth.run(40).requests()).isLessThan(1.2 * cap);
        Step failover = growth.killWriter(15);
        assertThat(failover.requests()).isLessThan(1.6 * cap);
        assertThat(failover.writeGapMillis()).isBetween(500L, 6_000L);
        assertThat(failover.refusals()).isZero();
    }

    @Test
    void retriesKeepToAFewASecondOnEachNodeHoweverFarTheCapIsBelowWhatTheNodesWereTold() {
        Shape shape = new Shape(4, 6, GROUP.updates(), 3_000, GROUP.gigabits());
        Growth growth = started(shape);
        growth.setCap(10);
        growth.run(30);
        assertThat(growth.killWriter(10).requests()).isLessThan(20.0 * shape.nodes());
    }

    @Test
    void atHalfTheSteadyNeedRetriesDoNotMultiplyTheLoadAndNoReplicaRefuses() {
        for (Shape shape : List.of(SMALL, new Shape(4, 6, GROUP.updates(), 3_000, GROUP.gigabits()))) {
            Growth growth = started(shape);
            double cap = 2.25 * shape.nodes();
            growth.setCap(cap);
            Step falling = growth.run(20);
            Step steady = growth.run(40);
            Step failover = growth.killWriter(20);
            assertThat(steady.requests()).isLessThan(1.5 * cap);
            assertThat(failover.writeGapMillis()).isBetween(500L, 10_000L);
            assertThat(List.of(falling, steady, failover)).allSatisfy(step -> {
                assertThat(step.requests()).isLessThan(2 * cap);
                assertThat(step.refusals() + step.refusedWrites()).isZero();
            });
        }
    }

    /** The nodes need 18 requests a second. */
    @ParameterizedTest
    @FieldSource("SEEDS")
    void atAQuarterOfTheSteadyNeedWritesGiveWayAndNoReplicaRefuses(int seed) {
        Growth growth = started(new Shape(4, 6, GROUP.updates(), 3_000, GROUP.gigabits()), seed);
        growth.setCap(4.5);
        Step step = growth.run(120);
        assertThat(step.refusals()).isZero();
        assertThat(step.writeGapMillis()).isBetween(500L, 15_000L);
    }

    @Test
    void aZoneThatReturnsAndAFullRestartMoveNoCopy() {
        Growth growth = started(SMALL);
        List<Set<String>> before = growth.placement();
        Step lost = growth.loseZone(70);
        assertThat(lost.writeGapMillis()).isBetween(3_000L, 5_000L);
        assertThat(lost.refusals() + growth.regainZone().refusals()).isZero();
        assertThat(growth.restart().seconds()).isLessThan(10);
        assertThat(growth.placement()).isEqualTo(before);
    }

    /** Each node needs minutes for its copies, and gives all its streams to one at a time. */
    @Test
    void copiesThatWaitTheirTurnToLoadAreNotDropped() {
        Growth growth = started(new Shape(8, 10, GROUP.updates(), 2 * GROUP.cap(), 0.5));
        growth.mergeWave();
        Step wiped = growth.replaceZone();
        assertThat(wiped.seconds()).isGreaterThan(200);
        assertThat(growth.copiesDropped()).isZero();
    }

    private static Growth started(Shape shape) {
        return started(shape, 1);
    }

    private static Growth started(Shape shape, int seed) {
        Growth growth = new Growth(shape, seed);
        growth.start();
        growth.run(10);
        return growth;
    }

    private static void assertHeld(Step wave) {
        assertThat(wave.gigabytes()).isGreaterThan(GROUP.shards() * 4 * 6);
        assertThat(wave.seconds()).isLessThan(15 * 60);
        assertThat(wave.freshnessMillis()).isBetween(1_000L, 1_500L);
        assertThat(wave.lagMillis()).isLessThan(3_000);
        assertThat(wave.refusals() + wave.refusedWrites()).isZero();
    }
}
