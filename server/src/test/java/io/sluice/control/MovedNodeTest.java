package io.sluice.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.cluster.Layout;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new process answers under an absent member's name and address. */
final class MovedNodeTest {
    private static final String RESTARTED = "n000";
    private static final String OTHER = "n001";
    private static final String CONTROLLER = "n002";

    private final ControlledCluster cluster = new ControlledCluster(3);

    @BeforeEach
    void stopANode() {
        cluster.kill(RESTARTED);
        cluster.register(List.of(OTHER, CONTROLLER));
        cluster.runFor(5_000);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void oneWithAnotherBucketAndCoordinatorIsNotTakenBack() {
        cluster.findNoCaller.add(RESTARTED);
        cluster.restart(RESTARTED);
        assertThat(isAliveUnder(CONTROLLER)).isFalse();
        assertThat(cluster.layoutOf(RESTARTED)).isEqualTo(Layout.NONE);
    }

    @Test
    void oneThatIsElectedInAnotherClusterIsNotObeyed() {
        cluster.findNoCaller.addAll(cluster.names);
        cluster.restartInAnotherCluster(RESTARTED);
        cluster.survivors.put(OTHER, OTHER + ":1");
        cluster.register(List.of(RESTARTED));
        cluster.elect(RESTARTED);
        cluster.runFor(10_000);
        assertThat(cluster.layoutOf(OTHER).controller()).isEqualTo(CONTROLLER);
        assertThat(cluster.layoutOf(OTHER).isAlive(RESTARTED)).isFalse();
        assertThat(cluster.layoutOf(RESTARTED).nodes()).doesNotContainKey(CONTROLLER);
    }

    @Test
    void oneThatRegistersNeedsNoRoll() {
        cluster.findNoCaller.add(RESTARTED);
        cluster.restart(RESTARTED);
        cluster.register(cluster.names);
        assertThat(isAliveUnder(CONTROLLER)).isTrue();
    }

    @Test
    void oneThatFindsItsCallerOnTheRollNeedsNoCoordinatorAndThenKnowsTheOtherMembers() {
        cluster.restart(RESTARTED);
        assertThat(isAliveUnder(CONTROLLER)).isTrue();
        cluster.findNoCaller.add(RESTARTED);
        cluster.elect(OTHER);
        assertThat(isAliveUnder(OTHER)).isTrue();
    }

    private boolean isAliveUnder(String controller) {
        cluster.runFor(10_000);
        assertThat(cluster.inOffice()).containsExactly(controller);
        return cluster.layoutOf(controller).isAlive(RESTARTED);
    }
}
