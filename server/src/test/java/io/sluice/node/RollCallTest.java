package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.blob.Bucket;
import io.sluice.cluster.FakeView;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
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
                new Layout(1, 1, "old", new TreeMap<>(Map.of("old", old)), new TreeMap<>()),
                Map.of("old", 1L),
                true,
                true);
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

    private static Attendance alone(Registration node, long epoch, boolean elected) {
        Layout.Member member = new Layout.Member(node.name(), "", "", node.transportAddress(), true, false);
        Layout layout = new Layout(epoch, 1, node.name(), new TreeMap<>(Map.of(node.name(), member)), new TreeMap<>());
        return new Attendance(layout, Map.of(node.name(), node.incarnation()), elected, elected);
    }

    private RollCall keep(Supplier<Attendance> office) {
        RollCall roll = open();
        roll.fibers().start(() -> roll.keep(office));
        return roll;
    }

    /** A node that has that layout, and hears no controller. */
    private RollCall consult(Registration self, Layout layout) {
        FakeView view = new FakeView(self.name());
        view.accept(layout);
        RollCall roll = open();
        roll.fibers().start(() -> roll.consult(new Standing(roll.fibers(), view, self, () -> {})));
        return roll;
    }

    @Test
    void aLateWriteOfADeadClusterIsNoRival() {
        running = false;
        BlobStore.Blob late = objects.objects().get(Roll.KEY);
        RollCall roll = open();
        CompletableFuture<List<Roll.Entry>> found = roll.fibers().supply(() -> roll.rivals(NEW, false, Map::of));
        world.runFor(3_000);
        objects.objects().put(Roll.KEY, late);

        assertThat(world.runUntil(found::isDone, 20_000)).isTrue();
        assertThat(found.join()).isEmpty();
    }

    @Test
    void aClusterWithNoControllerIsFoundToo() {
        running = false;
        consult(OLD, alone(OLD, 1, true).layout());
        assertThat(rivals(NEW, false, Map.of("new", NEW), 20_000))
                .map(Roll.Entry::name)
                .containsExactly("old");
    }

    @Test
    void aControllerWithoutTheCoordinatorShowsThatItIsAtWork() {
        running = false;
        AtomicBoolean alive = new AtomicBoolean(true);
        keep(() -> alive.get() ? alone(OLD, 1, false) : null);
        Incumbent incumbent = consult(NEW, alone(NEW, 1, true).layout()).incumbent();
        for (int seconds = 3; seconds < 30; seconds += 3) {
            world.runFor(3_000);
            assertThat(incumbent.isAtWorkBeside(2, () -> Map.of("new", 2L))).isTrue();
        }
        assertThat(incumbent.isAtWorkBeside(2, () -> Map.of("old", 1L)))
                .as("one that hears its nodes takes over")
                .isFalse();

        alive.set(false);
        world.runFor(7_000);
        assertThat(incumbent.isAtWorkBeside(2, Map::of)).isFalse();
    }

    @Test
    void ofTwoClustersThatBothRunOneFindsTheOther() {
        running = false;
        Incumbent seenByOld = keep(() -> alone(OLD, 1, true)).incumbent();
        world.runFor(2_500);
        Incumbent seenByNew = keep(() -> alone(NEW, 2, true)).incumbent();
        assertThat(world.runUntil(
                        () -> seenByOld.isAtWorkBeside(1, () -> Map.of("old", 1L))
                                || seenByNew.isAtWorkBeside(2, () -> Map.of("new", 2L)),
                        12_000))
                .isTrue();
    }

    @Test
    void aProcessOutlastsWhatItsPredecessorLastRead() {
        Registration again = new Registration("old", "", "", "old:1", 3);
        RollCall roll = open();
        CompletableFuture<Void> newName = roll.fibers().run(() -> roll.outlastPredecessor(NEW));
        CompletableFuture<Void> usedName = roll.fibers().run(() -> roll.outlastPredecessor(again));
        assertThat(world.runUntil(newName::isDone, 500)).isTrue();
        assertThat(world.runUntil(usedName::isDone, 20_000)).isFalse();

        running = false;
        keep(() -> alone(again, 2, true));
        assertThat(world.runUntil(usedName::isDone, Standing.NAME_KEPT_MILLIS)).isFalse();
        assertThat(world.runUntil(usedName::isDone, 2_000)).isTrue();
    }
}
