package io.sluice.control;

import static io.sluice.control.ControlledCluster.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Names leave the cluster, return to it and pass from one process to another. */
final class ReadmissionTest {
    private static final String CONTROLLER = "n000";
    private static final String DROPPED = "n001";
    private static final String OTHER = "n002";

    private final ControlledCluster cluster = new ControlledCluster(3);

    @AfterEach
    void close() {
        cluster.close();
    }

    private void drop() {
        cluster.replaceAfter = Duration.ofSeconds(2);
        cluster.network = (from, to, _) -> from.equals(DROPPED) || to.equals(DROPPED) ? NEVER : 1;
        cluster.register(List.of(CONTROLLER, OTHER));
        cluster.elect(CONTROLLER);
        cluster.runUntil(() -> !cluster.layoutOf(OTHER).nodes().containsKey(DROPPED));
        cluster.droppedIn.put(DROPPED, cluster.layoutOf(OTHER).epoch());
        cluster.stopCoordinator();
    }

    @Test
    void aDroppedNodeReturnsWithoutTheCoordinatorByWayOfAnyNode() {
        drop();
        cluster.network = (from, to, _) -> from.equals(DROPPED) && to.equals(CONTROLLER) ? NEVER : 1;
        cluster.runFor(4_000);
        assertThat(cluster.layoutOf(OTHER).isAlive(DROPPED)).isTrue();
        assertThat(cluster.layoutOf(DROPPED).controller()).isEqualTo(CONTROLLER);
        assertThat(cluster.displacers).isEmpty();
    }

    @Test
    void oneThatTheControllerCannotReachIsNotProbed() {
        drop();
        cluster.network = (_, to, action) -> {
            if (to.equals(DROPPED)) assertThat(action).isNotEqualTo(Actions.PROBE);
            return to.equals(DROPPED) ? NEVER : 1;
        };
        cluster.runFor(10_000);
        assertThat(cluster.inOffice()).containsExactly(CONTROLLER);
    }

    /** A known issue: it should return too. */
    @Test
    void oneThatHasHadALaterControllerWaitsForTheCoordinator() {
        drop();
        cluster.register(List.of(DROPPED));
        cluster.replaceAfter = Duration.ofMinutes(10);
        cluster.announce(cluster.layoutOf(OTHER).epoch() + 1);
        cluster.elect(DROPPED);
        cluster.runUntil(() -> cluster.layoutOf(DROPPED).controller().equals(DROPPED));
        cluster.outsiders.add(DROPPED);
        cluster.runUntil(() -> !cluster.inOffice().contains(DROPPED));
        cluster.stopCoordinator();

        cluster.network = (_, _, _) -> 1;
        cluster.runFor(20_000);
        assertThat(cluster.layoutOf(OTHER).isAlive(DROPPED)).isFalse();
        assertThat(cluster.inOffice()).containsExactly(CONTROLLER);
    }

    @Test
    void aProcessIsToldOnceThatItHasDisplacedAnother() {
        cluster.restart(DROPPED);
        cluster.runUntil(() -> cluster.layoutOf(DROPPED).epoch() > 0);
        assertThat(cluster.displacers).containsExactly(DROPPED);
        cluster.displacers.clear();
        cluster.runFor(2_000);
        cluster.elect(CONTROLLER);
        cluster.runFor(5_000);
        assertThat(cluster.displacers).isEmpty();
    }

    @Test
    void aControllerThatNeverHeardTheOtherTellsItToo() {
        cluster.kill(OTHER);
        cluster.restart(DROPPED);
        cluster.elect(CONTROLLER);
        cluster.runUntil(() -> cluster.layoutOf(DROPPED).epoch() > 0);
        assertThat(cluster.displacers).containsExactly(DROPPED);
    }

    @Test
    void alsoIfThatProcessHadTheNameFirst() {
        Runnable giveBack = cluster.replace(DROPPED);
        cluster.runFor(3_000);
        assertThat(cluster.layoutOf(CONTROLLER).nodes().get(DROPPED).transportAddress())
                .endsWith(":2");
        cluster.displacers.clear();

        cluster.kill(OTHER);
        giveBack.run();
        cluster.elect(CONTROLLER);
        cluster.runUntil(() -> cluster.layoutOf(DROPPED).controller().equals(CONTROLLER));
        assertThat(cluster.displacers).containsExactly(DROPPED);
    }
}
