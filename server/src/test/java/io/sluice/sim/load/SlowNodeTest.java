package io.sluice.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes that are slow and not dead, behind a load balancer. Time is simulated, so each run gives the same figures. */
final class SlowNodeTest {
    @Test
    void aStarvedReplicaStaysAsideUntilItHasItsProcessorsBack() {
        BusyCluster cluster = behindBalancer(8);
        BusyNode victim = cluster.someReplicas(1).getFirst();
        assertStepsAside(cluster, victim, 2, () -> victim.processors.starve(6));
        for (int second = 0; second < 25; second++) {
            cluster.run(1);
            assertThat(victim.takesClients).isFalse();
        }

        victim.processors.starve(0);
        cluster.run(17);

        assertThat(cluster.run(1).aside).isEmpty();
    }

    @Test
    void aNodeReturnsIfItsMatesGetAProcessorNoSooner() {
        BusyCluster cluster = behindBalancer(4);
        BusyNode writer = cluster.someWriters(1).getFirst();
        BusyNode victim = cluster.matesOf(writer).getFirst();
        victim.linkMicros = 50_000;
        cluster.run(3);
        assertThat(cluster.run(1).aside).containsExactly(victim.number);

        victim.linkMicros = writer.linkMicros;
        writer.processors.starve(3);
        cluster.matesOf(writer).forEach(node -> node.processors.starve(3));
        cluster.run(25);
        assertThat(cluster.run(1).aside).doesNotContain(victim.number);
    }

    @Test
    void aStarvedWriterHandsOver() {
        BusyCluster cluster = behindBalancer(8);
        BusyNode victim = cluster.someWriters(1).getFirst();
        assertStepsAside(cluster, victim, 6, () -> victim.processors.starve(6));
        assertThat(cluster.someWriters(8)).hasSize(2).doesNotContain(victim);
    }

    @Test
    void aWriterWithOneBadSpellStepsAsideAndKeepsItsPrimaries() {
        BusyCluster cluster = behindBalancer(4);
        BusyNode victim = cluster.someWriters(1).getFirst();
        victim.linkMicros = 50_000;
        cluster.run(1);
        victim.linkMicros = cluster.matesOf(victim).getFirst().linkMicros;
        assertThat(cluster.run(3).aside).containsExactly(victim.number);
        cluster.run(15);
        assertThat(cluster.run(1).aside).isEmpty();
        assertThat(cluster.someWriters(4)).containsExactly(victim);
    }

    @Test
    void aNodeThatStuttersStepsAside() {
        BusyCluster cluster = behindBalancer(8);
        BusyNode victim = cluster.someReplicas(1).getFirst();
        assertStepsAside(cluster, victim, 8, () -> cluster.stutter(victim));
    }

    @Test
    void aNodeWithASlowLinkStepsAside() {
        BusyCluster cluster = behindBalancer(8);
        BusyNode victim = cluster.someReplicas(1).getFirst();
        assertStepsAside(cluster, victim, 2, () -> victim.linkMicros = 50_000);
    }

    @Test
    void onePauseThatIsOverCostsANodeNoClients() {
        BusyCluster cluster = behindBalancer(4);
        cluster.someReplicas(1).getFirst().processors.stall(400_000);
        assertThat(cluster.run(4).aside).isEmpty();
    }

    @Test
    void onlyOneNodeOfAGroupStepsAside() {
        BusyCluster cluster = behindBalancer(4);
        List<BusyNode> replicas = cluster.matesOf(cluster.someWriters(1).getFirst());
        replicas.subList(0, 2).forEach(cluster::stutter);
        cluster.run(10);
        assertThat(cluster.run(5).aside).hasSize(1);
    }

    /** They have not stuttered often enough to step aside, so this is the hedges' work. No hedge can help their own clients. */
    @Test
    void theTailOfAWideSearchIsNotThatOfAStutteringRelay() {
        BusyCluster cluster = new BusyCluster(new BusyCluster.Setting(128, 170, 200, 1, 1.6, 2));
        cluster.someReplicas(5).forEach(cluster::stutter);
        cluster.someReplicas(5).forEach(cluster::keepClientsFrom);
        Tally stuttering = cluster.run(2);
        cluster.run(1);

        assertThat(stuttering.catalog.answeredOfAll()).isOne();
        assertThat(stuttering.catalog.millis(99)).isLessThan(150);
    }

    private static BusyCluster behindBalancer(int nodes) {
        BusyCluster cluster = new BusyCluster(new BusyCluster.Setting(nodes, nodes * 4 / 3, 400, 1, 1.3, 2));
        cluster.throughBalancer = true;
        assertThat(cluster.run(4).aside).isEmpty();
        return cluster;
    }

    private static void assertStepsAside(BusyCluster cluster, BusyNode victim, int withinSeconds, Runnable trouble) {
        Tally steady = cluster.run(3);
        cluster.run(1);
        trouble.run();
        cluster.run(withinSeconds);
        Tally troubled = cluster.run(3);
        cluster.run(1);

        assertThat(troubled.aside).containsExactly(victim.number);
        assertThat(troubled.routed.answeredOfAll()).isOne();
        assertThat(troubled.catalog.answeredOfAll()).isOne();
        assertThat(troubled.routed.millis(99)).isLessThan(2 * steady.routed.millis(99));
        assertThat(troubled.catalog.millis(99)).isLessThan(2 * steady.catalog.millis(99));
    }
}
