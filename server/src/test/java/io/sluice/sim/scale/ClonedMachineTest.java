package io.sluice.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A node is started on a clone of a lone node's machine, which reaches the bucket but not its original. */
final class ClonedMachineTest {
    /** As with 127.0.0.1, or in a network of its own. */
    private static final String SAME_HOST = ElectedCluster.name(0) + ":1";

    @Test
    void aCloneOfTheDiskNeverServesBesideItsOriginal() {
        assertThat(bothServe(false, SAME_HOST)).isFalse();
        assertThat(bothServe(false, "clone")).isFalse();
    }

    @Test
    void aCloneOfTheMemoryAtAnotherAddressNeverServesBesideItsOriginal() {
        assertThat(bothServe(true, "clone")).isFalse();
    }

    @Test
    void aCloneOfTheMemoryWithTheSameHostPassesForARestart() {
        assertThat(bothServe(true, SAME_HOST))
                .as("an expected failure. If it is fixed, require false and take it off the known issues")
                .isTrue();
    }

    private static boolean bothServe(boolean withMemory, String address) {
        ElectedCluster cluster = new ElectedCluster(new Shape(1, 2, 10, 3_000, 10), 1);
        cluster.settled();
        ElectedNode original = cluster.controller();
        if (withMemory) cluster.cloneMemory(original, address);
        cluster.isolate(List.of(original), Wires.Fault.REFUSED);
        cluster.start(original.name(), address);
        return cluster.world.runUntil(() -> cluster.nodes().size() == 2 && cluster.allAreVouchedFor(), 60_000);
    }
}
