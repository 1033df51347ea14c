package io.sluice.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each node has its load of the full scale. Time is simulated, so each run gives the same figures. */
final class BusyClusterTest {
    @Test
    void unevenShardsOnUnequalHostsMeetTheTargetsAndLoseNoSearchToAPause() {
        BusyCluster cluster = new BusyCluster(new BusyCluster.Setting(24, 32, 400, 1, 1, 2));
        cluster.run(2);
        Tally steady = cluster.run(5);
        BusyNode victim = cluster.pauseReplica(60);
        Tally paused = cluster.run(4);
        cluster.run(1);
        assertThat(steady.routed.millis(99)).isLessThan(25);
        assertThat(steady.catalog.millis(99)).isLessThan(150);
        assertThat(steady.writes.millis(99)).isLessThan(40);
        assertThat(steady.callsPerNode("search/ping")).isLessThan(0.1 * steady.callsPerNode("search/query"));
        assertThat(paused.routed.millis(99)).isLessThan(50);
        assertThat(steady.routed.unanswered() + steady.catalog.unanswered())
                .as("all but those that were inside the node as it stopped")
                .isEqualTo(victim.openSearches);
        assertThat(paused.routed.answeredOfAll()).isOne();
        assertThat(paused.catalog.answeredOfAll()).isOne();
    }

    @Test
    void aLargeClusterGathersThroughRelaysAndLosesNoSearchWithOne() {
        BusyCluster cluster = new BusyCluster(new BusyCluster.Setting(128, 170, 100, 1, 1.2, 2));
        BusyNode victim = cluster.pauseReplica(60);
        Tally paused = cluster.run(2);
        cluster.killZone();
        Tally lost = cluster.run(1);
        cluster.run(1);

        assertThat(paused.callsPerNode("search/relay")).isBetween(4.0, 6.0);
        assertThat(paused.relays).contains(victim.number);
        assertThat(paused.catalog.millis(100)).as("the wait for a silent relay").isLessThan(1_000);
        assertThat(paused.catalog.answeredOfAll()).isOne();
        assertThat(lost.catalog.answeredOfAll()).isOne();
    }

    /** The hosts are as fast as those on which a lost zone once had a third of these searches refused. */
    @ParameterizedTest
    @CsvSource({"12, 1", "24, 1", "24, 2", "24, 3", "48, 1", "48, 2"})
    void twoNodesCarryAGroupThatHasLostAZone(int nodes, int seed) {
        Tally lost = withoutAZone(nodes, seed);

        assertThat(lost.routed.answeredOfAll()).isOne();
        assertThat(lost.catalog.answeredOfAll()).isOne();
        assertThat(lost.routed.millis(99)).isLessThan(50);
        assertThat(lost.catalog.millis(99)).isLessThan(300);
    }

    /** A seed also draws the hosts' speeds. These leave a replica whose network thread cannot keep up with its clients. */
    @ParameterizedTest
    @ValueSource(ints = {10, 12})
    void aSlowSurvivorKeepsOnlyItsOwnClientsWaiting(int seed) {
        Tally lost = withoutAZone(24, seed);
        assertThat(lost.routed.answeredOfAll()).isOne();
        assertThat(lost.catalog.answeredOfAll()).isOne();
        assertThat(lost.catalog.millis(99)).isLessThan(300);
        assertThat(lost.routed.millis(99))
                .as("an expected failure. If it is fixed, add the seed to the test above")
                .isBetween(50.0, 300.0);
    }

    @Test
    void twoDozenGroupsAnswerEverySearchWithoutAZone() {
        Tally lost = withoutAZone(96, 1);

        assertThat(lost.routed.answered()).isGreaterThanOrEqualTo(0.999);
        assertThat(lost.catalog.answered()).isGreaterThanOrEqualTo(0.999);
    }

    /** Among many groups some pair is too slow, and each whole-catalog search needs it. */
    @Test
    void aLargeClusterThatHasLostAZoneRefusesOrDelaysSomeWholeCatalogSearches() {
        Tally lost = withoutAZone(300, 1);
        assertThat(lost.routed.answered()).isGreaterThanOrEqualTo(0.999);
        assertThat(lost.catalog.answered())
                .as("whole-catalog searches answered")
                .isGreaterThanOrEqualTo(0.95);
        assertThat(lost.catalog.answered() >= 0.999 && lost.catalog.millis(99.9) < 500)
                .as("an expected failure. If it is fixed, require it and take it off the known issues")
                .isFalse();
    }

    @Test
    void aRunGivesTheSameFiguresEachTime() {
        assertThat(withoutAZone(24, 1)).hasToString(withoutAZone(24, 1).toString());
    }

    private static Tally withoutAZone(int nodes, int seed) {
        BusyCluster cluster = new BusyCluster(new BusyCluster.Setting(nodes, nodes * 4 / 3, 400, seed, 1.2, 2));
        cluster.run(1);
        cluster.killZone();
        Tally lost = cluster.run(6);
        cluster.run(1);
        return lost;
    }
}
