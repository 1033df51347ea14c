package io.sluice.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Hosts withhold time from their nodes. Time is simulated, so each run gives the same figures. */
final class StarvedHostsTest {
    private static final int CORES = 4;

    /** A known issue: each of these searches needs the slowest group. On hosts that withhold nothing, all are answered. */
    @Test
    void wholeCatalogSearchesAreRefusedWhileMostProcessorsHaveRoom() {
        BusyCluster cluster = new BusyCluster(new BusyCluster.Setting(64, 85, 400, 1, 1.2, CORES));
        cluster.throughBalancer = true;
        cluster.loopsRefuse = true;
        cluster.withholdTime();
        cluster.addSearches(0, 3);
        cluster.run(2);
        Tally surge = cluster.run(1);
        cluster.run(1);

        assertThat(surge.meanCores).isLessThan(0.6 * CORES);
        assertThat(surge.catalog.answered())
                .isGreaterThan(0.8)
                .as("an expected failure. If it is fixed, require 0.999 and take it off the known issues")
                .isLessThan(0.999);
    }
}
