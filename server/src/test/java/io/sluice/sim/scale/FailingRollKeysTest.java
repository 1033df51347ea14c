package io.sluice.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.format.Keys;
import io.sluice.membership.OperatorOrder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The store fails two of the roll's three keys. */
final class FailingRollKeysTest {
    private ElectedCluster cluster;
    private MembershipPromises promises;
    private ElectedNode controller;
    private List<ElectedNode> others;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void everythingGoesOnWhileTheyCannotBeRead(int sound) {
        start(3, sound);
        fail(allBut(sound), _ -> false);
        cluster.world.every(20, () -> assertThat(cluster.nodes()).allMatch(FailingRollKeysTest::serves));
        cluster.world.runFor(100_000);
        CompletableFuture<Void> order =
                controller.member.order(new OperatorOrder.Drain(controller.name(), true), () -> true);
        cluster.await("an order is answered", 5_000, order::isDone);
        assertThat(order).isCompleted();
        awaitAChangeOfTheCatalog();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void restartedNodesServeWhileTheyTakeNoWrites(int nodes) {
        start(nodes, nodes);
        for (ElectedNode stopped : others) {
            restartWithoutWrites(stopped);
            cluster.await("all are vouched for", 5_000, cluster::allAreVouchedFor);
            cluster.await("every copy is back", 30_000, cluster::isWhole);
        }
        cluster.world.every(20, () -> assertThat(cluster.nodes()).allMatch(FailingRollKeysTest::serves));
        cluster.world.runFor(70_000);
        awaitAChangeOfTheCatalog();

        fail(_ -> false, _ -> false);
        cluster.world.runFor(20_000);
        assertThat(cluster.nodes())
                .allMatch(node -> cluster.roll().entry(node.name()).incarnation()
                        == node.settings.self().incarnation());
    }

    @Test
    void aNodeOnAnotherMachineWaitsForItsEntry() {
        start(3, 1);
        cluster.cutPower(others.getLast());
        ElectedNode replacement =
                cluster.start(others.getLast().name(), others.getLast().address());
        fail(_ -> false, allBut(0));
        assertThat(cluster.world.runUntil(() -> serves(replacement), 30_000)).isFalse();
    }

    /** A successor would raise the level by the stored entry. */
    @Test
    void aNodeThatGoesBackToAnOlderReleaseWaitsForItsEntry() {
        start(3, 1);
        cluster.highestLevel = 1;
        ElectedNode older = restartWithoutWrites(others.getLast());
        assertThat(cluster.world.runUntil(() -> serves(older), 30_000)).isFalse();
    }

    /** Its predecessor may have told a later controller that it has left this one. */
    @Test
    void aRestartedNodeThatHasNotReadTheRollWaitsForItsEntry() {
        start(3, 1);
        ElectedNode again = restartWithoutWrites(others.getLast());
        again.sized.storeFaults.refused = allBut(0);
        assertThat(cluster.world.runUntil(() -> serves(again), 30_000)).isFalse();
    }

    /** A known issue. An epoch that is under one key only could be given to a second controller. */
    @Test
    void nobodyIsElectedWhileTheyTakeNoWrites() {
        start(3, 1);
        fail(_ -> false, allBut(0));
        cluster.kill(controller);
        cluster.world.runFor(30_000);
        assertThat(others).allMatch(node -> serves(node) && !node.member.isController());
        fail(_ -> false, _ -> false);
        cluster.await("all are vouched for", 30_000, cluster::allAreVouchedFor);
    }

    /** A known issue, and why it stays: the nodes see the same whether or not others have taken their names by those two keys. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodesLoseTheirNamesWhileTheyCanBeNeitherReadNorWritten(boolean replaced) {
        start(3, 1);
        List<ElectedNode> first = cluster.nodes();
        fail(allBut(2), allBut(2));
        cluster.isolate(first, Wires.Fault.SILENT);
        for (ElectedNode node : replaced ? first : List.<ElectedNode>of())
            cluster.start(node.name(), node.name() + "-elsewhere").sized.storeFaults.unwritable =
                    Keys.ROLL.get(2)::equals;
        cluster.world.runFor(11_000);
        assertThat(first).allMatch(FailingRollKeysTest::serves);
        cluster.world.runFor(6_000);
        if (replaced)
            cluster.await(
                    "a namesake serves",
                    15_000,
                    () -> cluster.nodes().stream().anyMatch(node -> serves(node) && !first.contains(node)));
        assertThat(first).noneMatch(FailingRollKeysTest::serves);
        if (replaced) return;
        fail(_ -> false, _ -> false);
        cluster.await("all are vouched for", 15_000, cluster::allAreVouchedFor);
    }

    private void start(int nodes, long seed) {
        cluster = new ElectedCluster(new Shape(nodes, nodes, 10.0 * nodes, 120, 10), seed);
        promises = new MembershipPromises(cluster);
        cluster.highestLevel = 2;
        controller = cluster.settled().controller();
        others = cluster.nodes().stream()
                .filter(node -> !node.equals(controller))
                .toList();
    }

    private ElectedNode restartWithoutWrites(ElectedNode node) {
        cluster.kill(node);
        ElectedNode again = cluster.start(node.name(), node.address());
        fail(_ -> false, allBut(others.size() % Keys.ROLL.size()));
        return again;
    }

    private void awaitAChangeOfTheCatalog() {
        promises.changeCatalogThrough(cluster.nodes().getLast());
        cluster.await("a change is acknowledged", 3_000, () -> promises.acknowledgedChanges == 1);
    }

    private void fail(Predicate<String> reads, Predicate<String> writes) {
        for (ElectedNode node : cluster.nodes()) {
            node.sized.storeFaults.refused = reads;
            node.sized.storeFaults.unwritable = writes;
        }
    }

    private static Predicate<String> allBut(int sound) {
        return key -> Keys.ROLL.contains(key) && !key.equals(Keys.ROLL.get(sound));
    }

    private static boolean serves(ElectedNode node) {
        return node.leases().soleForMillis() >= 0;
    }
}
