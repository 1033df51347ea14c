package io.sluice.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A backup bucket, once a cluster at a higher feature level has copied a snapshot there. */
final class FoundLevelTest {
    @Test
    void aRollCatchesUpWithTheLevelOfItsCatalog() {
        ElectedCluster cluster = new ElectedCluster(new Shape(3, 3, 30, 120, 10), 1);
        cluster.settled();
        cluster.nodes().forEach(cluster::kill);
        cluster.highestLevel = 2;
        cluster.foundLevel = 2;
        cluster.settled();
        cluster.await("the roll's keys agree", 10_000, () -> cluster.roll() != null);
        assertThat(cluster.roll().office().level()).isEqualTo(2);
    }
}
