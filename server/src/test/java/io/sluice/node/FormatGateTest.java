package io.sluice.node;

import static io.sluice.binary.Formats.CURRENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.sim.SimFibers;
import io.sluice.sim.World;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class FormatGateTest {
    private final World world = new World(1);
    private final SimFibers fibers = new SimFibers(world);
    private Optional<Map<String, Integer>> announced = Optional.empty();

    @Test
    void anOlderNodeThatKeepsRunningIsNamed() {
        announced = Optional.of(Map.of("old", CURRENT - 1, "same", CURRENT, "newer", CURRENT + 1));
        CompletableFuture<Void> passed = pass(true);
        world.runFor(20_000);
        assertThat(passed).isDone();
        assertThatThrownBy(passed::join).hasMessageContaining("the nodes [old] run an older release");
    }

    @Test
    void anUpgradeWaitsForTheCoordinatorAndForAKilledNodeToLeaveIt() {
        CompletableFuture<Void> passed = pass(true);
        world.runFor(60_000);
        announced = Optional.of(Map.of("killed", 1));
        world.runFor(4_000);
        assertThat(passed).isNotDone();
        announced = Optional.of(Map.of("same", CURRENT));
        world.runFor(16_000);
        assertThat(passed).isCompleted();
    }

    @Test
    void anOlderNodeHasTimeToReturnToACoordinatorThatHasJustStarted() {
        CompletableFuture<Void> passed = pass(true);
        world.runFor(60_000);
        announced = Optional.of(Map.of());
        world.runFor(10_000);
        announced = Optional.of(Map.of("old", CURRENT - 1));
        world.runFor(10_000);
        assertThat(passed).isCompletedExceptionally();
    }

    @Test
    void aCoordinatorThatStartsAgainMeanwhileGivesThemThatTimeAgain() {
        announced = Optional.of(Map.of());
        CompletableFuture<Void> passed = pass(true);
        world.runFor(10_000);
        announced = Optional.empty();
        world.runFor(10_000);
        announced = Optional.of(Map.of());
        world.runFor(10_000);
        assertThat(passed).isNotDone();
    }

    @Test
    void anEmptyBucketNeedsNoCoordinator() {
        CompletableFuture<Void> passed = pass(false);
        world.runFor(1_000);
        assertThat(passed).isCompleted();
    }

    private CompletableFuture<Void> pass(boolean bucketIsInUse) {
        return fibers.run(() -> new FormatGate(fibers, () -> announced).pass(bucketIsInUse));
    }
}
