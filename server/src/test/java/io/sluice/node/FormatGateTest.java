package io.sluice.node;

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
        announced = Optional.of(Map.of("old", 1, "same", 2, "newer", 3));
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
        announced = Optional.of(Map.of("same", 2));
        world.runFor(1_000);
        assertThat(passed).isCompleted();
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
