package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.binary.AtFeatureLevel;
import io.sluice.blob.BlobStore;
import io.sluice.format.Head;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.replication.cleanup.Janitor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A new controller's cleanup costs what there is to delete, and not what has ever run. */
final class JanitorTest {
    private final World world = new World(1);
    private final SimBucket bucket = new SimBucket();

    @Test
    @AtFeatureLevel(1)
    void sealsOfFeatureLevelOneAreKnownByTheirLengthToo() {
        checkADeadWritersLog();
    }

    @Test
    void writersThatLeftOnlyAHeadAndASealAreNotRead() {
        checkADeadWritersLog();
    }

    private void checkADeadWritersLog() {
        for (int number = 0; number < 2_000; number++) deadWriter("gone-" + number, 0, 0);
        deadWriter("last-1", 0, 0);
        String pack = Keys.pack("last-1", 0);
        bucket.put(pack, new byte[100], BlobStore.Condition.NONE);

        // At the node's share of 30 requests a second, reading every head would take over a minute.
        assertSweptSoon(pack);
        assertThat(bucket.objects()).hasSize(2 * 2_001);
    }

    @Test
    void aSealThatASlowTakeoverLeftInARemovedLogIsDeleted() {
        deadWriter("gone-1", 346, 338, 346);

        assertSweptSoon(Keys.log("gone-1", 338));
        assertThat(bucket.objects()).containsOnlyKeys(Keys.head("gone-1"), Keys.log("gone-1", 346));
    }

    /** The empty head that replaces a damaged one ends the log at its first free slot, which the writer is long past. */
    @Test
    void theSealThatStopsTheWriterStaysWhateverTheHeadSays() {
        deadWriter("gone-1", 0, 0, 338, 346);

        assertSweptSoon(Keys.log("gone-1", 338));
        assertThat(bucket.objects()).containsKeys(Keys.log("gone-1", 0), Keys.log("gone-1", 346));
    }

    private void assertSweptSoon(String key) {
        List<SimNode> nodes = new ArrayList<>();
        SimNode.Run run = new SimNode(
                        world,
                        "node",
                        new SimNode.Settings(1_000, 5_000, 1 << 20, 1 << 20, 1 << 20),
                        bucket,
                        new SimNetwork(world),
                        new Promises(world, bucket, nodes, List.of()),
                        _ -> false)
                .run();
        run.fibers.start(() -> new Janitor(run.context).sweep(_ -> true));
        assertThat(world.runUntil(() -> !bucket.objects().containsKey(key), 5_000))
                .isTrue();
    }

    private void deadWriter(String writer, long logEnd, long... seals) {
        bucket.put(Keys.head(writer), Head.empty(writer).seal(logEnd).encode(), BlobStore.Condition.NONE);
        for (long slot : seals)
            bucket.put(
                    Keys.log(writer, slot), LogSlot.SEAL.encodeFor(Keys.log(writer, slot)), BlobStore.Condition.NONE);
    }
}
