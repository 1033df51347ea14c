package io.sluice.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is started on a clone of a lone node's machine, which reaches the bucket but not its original. */
final class ClonedMachineTest {
    /** As with 127.0.0.1, or in a network of its own. */
    private static final String SAME_HOST = ElectedCluster.name(0) + ":1";

    static IntStream seeds() {
        return IntStream.range(0, 20);
    }

    @Test
    void aCloneOfTheDiskNeverServesBesideItsOriginal() {
        assertThat(bothServe(lone(1), SAME_HOST)).isFalse();
        assertThat(bothServe(lone(1), "clone")).isFalse();
    }

    @Test
    void aCloneOfTheMemoryAtAnotherAddressNeverServesBesideItsOriginal() {
        ElectedCluster cluster = lone(1);
        cluster.cloneMemory(cluster.controller(), "clone");
        assertThat(bothServe(cluster, "clone")).isFalse();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theOriginalStopsBeforeACloneOfItsMemoryWithTheSameHostServes(int seed) {
        ElectedCluster cluster = lone(seed);
        ElectedNode original = cluster.controller();
        cluster.world.runFor(cluster.world.random().nextLong(4_000));
        cluster.cloneMemory(original, SAME_HOST);
        assertThat(bothServe(cluster, SAME_HOST)).isFalse();
        assertThat(original.expulsion).contains("a clone of this machine");
        assertThat(serves(cluster.node(SAME_HOST))).isTrue();
    }

    /** As from a template of a virtual machine that was saved with the node stopped. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCloneFromBeforeTheOriginalsRunWaitsOutItsLease(boolean originalLosesTheStore) {
        ElectedCluster cluster = lone(1);
        ElectedNode first = cluster.controller();
        cluster.kill(first);
        cluster.cloneMemory(first, SAME_HOST);
        ElectedNode original = cluster.settled().controller();
        if (originalLosesTheStore) original.sized.storeFaults.cutOffUntil = Long.MAX_VALUE;
        assertThat(bothServe(cluster, SAME_HOST)).isFalse();
        assertThat(serves(originalLosesTheStore ? cluster.node(SAME_HOST) : original))
                .isTrue();
    }

    @Test
    void aCloneOfARunningNodeThatHasLostTheStorePassesForARestart() {
        ElectedCluster cluster = lone(1);
        cluster.cloneMemory(cluster.controller(), SAME_HOST);
        cluster.controller().sized.storeFaults.cutOffUntil = Long.MAX_VALUE;
        assertThat(bothServe(cluster, SAME_HOST))
                .as("an expected failure. If it is fixed, require false and take it off the known issues")
                .isTrue();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aTrueRestartServesInTime(int seed) {
        ElectedCluster cluster = lone(seed);
        cluster.kill(cluster.controller());
        cluster.startAll();
        // The target is 10 s, of which a real process needs some to start.
        cluster.await("it serves", 7_000, () -> cluster.allAreVouchedFor() && cluster.isWhole());
    }

    private static ElectedCluster lone(int seed) {
        return new ElectedCluster(new Shape(1, 2, 10, 3_000, 10), seed).settled();
    }

    private static boolean bothServe(ElectedCluster cluster, String address) {
        ElectedNode original = cluster.controller();
        cluster.isolate(List.of(original), Wires.Fault.REFUSED);
        ElectedNode clone = cluster.start(original.name(), address);
        return cluster.world.runUntil(() -> serves(original) && serves(clone), 60_000);
    }

    /** Its copies answer while it has a layout and the name to itself, and it acknowledges changes while it is vouched for. */
    private static boolean serves(ElectedNode node) {
        return node.member.layout().isAlive(node.name())
                && (node.leases().soleForMillis() >= 0 || node.leases().isLiveMember());
    }
}
