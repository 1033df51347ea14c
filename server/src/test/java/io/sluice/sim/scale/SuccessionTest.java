package io.sluice.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.ClusterAdmin;
import io.sluice.cluster.Layout;
import io.sluice.format.Keys;
import io.sluice.id.ShardId;
import io.sluice.membership.OperatorOrder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Faults at the instants when an office, a name or an order changes hands. The random ones of {@link ElectionFaultsTest} seldom meet
 * those.
 */
final class SuccessionTest {
    private final ElectedCluster cluster = new ElectedCluster(new Shape(6, 6, 60, 120, 10), 1);
    private final MembershipPromises promises = new MembershipPromises(cluster);
    private final ElectedNode controller = cluster.settled().controller();
    private final long epoch = cluster.layout().epoch();
    private final ShardId shard = cluster.site.shape().shardIds().getFirst();

    private final List<ElectedNode> others =
            cluster.nodes().stream().filter(node -> !node.equals(controller)).toList();

    private final ElectedNode subject = others.getFirst();
    private final ElectedNode asked = others.getLast();

    @Test
    void aNodeThatIsCountedOutForAnInstantReadsTheChangeThatPassedItBy() {
        cluster.isolate(List.of(subject), Wires.Fault.REFUSED);
        cluster.await("it is counted out", 500, () -> !asked.member.layout().isAlive(subject.name()));
        long before = asked.catalog.current().version();
        promises.changeCatalogThrough(asked);
        cluster.await("the change is made", 500, () -> asked.catalog.current().version() > before);
        cluster.world.runFor(50);
        assertThat(subject.leases().isLiveMember()).as("it has noticed nothing").isTrue();
        cluster.heal();
        cluster.await("it is acknowledged", 5_000, () -> promises.acknowledgedChanges == 1);
        assertThat(subject.catalog.current().version()).isGreaterThan(before);
    }

    /** A candidate calls nodes where an old roll has them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aProcessConfirmsNoChangeForItsNamesake(boolean hadTheName) {
        if (hadTheName) cluster.isolate(List.of(subject), Wires.Fault.REFUSED);
        // It must not read that it has lost the name, and end.
        subject.sized.storeFaults.refused = Keys.ROLL::contains;
        ElectedNode second = cluster.start(subject.name(), "elsewhere");
        cluster.world.runFor(hadTheName ? 8_000 : 2_000);
        ElectedNode member = hadTheName ? second : subject;
        ElectedNode outsider = hadTheName ? subject : second;
        cluster.heal();

        cluster.world.every(1, () -> asked.plug.addresses.put(subject.name(), outsider.address()));
        for (int i = 0; i < 5; i++) {
            promises.changeCatalogThrough(asked);
            cluster.world.runFor(700);
        }
        assertThat(member.leases().isLiveMember()).isTrue();
        cluster.kill(outsider);
        promises.changeCatalogThrough(controller);
        cluster.await("a change is acknowledged", 3_000, () -> promises.acknowledgedChanges > 0);
    }

    @Test
    void aControllerThatLeavesItsOwnLayoutIsAStrayFromThatInstant() {
        cluster.wires.delayBetween = (from, to) -> from.equals(to) && to.equals(controller.address()) ? 200_000 : 0;
        for (ElectedNode node : others) {
            node.member.onChange(layout -> {
                if (!layout.nodes().containsKey(controller.name()))
                    cluster.world.after(
                            0, () -> assertThat(node.leases().mayHaveStrays()).isTrue());
            });
        }
        cluster.await(
                "it has given itself up",
                90_000,
                () -> !asked.member.layout().nodes().containsKey(controller.name()));
        assertThat(controller.leases().isKnown()).isTrue();
        cluster.world.runFor(100);
    }

    @Test
    void aNodeThatIsStillJoiningAcknowledgesOnlyWhatAllHave() {
        ElectedNode added = cluster.start(ElectedCluster.name(9), ElectedCluster.name(9));
        cluster.await("it has read the catalog", 2_000, () -> added.catalog != null);
        assertThat(added.member.isMember()).isFalse();
        CompletableFuture<Long> change = added.changeCatalog();
        cluster.await("it is acknowledged", 10_000, change::isDone);
        assertThat(cluster.nodes()).allMatch(node -> node.catalog.current().version() >= change.join());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeOutOfReachOfTheOthersAcknowledgesNothingAndLeavesThemTheOffice(boolean restarted) {
        if (restarted) cluster.kill(subject);
        ElectedNode alone = restarted ? cluster.start(subject.name(), subject.address()) : subject;
        cluster.isolate(List.of(alone), Wires.Fault.SILENT);
        cluster.world.runFor(1_000);
        CompletableFuture<Long> change = alone.changeCatalog();
        // Long enough for it to be dropped.
        cluster.world.runFor(90_000);
        assertThat(change).isNotDone();
        assertThat(alone.leases().isLiveMember()).isFalse();
        assertThat(alone.member.isMember()).as("which /_ready asks").isFalse();
        assertThat(cluster.layout().epoch()).isEqualTo(epoch);
        cluster.heal();
        cluster.await("it is back", 15_000, () -> alone.leases().isLiveMember());
    }

    @Test
    void aCloneDoesNotTakeAnOutageOfTheStoreForTheEndOfItsCluster() {
        ElectedNode clone = cluster.start(controller.name(), "elsewhere");
        cluster.isolate(List.of(clone), Wires.Fault.SILENT);
        cluster.world.every(20, () -> assertThat(clone.leases().soleForMillis()).isNegative());
        cluster.world.runFor(3_000);
        cluster.nodes().forEach(node -> node.sized.storeFaults.cutOffUntil = cluster.world.now() + 10_000);
        cluster.world.runFor(60_000);
        assertThat(cluster.layout().epoch()).isEqualTo(epoch);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void oneFailingKeyStopsNoElectionNoRestartAndNoSearch(int key) {
        cluster.kill(controller);
        cluster.world.every(10, () -> {
            cluster.nodes().forEach(node -> {
                node.sized.storeFaults.refused = Keys.ROLL.get(key)::equals;
                node.sized.storeFaults.unwritable = Keys.ROLL.get(key)::equals;
            });
            assertThat(others).allMatch(node -> node.leases().soleForMillis() >= 0);
        });
        awaitASuccessor();
        cluster.startAll();
        cluster.await("all are vouched for", 5_000, cluster::allAreVouchedFor);
        cluster.world.runFor(30_000);
    }

    @Test
    void aPauseOfTheWholeMachineIsNobodysSilence() {
        forbidVerdicts();
        // Probes are then on their way, and the controller wakes before their answers can come.
        others.forEach(node -> node.sized.fibers.pause(61_000, false));
        cluster.world.runFor(600);
        controller.sized.fibers.pause(60_000, false);
        cluster.world.runFor(80_000);
        assertThat(cluster.allAreVouchedFor()).isTrue();
    }

    @Test
    void aSuccessorWhoseCallsAreSlowConvictsNoLiveNode() {
        forbidVerdicts();
        cluster.kill(controller);
        long until = cluster.world.now() + 10_000;
        cluster.wires.delay =
                _ -> cluster.world.now() < until ? cluster.world.random().nextLong(600, 1_900) : 0;
        cluster.world.runFor(30_000);
        assertThat(cluster.allAreVouchedFor()).isTrue();
    }

    @Test
    void theLastToBeHeardAfterAStallOfAllIsNotGone() {
        forbidVerdicts();
        others.forEach(node -> node.sized.fibers.pause(node.equals(asked) ? 2_900 : 1_450, false));
        cluster.world.runFor(15_000);
        assertThat(cluster.allAreVouchedFor()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNodeThatReturnsAndIsLostWithTheControllerIsCountedOutAgain(boolean killed) {
        cluster.kill(subject);
        cluster.await("it is counted out", 500, () -> !cluster.layout().isAlive(subject.name()));
        cluster.world.runFor(1_000);
        ElectedNode again = cluster.start(subject.name(), subject.address());
        // Only one other node hears of its return.
        List<String> told = List.of(again.address(), asked.address());
        cluster.wires.losesCall = (from, to) -> from.equals(controller.address()) && !told.contains(to);
        cluster.await("it is back", 1_500, () -> asked.member.layout().isAlive(again.name()));
        cluster.kill(controller);
        if (killed) cluster.kill(again);
        else cluster.cutPower(again);
        awaitASuccessor();
        cluster.await(
                "it is counted out again",
                killed ? 300 : 3_100,
                () -> !asked.member.layout().isAlive(again.name()));
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 90})
    void aControllerThatWakesUndoesNoOrderOfItsSuccessor(int seconds) {
        controller.sized.fibers.pause(seconds * 1_000L, false);
        awaitASuccessor();
        order(drain(true), 5_000);
        cluster.world.every(100, () -> assertThat(isDraining()).isTrue());
        cluster.world.runFor(seconds * 1_000L + 20_000);
        assertThat(controller.leases().isLiveMember()).isTrue();
    }

    @Test
    void aDrainAndItsEndEachOutlastAHandOver() {
        for (boolean draining : List.of(true, false)) {
            ElectedNode leaving = cluster.controller();
            CompletableFuture<Void> left =
                    leaving.member.order(drain(draining), () -> true).thenCompose(_ -> leaving.member.leave());
            cluster.await("it has left", 20_000, left::isDone);
            assertThat(left).isCompleted();
            cluster.kill(leaving);
            cluster.world.runFor(10_000);
            assertThat(isDraining()).isEqualTo(draining);
        }
    }

    @Test
    void anOrderWaitsForNoPausedNode() {
        others.get(1).sized.fibers.pause(10_000, false);
        order(drain(true), 1_000);
        assertThat(isDraining()).isTrue();
    }

    @Test
    void anOrderThatWasOvertakenIsSentAgainWhileItsSenderWaits() {
        CompletableFuture<Void> slow = holdUp(drain(true), 2_000, new AtomicBoolean(true));
        order(drain(false), 1_000);
        cluster.await("the first is answered", 5_000, slow::isDone);
        assertThat(slow).isCompleted();
        assertThat(isDraining()).isTrue();
    }

    @Test
    void aMoveThatWasHeldUpForAWholeTermIsNotMade() {
        AtomicBoolean waits = new AtomicBoolean(true);
        var _ = holdUp(new OperatorOrder.MoveCopies(List.of(swap())), 200_000, waits);
        waits.set(false);
        cluster.isolate(List.of(controller), Wires.Fault.SILENT);
        awaitASuccessor();
        cluster.heal();
        cluster.settled();
        // The office can then go only to the node that the order is on its way to.
        others.forEach(node -> node.sized.storeFaults.unwritable = Keys.ROLL::contains);
        cluster.kill(cluster.controller());
        cluster.await("the first is in office again", 30_000, controller.member::isController);
        cluster.world.every(100, () -> assertThat(placed().goal().pin()).isEqualTo(Layout.Pin.NONE));
        cluster.world.runFor(210_000);
        assertThat(controller.member.isController()).isTrue();
    }

    @Test
    void ifOneMoveIsRefusedNoneStarts() {
        Layout.Assignment before = placed();
        CompletableFuture<Void> given = asked.member.order(
                new OperatorOrder.MoveCopies(List.of(swap(), new ClusterAdmin.Move(shard, "nowhere", subject.name()))),
                () -> true);
        cluster.world.runFor(20_000);
        assertThat(given.exceptionNow()).hasMessageContaining("nowhere");
        assertThat(placed()).isEqualTo(before);
    }

    private void forbidVerdicts() {
        for (ElectedNode watcher : cluster.nodes()) {
            watcher.member.onChange(layout ->
                    cluster.world.after(0, () -> assertThat(others).allMatch(node -> layout.isAlive(node.name()))));
        }
    }

    private void awaitASuccessor() {
        cluster.await(
                "there is a new controller", 10_000, () -> cluster.layout().epoch() > epoch);
    }

    private void order(OperatorOrder order, long withinMillis) {
        CompletableFuture<Void> given = asked.member.order(order, () -> true);
        cluster.await("the order is answered", withinMillis, given::isDone);
        assertThat(given).isCompleted();
    }

    private CompletableFuture<Void> holdUp(OperatorOrder order, long millis, AtomicBoolean clientWaits) {
        cluster.wires.delay = action -> action.name().equals("members/order") ? millis : 0;
        CompletableFuture<Void> held = asked.member.order(order, clientWaits::get);
        cluster.world.runFor(500);
        cluster.wires.delay = _ -> 0;
        return held;
    }

    private OperatorOrder drain(boolean draining) {
        return new OperatorOrder.Drain(subject.name(), draining);
    }

    private boolean isDraining() {
        return cluster.layout().nodes().get(subject.name()).draining();
    }

    private ClusterAdmin.Move swap() {
        return new ClusterAdmin.Move(
                shard, placed().primary(), placed().replicas().getFirst());
    }

    private Layout.Assignment placed() {
        return cluster.layout().shards().get(shard);
    }
}
