package io.sluice.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.format.Roll;
import io.sluice.roll.StoredRoll;
import io.sluice.sim.SimFibers;
import io.sluice.sim.SimStore;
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

    /** A simulation cannot copy a process, so each half of the rule is shown by itself. */
    @ParameterizedTest
    @MethodSource("seeds")
    void ofTwoRunningCopiesOfAProcessOneWritesTheRollAndTheOtherStops(int seed) {
        ElectedCluster cluster = lone(seed);
        ElectedNode node = cluster.controller();
        for (int writes = 0; writes < 3; writes++) {
            long version = cluster.roll().version();
            cluster.await(
                    "a write of the roll",
                    34_000,
                    () -> cluster.roll() != null && cluster.roll().version() > version);
        }
        cluster.world.runFor(5_000);
        assertThat(serves(node)).isTrue();

        SimFibers copy = new SimFibers(cluster.world);
        SimStore store = new SimStore(cluster.world, cluster.site.bucket(), copy, new SimStore.Faults());
        Requests requests = new Bucket(copy, _ -> store, Bucket.PART_BYTES).requests(Priority.URGENT, () -> true);
        Roll last = cluster.roll();
        Roll next = new Roll(last.epoch(), last.version() + 1, last.entries(), 0, last.orders(), last.office());
        StoredRoll roll = new StoredRoll(copy);
        copy.start(() -> roll.replace(requests, roll.read(requests), next));
        cluster.await("the other's end", 3_000, () -> node.expulsion != null);

        assertThat(node.expulsion).contains("a clone of this machine");
        assertThat(serves(node)).isFalse();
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
