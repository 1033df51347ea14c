package io.sluice.probe;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.blob.Priority;
import io.sluice.cluster.FakeView;
import io.sluice.cluster.Layout;
import io.sluice.sim.SimBucket;
import io.sluice.sim.SimFibers;
import io.sluice.sim.SimNetwork;
import io.sluice.sim.SimStore;
import io.sluice.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow store costs its latency and no more, and a node is blamed for it only if others are spared. */
final class SlowStoreTest {
    private static final List<String> NAMES = List.of("a", "b", "c");

    private final World world = new World(1);
    private final SimNetwork network = new SimNetwork(world);
    private final SimBucket objects = new SimBucket();
    private final List<Node> nodes = NAMES.stream().map(this::start).toList();
    private final Node writer = nodes.getFirst();
    private final List<Long> tookMillis = new ArrayList<>();

    private record Node(SimFibers fibers, Bucket bucket, SimStore.Faults faults) {}

    @ParameterizedTest
    @ValueSource(longs = {750, 1_050, 2_500})
    void noWriteTakesMuchLongerThanTheStore(long added) {
        nodes.forEach(node -> node.faults().addedMillis = added);
        writeSlots();
        world.runFor(7_000);
        // Until it has learnt patience, a second try may overtake the first.
        assertThat(tookMillis).isNotEmpty().allMatch(millis -> millis < added + 1_500);
        tookMillis.clear();
        world.runFor(30_000);
        assertThat(tookMillis).hasSizeGreaterThan(250).allMatch(millis -> millis < added + 500);
        assertThat(writer.bucket().health().requestsPerSecond()).isLessThan(11);
    }

    @ParameterizedTest
    @ValueSource(longs = {250, 750, 1_050})
    void aNodeThatIsSlowAloneSaysSoUntilItRecovers(long added) {
        writeSlots();
        world.runFor(5_000);
        writer.faults().addedMillis = added;
        assertThat(world.runUntil(this::isBlamed, 4_000)).isTrue();
        assertThat(world.runUntil(() -> !isBlamed(), 60_000)).isFalse();
        writer.faults().addedMillis = 0;
        assertThat(world.runUntil(() -> !isBlamed(), 10_000)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 200, 1_050})
    void aStoreThatIsAsSlowForAllIsNoNodesFault(long added) {
        nodes.forEach(node -> node.faults().addedMillis = added);
        writeSlots();
        assertThat(world.runUntil(this::isBlamed, 120_000)).isFalse();
    }

    @Test
    void norIsOneThatIsSlowAndUneven() {
        nodes.forEach(node -> node.faults().slowUntil = Long.MAX_VALUE);
        writeSlots();
        assertThat(world.runUntil(this::isBlamed, 600_000)).isFalse();
    }

    private boolean isBlamed() {
        return writer.bucket().health().slowness() != null;
    }

    /** Until it is blamed, and so has handed over. */
    private void writeSlots() {
        SimFibers fibers = writer.fibers();
        fibers.start(() -> {
            for (int slot = 0; !isBlamed(); slot++) {
                String key = "writers/a-1/log/" + slot;
                fibers.start(() -> {
                    long start = world.now();
                    writer.bucket()
                            .requests(Priority.URGENT, () -> true)
                            .write(key, new byte[1], BlobStore.Condition.ABSENT);
                    tookMillis.add(world.now() - start);
                });
                fibers.sleep(100);
            }
        });
    }

    private Node start(String name) {
        SimFibers fibers = new SimFibers(world);
        SimStore.Faults faults = new SimStore.Faults();
        SimStore store = new SimStore(world, objects, fibers, faults);
        Bucket bucket = new Bucket(fibers, _ -> store, Bucket.PART_BYTES);
        SortedMap<String, Layout.Member> members = new TreeMap<>();
        for (String node : NAMES) members.put(node, new Layout.Member(node, "", "", "", true, false));
        FakeView view = new FakeView(name);
        view.accept(new Layout(1, 1, "a", members, new TreeMap<>()));
        fibers.start(new WriteTrials(fibers, bucket, network.connect(name, fibers), view)::run);
        return new Node(fibers, bucket, faults);
    }
}
