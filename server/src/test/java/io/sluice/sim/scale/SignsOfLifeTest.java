package io.sluice.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.format.Keys;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** New addresses and one-way cuts, each with a bound on the time to recover. {@code -Dsim.count} runs more seeds. */
final class SignsOfLifeTest {
    private ElectedCluster cluster;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("sim.count", 10));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nodesThatAllReturnAtNewAddressesServeAgain(int seed) {
        start(1 + seed % 5, seed);
        List<ElectedNode> before = cluster.nodes();
        before.forEach(seed % 2 == 0 ? cluster::kill : cluster::cutPower);
        List<ElectedNode> after = before.stream().map(this::startElsewhere).toList();
        cluster.await("all are vouched for", 30_000, cluster::allAreVouchedFor);
        assertThat(after).extracting(node -> node.expulsion).containsOnlyNulls();
    }

    @Test
    void aNodeAtANewAddressWaitsForARollThatTakesNoWrites() {
        start(4, 1);
        ElectedNode moved = others(cluster.controller()).getLast();
        cluster.kill(moved);
        ElectedNode again = startElsewhere(moved);
        long until = cluster.world.now() + 40_000;
        cluster.nodes()
                .forEach(node -> node.sized.storeFaults.unwritable =
                        key -> cluster.world.now() < until && Keys.ROLL.contains(key));
        cluster.world.runFor(40_000);
        cluster.await("all are vouched for", 30_000, cluster::allAreVouchedFor);
        assertThat(again.expulsion).isNull();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aControllerThatCannotCallOutIsReplacedForGood(int seed) {
        start(3 + seed % 5, seed);
        ElectedNode mute = cluster.controller();
        cluster.wires.losesCall = (from, _) -> from.equals(mute.address());
        cluster.world.runFor(8_000);
        assertStayInService(others(mute));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void nodesThatAreDownDoNotKeepSuchAControllerInOffice(int seed) {
        start(4 + seed % 4, seed);
        while (cluster.nodes().size() > 3) {
            ElectedNode lost = others(cluster.controller()).getLast();
            if (seed % 3 == 0) cluster.cutPower(lost);
            else cluster.kill(lost);
            cluster.world.runFor(10_000);
        }
        ElectedNode mute = cluster.controller();
        cluster.wires.losesCall = (from, _) -> from.equals(mute.address());
        cluster.world.runFor(8_000);
        assertStayInService(others(mute));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theSidesOfAPartitionDoNotTakeTurnsWhileNodesAreDown(int seed) {
        start(7, seed);
        others(cluster.controller()).stream().limit(2).forEach(cluster::kill);
        cluster.world.runFor(10_000);
        List<ElectedNode> larger = others(cluster.controller()).subList(0, 3);
        cluster.isolate(larger, seed % 2 == 0 ? Wires.Fault.SILENT : Wires.Fault.REFUSED);
        cluster.world.runFor(8_000);
        assertStayInService(larger);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aControllerThatCountsMostNodesOutSoonNoticesItsSuccessor(int seed) {
        start(5, seed);
        ElectedNode old = cluster.controller();
        List<ElectedNode> larger = others(old).subList(0, 3);
        cluster.isolate(larger, Wires.Fault.REFUSED);
        cluster.await(
                "they have a controller", 5_000, () -> larger.stream().anyMatch(node -> node.member.isController()));
        cluster.await("the old one knows", 600, () -> !old.member.isController());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aControllerThatNobodyCanCallPassesItsOfficeOn(int seed) {
        start(3 + seed % 5, seed);
        cluster.sellers.setWriting(seed % 2 == 0);
        ElectedNode deaf = cluster.controller();
        cluster.wires.losesCall = (_, to) -> to.equals(deaf.address());
        ElectedNode newcomer = cluster.start(ElectedCluster.name(9), ElectedCluster.name(9));
        cluster.await("a new node has joined", 15_000, newcomer.member::isMember);
        cluster.world.runFor(4_000);
        cluster.world.every(100, () -> assertThat(deaf.member.isController()).isFalse());
        assertStayInService(others(deaf));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void twoNodesThatCanCallOnlyEachOtherChangeNoController(int seed) {
        start(5, seed);
        ElectedNode controller = cluster.controller();
        List<String> pair = others(controller).stream()
                .filter(node -> !node.equals(cluster.writer()))
                .map(ElectedNode::address)
                .skip(seed % 2)
                .limit(2)
                .toList();
        cluster.wires.losesCall = (from, to) -> pair.contains(from) && !pair.contains(to);
        cluster.world.every(
                100, () -> assertThat(controller.member.isController()).isTrue());
        cluster.world.runFor(30_000);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theOfficeComesToRestInARingOfOneWayCuts(int seed) {
        start(5, seed);
        List<String> ring = cluster.nodes().stream().map(ElectedNode::address).toList();
        cluster.wires.losesCall =
                (from, to) -> List.of(1, 2).contains(Math.floorMod(ring.indexOf(to) - ring.indexOf(from), ring.size()));
        cluster.world.runFor(20_000);
        long epoch = cluster.roll().epoch();
        cluster.world.runFor(60_000);
        assertThat(cluster.roll().epoch() - epoch).as("elections").isLessThan(3);
    }

    /** It would count the others out, until they had replaced it. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aNodeThatCannotCallOutDoesNotFollowAnInvitation(int seed) {
        start(4, seed);
        ElectedNode leaving = cluster.controller();
        ElectedNode mute = others(leaving).get(seed % 3);
        cluster.wires.losesCall = (from, _) -> from.equals(mute.address());
        var _ = leaving.member.leave();
        cluster.world.every(10, () -> assertThat(mute.member.isController()).isFalse());
        assertStayInService(others(leaving));
        assertThat(leaving.member.isController()).isFalse();
    }

    /** A known issue. The two cases are one cut with the office at either end, so passing it on would only turn each into the other. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPairsControllerKeepsItsOfficeBehindAOneWayCut(boolean mute) {
        start(2, 1);
        ElectedNode controller = cluster.controller();
        cluster.wires.losesCall = (from, to) -> controller.address().equals(mute ? from : to);
        cluster.world.runFor(30_000);
        assertThat(controller.member.isController()).isTrue();
        assertThat(controller.leases().isLiveMember()).isTrue();
        assertThat(cluster.takesWrites(List.of(controller), List.of())).isTrue();
    }

    /** A known issue. To wait longer for such nodes would delay the failover of one that has really stopped. */
    @Test
    void nodesThatAllStallForSecondsCountEachOtherOut() {
        start(4, 1);
        for (ElectedNode node : cluster.nodes()) {
            cluster.world.every(
                    cluster.world.random().nextLong(4_000, 5_000),
                    () -> node.sized.fibers.pause(cluster.world.random().nextLong(500, 3_500), false));
        }
        cluster.world.runFor(30_000);
        cluster.await(
                "one is counted out",
                60_000,
                () -> cluster.nodes().stream()
                        .anyMatch(node -> !cluster.layout().isAlive(node.name())));
    }

    private void assertStayInService(List<ElectedNode> nodes) {
        cluster.world.every(100, () -> assertThat(nodes).allMatch(node -> node.member.isMember()));
        cluster.await("they take writes", 5_000, () -> cluster.takesWrites(nodes, List.of()));
        cluster.world.runFor(40_000);
    }

    private void start(int nodes, long seed) {
        cluster = new ElectedCluster(new Shape(nodes, 2, 10, 3_000, 10), seed);
        var _ = new MembershipPromises(cluster);
        cluster.settled();
    }

    private ElectedNode startElsewhere(ElectedNode node) {
        return cluster.start(node.name(), node.address() + "-elsewhere");
    }

    private List<ElectedNode> others(ElectedNode node) {
        return cluster.nodes().stream().filter(other -> !other.equals(node)).toList();
    }
}
