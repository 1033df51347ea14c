package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.Bucket;
import io.sluice.cluster.Layout;
import io.sluice.cluster.Registration;
import io.sluice.control.Attendance;
import io.sluice.format.Roll;
import io.sluice.sim.SimBucket;
import io.sluice.sim.SimFibers;
import io.sluice.sim.SimStore;
import io.sluice.sim.World;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node is about to become the first controller that its coordinator has seen, on a bucket that has had one. */
final class RollCallTest {
    private static final Registration OLD = new Registration("old", "", "", "old:1", 1);
    private static final Registration NEW = new Registration("new", "", "", "new:1", 2);

    private final World world = new World(1);
    private final SimBucket objects = new SimBucket();
    private boolean running = true;

    @BeforeEach
    void runACluster() {
        Layout.Member old = new Layout.Member("old", "", "", "old:1", true, false);
        Attendance attendance = new Attendance(
                new Layout(1, 1, "old", new TreeMap<>(Map.of("old", old)), new TreeMap<>()), Map.of("old", 1L));
        RollCall roll = open();
        roll.fibers().start(() -> roll.keep(() -> running ? attendance : null));
        world.runFor(1_000);
    }

    private RollCall open() {
        SimFibers fibers = new SimFibers(world);
        SimStore store = new SimStore(world, objects, fibers, new SimStore.Faults());
        return new RollCall(fibers, new Bucket(fibers, _ -> store, Bucket.PART_BYTES));
    }

    private List<Roll.Entry> rivals(
            Registration self, boolean usedDisk, Map<String, Registration> registered, long withinMillis) {
        RollCall roll = open();
        CompletableFuture<List<Roll.Entry>> found =
                roll.fibers().supply(() -> roll.rivals(self, usedDisk, () -> registered));
        assertThat(world.runUntil(found::isDone, withinMillis)).isTrue();
        return found.join();
    }

    @Test
    void aClusterThatStillRunsIsFoundAndAStoppedOneIsNot() {
        assertThat(rivals(NEW, false, Map.of("new", NEW), 20_000))
                .map(Roll.Entry::name)
                .containsExactly("old");
        running = false;
        assertThat(rivals(NEW, false, Map.of("new", NEW), 10_000)).isEmpty();
    }

    @Test
    void aRestartAndANodeOfTheSameCoordinatorDoNotWait() {
        assertThat(rivals(NEW, false, Map.of("new", NEW, "old", OLD), 1_000)).isEmpty();
        running = false;
        assertThat(rivals(new Registration("old", "", "", "old:1", 3), true, Map.of(), 1_000))
                .isEmpty();
    }
}
