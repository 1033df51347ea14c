package io.sluice.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Hosts withhold time from their nodes. Time is simulated, so each run gives the same figures. */
final class StarvedHostsTest {
    private static final int CORES = 4;

    @Test
    void aGroupWithStarvedReplicasCarriesFourTimesItsWholeCatalogSearches() {
        assertThat(surgeOf(3).catalog.answered()).isGreaterThanOrEqualTo(0.999);
    }

    /** A known issue: each of these searches needs the slowest group. */
    @Test
    void wholeCatalogSearchesAreRefusedWhileMostProcessorsHaveRoom() {
        Tally surge = surgeOf(4);

        assertThat(surge.meanCores).isLessThan(0.6 * CORES);
        assertThat(surge.catalog.answered())
                .isGreaterThan(0.5)
                .as("an expected failure. If it is fixed, require 0.999 and take it off the known issues")
                .isLessThan(0.999);
    }

    private static Tally surgeOf(double addedTimes) {
        BusyCluster cluster = new BusyCluster(new BusyCluster.Setting(64, 85, 400, 1, 1.2, CORES));
        cluster.throughBalancer = true;
        cluster.loopsRefuse = true;
        cluster.withholdTime();
        cluster.addSearches(0, addedTimes);
        cluster.run(2);
        Tally surge = cluster.run(1);
        cluster.run(1);
        return surge;
    }
}
