package io.sluice.sim.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The slowest way to lose a zone: it falls silent with the controller, soon after the store has refused a request of each node. */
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

    private static void throttleOnce(ElectedNode node) {
        AtomicBoolean refused = new AtomicBoolean();
        node.sized.storeFaults.refused = key -> {
            if (refused.getAndSet(true)) return false;
            throw new BlobException(BlobException.Kind.THROTTLED, key, null);
        };
    }
}
