package io.sluice.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobException;
import io.sluice.catalog.RecentCatalog;
import io.sluice.format.Keys;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The controller is lost, alone or with its zone, and the store refuses some requests of each node. */
final class ZoneFailoverTest {
    /** Of the 4 s in which writes must resume, the rest is for Lucene, which takes no time here. */
    private static final long PROTOCOL_MILLIS = 3_100;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void theNewControllerWaitsForNoPauseBetweenReadsOfTheCatalog(int seed) {
        ElectedCluster cluster = new ElectedCluster(Shape.standard(32, 40), seed).settled();
        cluster.nodes().forEach(ZoneFailoverTest::throttleOnce);
        cluster.world.runFor(2_000);
        assertThat(Mishap.LOSE_THE_CONTROLLERS_ZONE.befall(cluster)).isLessThan(PROTOCOL_MILLIS);
    }

    /** The controller's word runs out, each node then lives on leases, and at last it joins the successor. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noSearchWaitsForTheCatalogWhileTheControllerIsReplaced(boolean silently) {
        ElectedCluster cluster = new ElectedCluster(Shape.standard(12, 15), 1).settled();
        new MembershipPromises(cluster);
        // The store has refused requests of their start, and they would take its cap to be low.
        cluster.world.runFor(30_000);
        cluster.nodes().forEach(ZoneFailoverTest::throttleEveryOtherReadOfTheCatalog);
        if (silently) cluster.cutPower(cluster.controller());
        else cluster.kill(cluster.controller());
        for (long end = cluster.world.now() + 10_000; cluster.world.now() < end; cluster.world.runFor(10)) {
            for (ElectedNode node : cluster.nodes())
                assertThat(new RecentCatalog(node.catalog).needsNoRead())
                        .as("%s, %d ms before the end", node.name(), end - cluster.world.now())
                        .isTrue();
        }
        assertThat(cluster.nodes()).allMatch(node -> node.catalog.hearsOfChanges());
    }

    private static void throttleEveryOtherReadOfTheCatalog(ElectedNode node) {
        AtomicInteger reads = new AtomicInteger();
        node.sized.storeFaults.refused = key -> {
            if (!key.equals(Keys.CATALOG) || reads.getAndIncrement() % 2 == 1) return false;
            throw new BlobException(BlobException.Kind.THROTTLED, key, null);
        };
    }

    private static void throttleOnce(ElectedNode node) {
        AtomicBoolean refused = new AtomicBoolean();
        node.sized.storeFaults.refused = key -> {
            if (refused.getAndSet(true)) return false;
            throw new BlobException(BlobException.Kind.THROTTLED, key, null);
        };
    }
}
