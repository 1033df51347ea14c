package io.sluice.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** More searches come than can be answered, through a load balancer. Time is simulated, so each run gives the same figures. */
final class OverloadTest {
    /** For 32 groups. */
    private static final int RELAYS = 6;

    @Test
    void aHotGroupShutsOutNoOtherSearches() {
        BusyCluster cluster = steady(new BusyCluster.Setting(16, 21, 200, 1, 1.2, 4));
        cluster.heatGroup(20);
        cluster.run(1);
        Tally hot = cluster.run(1);
        cluster.run(1);

        assertThat(hot.hot.answeredOfAll()).isBetween(0.1, 0.9);
        assertThat(hot.routed.answeredOfAll()).isGreaterThan(0.99);
        assertThat(hot.catalog.answeredOfAll()).isGreaterThan(0.99);
    }

    @Test
    void entrancesHearOfASlowGroupThroughRelays() {
        BusyCluster cluster = steady(new BusyCluster.Setting(128, 170, 200, 1, 3, 2));
        BusyNode writer = cluster.someWriters(1).getFirst();
        writer.processors.starve(1);
        cluster.matesOf(writer).forEach(node -> node.processors.starve(1));
        cluster.addSearches(0, 7);
        cluster.run(1);
        Tally slow = cluster.run(1);
        cluster.run(1);

        double answered = slow.catalog.answeredOfAll();
        double relayed = slow.callsPerNode("search/relay") * slow.nodeSeconds / RELAYS / slow.catalog.begun;
        assertThat(answered).isBetween(0.2, 0.8);
        assertThat(relayed).as("the share that reached any shard").isLessThan(answered + 0.05);
        assertThat(slow.routed.answeredOfAll()).isGreaterThan(0.97);
    }

    /** A known issue: an entrance hears of queues only with answers. */
    @Test
    void wideSearchesKeepEnteringWhileAGroupAnswersNothing() {
        BusyCluster cluster = steady(new BusyCluster.Setting(16, 21, 200, 1, 1.2, 4));
        BusyNode writer = cluster.someWriters(1).getFirst();
        for (BusyNode node : Stream.concat(Stream.of(writer), cluster.matesOf(writer).stream())
                .toList()) {
            node.processors.starve(300);
            cluster.keepClientsFrom(node);
        }
        cluster.run(2);
        Tally starved = cluster.run(1);
        cluster.run(1);

        assertThat(starved.catalog.answeredOfAll()).isZero();
        assertThat(starved.catalog.failed())
                .as("an expected failure. If it is fixed, require most to be refused and take it off the known issues")
                .isZero();
    }

    private static BusyCluster steady(BusyCluster.Setting setting) {
        BusyCluster cluster = new BusyCluster(setting);
        cluster.throughBalancer = true;
        cluster.loopsRefuse = true;
        cluster.run(1);
        return cluster;
    }
}
