package io.sluice.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.ClusterAdmin;
import io.sluice.cluster.Layout;
import io.sluice.format.Keys;
import io.sluice.format.Roll;
import io.sluice.id.ShardId;
import io.sluice.membership.ClusterMember;
import io.sluice.membership.OperatorOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The election, membership and orders of {@link ClusterMember}, with the real planner and replication. */
final class ElectionTest {
    private static final String FIRST = ElectedCluster.name(0);

    private ElectedCluster cluster;
    private MembershipPromises promises;

    private void start(int nodes, long seed) {
        cluster = new ElectedCluster(new Shape(nodes, nodes, 10.0 * nodes, 10.0 * Math.max(12, nodes), 10), seed);
        promises = new MembershipPromises(cluster);
        cluster.settled();
    }

    private long epoch() {
        cluster.await("the roll's keys agree", 10_000, () -> cluster.roll() != null);
        return cluster.roll().epoch();
    }

    private void run(int seconds) {
        cluster.world.runFor(seconds * 1_000L);
    }

    private ElectedNode bystander() {
        return cluster.nodes().stream()
                .filter(node -> !node.member.isController() && !node.equals(cluster.writer()))
                .toList()
                .getLast();
    }

    private CompletableFuture<Void> order(OperatorOrder order) {
        CompletableFuture<Void> given = bystander().member.order(order, () -> true);
        cluster.await("the order is answered", 30_000, given::isDone);
        return given;
    }

    private void restartAll() {
        cluster.nodes().forEach(cluster::kill);
        cluster.settled();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 12})
    void writesResumeInTime(int nodes) {
        start(nodes, 1);
        for (Mishap mishap : Mishap.values()) {
            // Two of three nodes are a majority, which may as well be at work behind a partition.
            if (nodes == 3 && mishap.name().endsWith("AND_CONTROLLER") && mishap != Mishap.KILL_WRITER_AND_CONTROLLER)
                continue;
            assertThat(mishap.befall(cluster)).as("%s", mishap).isLessThanOrEqualTo(mishap.targetMillis);
            Mishap.recover(cluster);
        }
    }

    @Test
    void aCrowdThatStartsAtOnceElectsOneController() {
        cluster = new ElectedCluster(new Shape(100, 10, 1, 1_000, 10), 1);
        cluster.startAll();
        cluster.await("all are vouched for", 10_000, cluster::allAreVouchedFor);
        assertThat(epoch()).isOne();
    }

    @Test
    void anIdleClusterSpendsHalfARequestASecondOnTheRoll() {
        start(12, 1);
        cluster.sellers.setWriting(false);
        int[] reads = {0};
        cluster.nodes()
                .forEach(node -> node.sized.storeFaults.refused = key -> Keys.ROLL.contains(key) && ++reads[0] < 0);
        Roll before = cluster.roll();
        run(100);
        assertThat(reads[0]).isBetween(40, 56);
        assertThat(cluster.roll()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 20, 90})
    void anOutageOfTheStoreChangesNoController(int seconds) {
        start(6, seconds);
        long epoch = epoch();
        cluster.nodes().forEach(node -> node.sized.storeFaults.cutOffUntil = cluster.world.now() + seconds * 1_000L);
        run(Math.min(seconds, 7));
        assertThat(cluster.allAreVouchedFor()).isTrue();
        run(seconds + 20);
        assertThat(cluster.allAreVouchedFor()).isTrue();
        assertThat(epoch()).isEqualTo(epoch);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void anElectionEndsUnderAThirdOfTheRequestsThatTheNodesNeed(int seed) {
        start(12, seed);
        long epoch = epoch();
        cluster.site.cap().set(18);
        run(20);
        assertThat(epoch()).isEqualTo(epoch);
        cluster.kill(cluster.controller());
        cluster.await(
                "there is a new controller", 20_000, () -> cluster.layout().epoch() > epoch);
        run(30);
        assertThat(epoch()).isEqualTo(epoch + 1);
    }

    @ParameterizedTest
    @CsvSource({
        "1, SILENT",
        "1, REFUSED",
        "2, SILENT",
        "3, SILENT",
        "3, REFUSED",
        "4, SILENT",
        "4, REFUSED",
        "5, SILENT"
    })
    void theSidesOfAPartitionDoNotTakeTurns(int parted, Wires.Fault fault) {
        start(6, parted);
        long epoch = epoch();
        List<ElectedNode> side = cluster.nodes().stream()
                .filter(node -> !node.member.isController())
                .limit(parted)
                .toList();
        cluster.isolate(side, fault);
        run(10);
        assertThat(side.contains(cluster.controller())).isEqualTo(parted > 3);
        // A new controller that takes over primaries passes the office on, within its side.
        for (int second = 0; second < 60; second++) {
            run(1);
            assertThat(epoch()).isLessThanOrEqualTo(epoch + 2);
            assertThat(side.contains(cluster.controller())).isEqualTo(parted > 3);
        }
        cluster.heal();
        cluster.await("all are vouched for", 10_000, cluster::allAreVouchedFor);
    }

    @Test
    void aControllerThatAloneCannotWriteTheRollPassesTheOfficeOn() {
        start(4, 1);
        ElectedNode stuck = cluster.controller();
        stuck.sized.storeFaults.unwritable = Keys.ROLL::contains;
        assertThat(order(new OperatorOrder.Drain(FIRST, true))).isCompleted();
        assertThat(cluster.controller()).isNotSameAs(stuck);
    }

    @Test
    void aControllerThatStopsLeavesNoGap() {
        start(4, 1);
        ElectedNode leaving = cluster.controller();
        CompletableFuture<Void> left = leaving.member.leave();
        cluster.await("it has left", 2_000, left::isDone);
        cluster.kill(leaving);
        assertThat(cluster.allAreVouchedFor()).isTrue();
    }

    @Test
    void aSecondProcessWithALiveNameEndsAndOneWithADeadNameJoins() {
        start(4, 1);
        for (ElectedNode holder : List.of(bystander(), cluster.controller())) {
            ElectedNode twin = cluster.start(holder.name(), "elsewhere");
            cluster.await("the twin ends", 15_000, () -> twin.expulsion != null);
            assertThat(twin.expulsion).contains("already named [" + holder.name() + "]");
            assertThat(cluster.allAreVouchedFor()).isTrue();
        }
        ElectedNode cutOff = bystander();
        cluster.isolate(List.of(cutOff), Wires.Fault.SILENT);
        ElectedNode successor = cluster.start(cutOff.name(), "elsewhere");
        cluster.await(
                "the successor has the name", 15_000, () -> !successor.leases().mayHaveTwin());
        assertThat(cutOff.leases().holdsItsName()).isFalse();
        assertThat(successor.leases().soleForMillis())
                .as("proofs from the contest do not count")
                .isBetween(0L, 100L);
    }

    @Test
    void theTwinOfAClustersOnlyNodeDoesNotDeposeIt() {
        start(1, 1);
        long epoch = epoch();
        ElectedNode twin = cluster.start(FIRST, "elsewhere");
        cluster.await("the twin ends", 20_000, () -> twin.expulsion != null);
        assertThat(epoch()).isEqualTo(epoch);
    }

    /** Every member answers the heir at once, but the process that has lost its name is no member. */
    @Test
    void aSuccessorWaitsOutTheWordGivenToAProcessThatHasJustBeenReplaced() {
        List<Boolean> wordOutlastedController = new ArrayList<>();
        for (int seed = 1; seed <= 4; seed++) wordOutlastedController.add(handOverJustAfterReplacing(seed));
        assertThat(wordOutlastedController).contains(true);
    }

    /** The cluster's rules are checked throughout. In about one run in seven, the word runs out too soon to put them to the test. */
    private boolean handOverJustAfterReplacing(int seed) {
        start(6, seed);
        ElectedNode controller = cluster.controller();
        ElectedNode replaced = bystander();
        cluster.isolate(List.of(replaced), Wires.Fault.REFUSED);
        cluster.await("it is counted out", 500, () -> !cluster.layout().isAlive(replaced.name()));
        ElectedNode successor = cluster.start(replaced.name(), "elsewhere");
        cluster.await("its name is taken", 1_000, successor.member::isMember);
        var _ = controller.member.leave();
        cluster.await("an heir has the office", 1_000, () -> !controller.member.isController());
        boolean stillReliesOnIt = replaced.leases().knowsMembers();
        run(5);
        return stillReliesOnIt;
    }

    @Test
    void aRestartInTheSameFolderWaitsForNoLease() {
        start(3, 1);
        ElectedNode node = bystander();
        cluster.kill(node);
        cluster.start(node.name(), node.name());
        cluster.await("it is back", 1_500, cluster::allAreVouchedFor);
        cluster.nodes().forEach(cluster::kill);
        cluster.startAll();
        cluster.await("all are back", 3_000, cluster::allAreVouchedFor);
    }

    @Test
    void nodesWithNewNamesTakeOverTheBucketOfAClusterThatHasGone() {
        start(3, 1);
        cluster.nodes().forEach(cluster::cutPower);
        for (int number = 10; number < 40; number++)
            cluster.start(ElectedCluster.name(number), ElectedCluster.name(number));
        long epoch = epoch();
        cluster.await(
                "they are members", 15_000, () -> cluster.nodes().stream().allMatch(node -> node.member.isMember()));
        assertThat(epoch()).isEqualTo(epoch + 1);
        cluster.await("all are vouched for", 15_000, cluster::allAreVouchedFor);
        run(75);
        assertThat(cluster.roll().entries()).hasSize(30);
    }

    @Test
    void anOrderThatWasHeldUpUndoesNoLaterOne() {
        start(4, 1);
        boolean[] waits = {true};
        cluster.wires.delay = action -> action.name().equals("members/order") ? 5_000 : 0;
        CompletableFuture<Void> held = bystander().member.order(new OperatorOrder.Drain(FIRST, true), () -> waits[0]);
        run(1);
        waits[0] = false;
        cluster.wires.delay = _ -> 0;
        assertThat(order(new OperatorOrder.Drain(FIRST, false))).isCompleted();
        run(10);
        assertThat(held).isCompletedExceptionally();
        assertThat(cluster.layout().nodes().get(FIRST).draining()).isFalse();
    }

    /** A known issue. No successor could tell it from an order that a later one has overtaken. */
    @Test
    void anOrderIsDroppedIfItsClientLeavesWhileTheControllerIsSilent() {
        start(4, 1);
        long leavesAt = cluster.world.now() + 1_000;
        ElectedNode asked = bystander();
        cluster.cutPower(cluster.controller());
        CompletableFuture<Void> given =
                asked.member.order(new OperatorOrder.Drain(asked.name(), true), () -> cluster.world.now() < leavesAt);
        run(20);
        assertThat(given).isCompletedExceptionally();
        assertThat(cluster.layout().nodes().get(asked.name()).draining()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noPrimaryMovesForAnOrderUntilTheRollHasIt(boolean drain) {
        start(4, 1);
        ShardId shard = cluster.site.shape().shardIds().getFirst();
        String from = cluster.layout().shards().get(shard).primary();
        OperatorOrder move = new OperatorOrder.MoveCopies(
                List.of(new ClusterAdmin.Move(shard, from, bystander().name())));
        cluster.nodes().forEach(node -> node.sized.storeFaults.unwritable = Keys.ROLL::contains);
        var _ = bystander().member.order(drain ? new OperatorOrder.Drain(from, true) : move, () -> true);
        run(3);
        assertThat(cluster.layout().shards().get(shard).primary()).isEqualTo(from);

        cluster.nodes().forEach(node -> node.sized.storeFaults.unwritable = _ -> false);
        cluster.await(
                "it has moved",
                20_000,
                () -> !from.equals(cluster.layout().shards().get(shard).primary()));
    }

    @Test
    void aControllerStaysInOfficeWhileItsPlansForManyShardsAreSlow() {
        cluster = new ElectedCluster(new Shape(5, 210, 10, 3_000, 10), 1);
        promises = new MembershipPromises(cluster);
        cluster.settled();
        long epoch = epoch();
        cluster.nodes().stream()
                .filter(node -> node.member.isController())
                .forEach(node -> node.sized.fibers.setSlowWorkRate(1));
        ElectedNode lost = bystander();
        cluster.kill(lost);
        String drained = bystander().name();

        assertThat(order(new OperatorOrder.Drain(drained, true))).isCompleted();
        cluster.await(
                "the layout has both changes",
                10_000,
                () -> !cluster.layout().nodes().get(lost.name()).alive()
                        && cluster.layout().nodes().get(drained).draining());
        assertThat(epoch()).isEqualTo(epoch);
    }

    /** A known issue: nothing shows that the earlier processes have ended, so their leases are waited out. */
    @Test
    void nodesThatHaveAllRebootedWaitLongForTheirNames() {
        start(3, 1);
        cluster.nodes().forEach(cluster::cutPower);
        run(60);
        cluster.startAll();
        assertThat(cluster.await("all are vouched for", 30_000, cluster::allAreVouchedFor))
                .isGreaterThan(15_000);
    }

    @Test
    void ordersOutlastASuccessorThatHasMissedThemAndARestart() {
        start(5, 1);
        ShardId shard = cluster.site.shape().shardIds().getFirst();
        ElectedNode controller = cluster.controller();
        Layout.Assignment placed = cluster.layout().shards().get(shard);
        String target = placed.replicas().stream()
                .filter(node -> !node.equals(controller.name()))
                .findFirst()
                .orElseThrow();
        String drained = cluster.nodes().stream()
                .map(ElectedNode::name)
                .filter(node ->
                        !List.of(controller.name(), target, placed.primary()).contains(node))
                .findFirst()
                .orElseThrow();
        cluster.isolate(List.of(controller), Wires.Fault.SILENT);
        for (OperatorOrder order : List.of(
                new OperatorOrder.MoveCopies(List.of(new ClusterAdmin.Move(shard, placed.primary(), target))),
                new OperatorOrder.Drain(drained, true))) {
            CompletableFuture<Void> given = controller.member.order(order, () -> true);
            cluster.await("the order is stored", 900, given::isDone);
            assertThat(given).isCompleted();
        }
        cluster.kill(controller);
        cluster.heal();
        for (int round = 0; round < 2; round++) {
            run(40);
            for (ElectedNode node : cluster.nodes()) {
                assertThat(node.member.layout().shards().get(shard).primary()).isEqualTo(target);
                assertThat(node.member.layout().nodes().get(drained).draining()).isTrue();
            }
            cluster.nodes().forEach(cluster::kill);
            cluster.startAll();
        }
    }

    @Test
    void twoReleasesWorkTogetherUntilTheLevelIsRaised() {
        start(4, 1);
        for (int level : List.of(2, 1, 2)) {
            cluster.highestLevel = level;
            for (ElectedNode node : cluster.nodes()) {
                if (cluster.nodes().stream().anyMatch(it -> it.settings.highestLevel() == 1))
                    assertThat(order(new OperatorOrder.RaiseLevel(2)).exceptionNow())
                            .hasMessageContaining("without feature level 2");
                CompletableFuture<Void> left = node.member.leave();
                cluster.await("it has left", 20_000, left::isDone);
                cluster.kill(node);
                assertThat(cluster.takesWrites(cluster.nodes(), List.of(node))).isTrue();
                cluster.settled();
                assertThat(cluster.nodes()).allMatch(it -> it.leases().level() == 1);
            }
        }
        assertThat(order(new OperatorOrder.RaiseLevel(2))).isCompleted();
        assertThat(order(new OperatorOrder.RaiseLevel(1)).exceptionNow()).hasMessageContaining("cannot be lowered");
        restartAll();
        assertThat(cluster.nodes()).allMatch(it -> it.leases().level() == 2);

        cluster.highestLevel = 1;
        ElectedNode old = cluster.start("n0009", "n0009");
        run(3);
        assertThat(old.expulsion).contains("feature level 2");
        assertThat(cluster.roll().entry("n0009")).isNull();
    }

    @Test
    void aRollThatIsLostIsMadeAgainAtTheSameLevel() {
        start(3, 1);
        cluster.highestLevel = 2;
        restartAll();
        long epoch = epoch();
        cluster.site.bucket().objects().keySet().removeAll(Keys.ROLL);
        cluster.kill(cluster.nodes().stream()
                .filter(node -> node.member.isController())
                .findFirst()
                .orElseThrow());
        cluster.world.every(
                20,
                () -> assertThat(cluster.nodes()).allMatch(node -> node.leases().soleForMillis() >= 0));
        run(30);
        assertThat(cluster.allAreVouchedFor()).isTrue();
        assertThat(epoch()).isGreaterThan(epoch);
        assertThat(cluster.roll().office().level()).isOne();
    }

    @Test
    void aChangeOfTheCatalogWaitsOnlyWhileANodeMayMissIt() {
        start(6, 1);
        promises.changeCatalogThrough(bystander());
        cluster.await("it is acknowledged", 500, () -> promises.acknowledgedChanges == 1);
        cluster.kill(cluster.controller());
        promises.changeCatalogThrough(bystander());
        cluster.await("it is acknowledged", 7_000, () -> promises.acknowledgedChanges == 2);
    }
}
