package io.sluice.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A controller does not blame other nodes for its own slowness, and still fails over those that are gone. */
class NewControllerTest {
    private static final String NEXT = "n000";
    private static final String VICTIM = "n001";

    @Test
    void nodesThatHaveNotYetRegisteredAgainAreNotGone() {
        try (var cluster = new ControlledCluster(300)) {
            List<String> first = cluster.names.subList(0, 9);
            long connectedAt = cluster.nowMillis() + 5_000;
            cluster.network = (from, to, _) ->
                    !from.equals(NEXT) || first.contains(to) ? 1 : Math.max(1, connectedAt - cluster.nowMillis());
            cluster.restartCoordinator(first);
            cluster.elect(NEXT);
            cluster.runFor(6_000);
            cluster.register(cluster.names);
            cluster.runFor(10_000);
            assertThat(cluster.convicted).isEmpty();
            assertThat(cluster.layoutOf(VICTIM).controller()).isEqualTo(NEXT);
        }
    }

    @Test
    void theLastToBeHeardByAnOverloadedControllerAreNotGone() {
        try (var cluster = new ControlledCluster(300)) {
            cluster.elect(NEXT);
            cluster.runFor(2_000);
            overload(cluster, 4_000);
            cluster.runFor(15_000);
            assertThat(cluster.convicted).isEmpty();
        }
    }

    @Test
    void anOverloadedControllerFailsAKilledNodeOverAtOnceAndAPausedOneSoon() {
        try (var cluster = new ControlledCluster(300)) {
            cluster.elect(NEXT);
            cluster.runFor(2_000);
            overload(cluster, 4_000);
            cluster.kill(VICTIM);
            cluster.pause("n002");
            assertThat(cluster.runUntil(() -> cluster.convicted.contains(VICTIM)))
                    .isLessThan(700);
            // Three seconds after the last late answer.
            assertThat(cluster.runUntil(() -> cluster.convicted.contains("n002")))
                    .isLessThan(7_100);
        }
    }

    @Test
    void aNodeKilledWithTheOldControllerIsGoneAtOnce() {
        try (var cluster = new ControlledCluster(12)) {
            cluster.kill(cluster.names.getLast());
            cluster.kill(VICTIM);
            cluster.restartCoordinator(List.of(NEXT));
            cluster.elect(NEXT);
            assertThat(cluster.runUntil(() -> cluster.convicted.contains(VICTIM)))
                    .isLessThan(100);
        }
    }

    @Test
    void aNodePausedWithTheOldControllerIsGoneAfterThreeSeconds() {
        for (int size : new int[] {3, 12}) {
            try (var cluster = new ControlledCluster(size)) {
                List<String> paused = List.of(VICTIM, cluster.names.getLast());
                paused.forEach(cluster::pause);
                cluster.register(cluster.names.stream()
                        .filter(node -> !paused.contains(node))
                        .toList());
                cluster.elect(NEXT);
                assertThat(cluster.runUntil(() -> cluster.convicted.contains(VICTIM)))
                        .isLessThan(3_100);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNodeWhoseReturnTheSuccessorMissedIsStillFailedOver(boolean killed) {
        try (var cluster = new ControlledCluster(6)) {
            String old = cluster.names.getLast();
            String witness = "n002";
            cluster.kill(VICTIM);
            cluster.runUntil(() -> !cluster.layoutOf(NEXT).isAlive(VICTIM));
            cluster.network = (from, to, _) -> from.equals(old) && to.equals(NEXT) ? ControlledCluster.NEVER : 1;
            cluster.restart(VICTIM);
            cluster.runUntil(() -> cluster.layoutOf(witness).isAlive(VICTIM));

            cluster.kill(old);
            if (killed) cluster.kill(VICTIM);
            else cluster.pause(VICTIM);
            cluster.elect(NEXT);
            assertThat(cluster.runUntil(() -> !cluster.layoutOf(witness).isAlive(VICTIM)))
                    .isLessThan(killed ? 300 : 3_100);
        }
    }

    /** After a controller whose clock was ahead, candidates count up from its epoch, and two may pick the same. */
    @ParameterizedTest
    @CsvSource({"10, 0", "10, 2", "10, 9", "900, 0", "900, 300", "900, 690"})
    void ofTwoOverlappingCampaignsOnlyTheElectedOneStaysInOffice(long linkMillis, long apartMillis) {
        try (var cluster = new ControlledCluster(6)) {
            String earlier = "n002";
            cluster.kill(cluster.names.getLast());
            cluster.announce(System.currentTimeMillis() + Duration.ofHours(1).toMillis());
            cluster.network = (from, to, _) -> from.equals(earlier) && to.equals(NEXT) ? linkMillis : 10;
            cluster.elect(earlier);
            cluster.runFor(apartMillis);
            cluster.elect(NEXT);
            cluster.runFor(3_000);
            assertThat(cluster.inOffice()).containsExactly(NEXT);
            assertThat(cluster.layoutOf(earlier).controller()).isEqualTo(NEXT);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNodeThatIsCutOffWithTheCoordinatorLeavesTheOfficeToTheMajority(boolean knowsAtOnce) {
        try (var cluster = new ControlledCluster(4)) {
            String old = cluster.names.getLast();
            assertThat(cluster.vouchedFor()).isEqualTo(cluster.names);
            cluster.network = (from, to, _) -> from.equals(NEXT) == to.equals(NEXT) ? 1 : ControlledCluster.NEVER;
            if (knowsAtOnce) cluster.seeIncumbent.add(NEXT);
            cluster.register(List.of(NEXT));
            cluster.elect(NEXT);
            cluster.runFor(10_000);
            assertThat(cluster.inOffice()).hasSize(knowsAtOnce ? 1 : 2);
            assertThat(cluster.vouchedFor()).isEmpty();

            cluster.seeIncumbent.add(NEXT);
            cluster.runFor(10_000);
            assertThat(cluster.inOffice()).containsExactly(old);

            cluster.network = (_, _, _) -> 1;
            cluster.register(cluster.names);
            cluster.seeIncumbent.clear();
            cluster.runFor(10_000);
            assertThat(cluster.inOffice()).containsExactly(NEXT);
            assertThat(cluster.vouchedFor()).isEqualTo(cluster.names);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aControllerLeavesOfficeOnceTheBucketHasPassedToOthers(boolean elected) {
        try (var cluster = new ControlledCluster(3)) {
            if (!elected) {
                cluster.pause(NEXT);
                cluster.elect(NEXT);
            }
            cluster.runFor(5_000);
            assertThat(cluster.inOffice()).hasSize(1);
            cluster.outsiders.addAll(cluster.names);
            cluster.runFor(5_000);
            assertThat(cluster.inOffice()).isEmpty();
        }
    }

    @Test
    void aRestartedNodeTakesOnTheNodesThatCannotReachTheCoordinator() {
        try (var cluster = new ControlledCluster(3)) {
            String old = cluster.names.getLast();
            long epoch = cluster.layoutOf(old).epoch();
            cluster.restart(old);
            cluster.register(List.of(old));
            cluster.names.forEach(name -> cluster.survivors.put(name, name + ":1"));
            cluster.runFor(10_000);
            assertThat(cluster.layoutOf(old).nodes()).containsOnlyKeys(cluster.names);
            assertThat(cluster.names).allMatch(name -> cluster.layoutOf(name).epoch() > epoch);
            assertThat(cluster.convicted).isEmpty();
        }
    }

    @Test
    void aControllerThatHasNeitherCoordinatorNorStoreLearnsOfItsRivalFromItsNodes() {
        try (var cluster = new ControlledCluster(4)) {
            cluster.network = (from, to, _) -> from.equals(NEXT) == to.equals(NEXT) ? 1 : ControlledCluster.NEVER;
            cluster.register(List.of(NEXT));
            cluster.elect(NEXT);
            cluster.runFor(20_000);
            assertThat(cluster.inOffice()).hasSize(2);
            cluster.superseded.add(VICTIM);
            cluster.runFor(1_000);
            assertThat(cluster.inOffice()).containsExactly(NEXT);
        }
    }

    /** With two of four on each side, only the coordinator's choice acts and vouches, wherever the last controller is. */
    @Test
    void anElectionAcrossAnEvenCutLeavesOneControllerAtWork() {
        try (var cluster = new ControlledCluster(4)) {
            List<String> side = List.of(NEXT, VICTIM);
            cluster.network = (from, to, _) -> side.contains(from) == side.contains(to) ? 1 : ControlledCluster.NEVER;
            cluster.runFor(10_000);
            cluster.elect(NEXT);
            cluster.runFor(500);
            Layout last = cluster.layoutOf("n002");
            assertThat(cluster.vouchedFor()).doesNotContain("n002", "n003");
            cluster.runFor(20_000);
            assertThat(cluster.vouchedFor()).isEqualTo(side);
            assertThat(cluster.layoutOf("n002")).isEqualTo(last);
        }
    }

    /** The last third of its connections stall, and come back one after another. A call that waits too long is lost. */
    private static void overload(ControlledCluster cluster, long longestMillis) {
        long start = cluster.nowMillis();
        cluster.network = (from, to, _) -> {
            long backAt = start + longestMillis * (Integer.parseInt(to.substring(1)) - 200) / 100;
            return from.equals(NEXT) ? Math.max(1, backAt - cluster.nowMillis()) : 1;
        };
    }
}
