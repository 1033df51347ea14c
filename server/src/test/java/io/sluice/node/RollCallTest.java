package io.sluice.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobException;
import io.sluice.blob.Bucket;
import io.sluice.blob.Errand;
import io.sluice.blob.Priority;
import io.sluice.cluster.FakeView;
import io.sluice.cluster.Layout;
import io.sluice.cluster.Registration;
import io.sluice.control.Attendance;
import io.sluice.format.Keys;
import io.sluice.format.Orders;
import io.sluice.format.Roll;
import io.sluice.sim.SimBucket;
import io.sluice.sim.SimFibers;
import io.sluice.sim.SimStore;
import io.sluice.sim.World;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;

/** A node is about to become the first controller that its coordinator has seen, on a bucket that has had one. */
final class RollCallTest {
    private static final Registration OLD = new Registration("old", "", "", "old:1", 1);
    private static final Registration NEW = new Registration("new", "", "", "new:1", 2);

    private final World world = new World(1);
    private final SimBucket objects = new SimBucket();
    private final SimStore.Faults faults = new SimStore.Faults();
    private boolean running = true;
    private Kept old;

    private record Kept(RollKeeper keeper, Incumbent incumbent) {}

    @BeforeEach
    void runACluster() {
        old = keep(OLD, () -> running ? alone(OLD, 1, true) : null);
        world.runFor(1_000);
    }

    private RollCall open() {
        SimFibers fibers = new SimFibers(world);
        SimStore store = new SimStore(world, objects, fibers, faults);
        return new RollCall(fibers, new Bucket(fibers, _ -> store, Bucket.PART_BYTES));
    }

    private List<Roll.Entry> rivals(
            Registration self, boolean usedDisk, Map<String, Registration> registered, long withinMillis) {
        RollCall roll = open();
        CompletableFuture<List<Roll.Entry>> found =
                roll.fibers().supply(() -> new RollKeeper(roll, self).rivals(usedDisk, () -> registered));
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

    private Kept keep(Registration self, Supplier<Attendance> office) {
        RollCall roll = open();
        RollKeeper keeper = new RollKeeper(roll, self);
        roll.fibers().start(() -> keeper.keep(office));
        return new Kept(keeper, roll.incumbent());
    }

    /** As {@link #keep}, for the first controller under its coordinator. It returns as that takes office. */
    private Kept found(Registration self, boolean usedDisk, Supplier<Attendance> office) {
        RollCall roll = open();
        RollKeeper keeper = new RollKeeper(roll, self);
        CompletableFuture<List<Roll.Entry>> rivals = roll.fibers().supply(() -> keeper.rivals(usedDisk, Map::of));
        world.runUntil(rivals::isDone, 10_000);
        assertThat(rivals).isCompletedWithValue(List.of());
        roll.fibers().start(() -> keeper.keep(office));
        return new Kept(keeper, roll.incumbent());
    }

    /** The newest copy, so that even a change that is half made shows. */
    private Roll stored() {
        return Keys.ROLL.stream()
                .map(key -> Roll.Vote.decode(objects.objects().get(key).bytes()).accepted())
                .max(Comparator.comparingLong(Roll.Version::ballot))
                .orElseThrow()
                .roll();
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
        Roll late = stored();
        RollCall roll = open();
        CompletableFuture<List<Roll.Entry>> found =
                roll.fibers().supply(() -> new RollKeeper(roll, NEW).rivals(false, Map::of));
        world.runFor(3_000);
        RollCall dead = open();
        CompletableFuture<Boolean> landed = dead.fibers().supply(() -> dead.replace(dead.read(), late));

        assertThat(world.runUntil(found::isDone, 20_000)).isTrue();
        assertThat(landed).isCompletedWithValue(true);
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
        keep(OLD, () -> alive.get() ? alone(OLD, 1, false) : null);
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
    void ofTwoClustersThatBothRunTheOneWithTheRollStays() {
        Kept other = keep(NEW, () -> alone(NEW, 2, true));
        assertThat(world.runUntil(() -> other.incumbent().isOutsider(Map::of), 1_000))
                .isTrue();
        assertThat(world.runUntil(
                        () -> stored().epoch() != 1
                                || !old.keeper().holdsRoll(1)
                                || !other.incumbent().isOutsider(Map::of),
                        60_000))
                .isFalse();
    }

    /** The others' controller learns of a dropped node only from the coordinator, so nobody else would take it in. */
    @Test
    void aDroppedNodeThatHoldsTheElectionTakesOfficeOnceItHearsTheOthers() {
        AtomicReference<Attendance> office = new AtomicReference<>(alone(NEW, 2, true));
        Kept dropped = keep(NEW, office::get);
        world.runFor(1_000);
        office.set(null);
        world.runFor(30_000);
        assertThat(dropped.incumbent().isOutsider(() -> Map.of("new", 2L))).isTrue();

        Map<String, Long> both = Map.of("new", 2L, "old", 1L);
        assertThat(dropped.incumbent().isOutsider(() -> both)).isFalse();
        office.set(new Attendance(alone(NEW, 3, true).layout(), both, true, true));
        running = false;
        assertThat(world.runUntil(() -> dropped.keeper().holdsRoll(3), 2_000)).isTrue();
    }

    /** It learns from its first probes that it is outranked. Its roll would lack the successor's orders. */
    @Test
    void aControllerThatWakesLeavesItsSuccessorsRollAlone() {
        running = false;
        keep(NEW, () -> new Attendance(alone(OLD, 2, true).layout(), Map.of("old", 1L), true, true));
        world.runFor(20_000);
        running = true;
        assertThat(world.runUntil(() -> stored().epoch() == 1, 900)).isFalse();
        running = false;
        assertThat(world.runUntil(() -> stored().epoch() == 1, 10_000)).isFalse();
    }

    @Test
    void aControllerThatWakesDoesNotTakeBackARollThatHasDroppedIt() {
        running = false;
        keep(OLD, () -> alone(OLD, 5, true));
        world.runFor(20_000);
        Map<String, Long> heardBeforeThePause = Map.of("new", 2L, "old", 1L);
        Kept woken = keep(NEW, () -> new Attendance(alone(NEW, 1, true).layout(), heardBeforeThePause, true, true));
        assertThat(world.runUntil(() -> stored().epoch() != 5 || woken.keeper().holdsRoll(1), 30_000))
                .isFalse();
    }

    @Test
    void aClusterThatWakesLeavesTheBucketToItsSuccessorForAsLongAsThatRuns() {
        world.runFor(20_000);
        running = false;
        Registration twin = new Registration("old", "", "", "old:1", 3);
        AtomicBoolean twinRuns = new AtomicBoolean(true);
        Kept successor = found(twin, false, () -> twinRuns.get() ? alone(twin, 2, true) : null);
        assertThat(old.keeper().holdsRoll(1)).isFalse();
        world.runFor(500);

        running = true;
        assertThat(world.runUntil(
                        () -> old.keeper().holdsRoll(1) || !successor.keeper().holdsRoll(2), 60_000))
                .isFalse();
        assertThat(old.incumbent().isOutsider(Map::of)).isTrue();

        twinRuns.set(false);
        world.runUntil(() -> !successor.keeper().holdsRoll(2), 10_000);
        assertThat(world.runUntil(() -> stored().epoch() == 1, Standing.NAME_KEPT_MILLIS))
                .as("the successor's nodes may still have their names")
                .isFalse();
        assertThat(world.runUntil(() -> old.keeper().holdsRoll(1), 10_000)).isTrue();
    }

    private void keepBoth(AtomicBoolean runs) {
        running = false;
        TreeMap<String, Layout.Member> both =
                new TreeMap<>(alone(OLD, 1, true).layout().nodes());
        both.putAll(alone(NEW, 1, true).layout().nodes());
        Attendance attendance = new Attendance(
                new Layout(1, 2, "old", both, new TreeMap<>()), Map.of("old", 1L, "new", 2L), true, true);
        keep(OLD, () -> runs.get() ? attendance : null);
        world.runFor(1_000);
    }

    @Test
    void aNodeThatRestartsOutOfReachOfTheOthersLeavesThemTheRoll() {
        keepBoth(new AtomicBoolean(true));
        Registration again = new Registration("new", "", "", "new:1", 3);
        Map<String, Registration> registered = new TreeMap<>(Map.of("new", again));
        RollCall roll = open();
        CompletableFuture<List<Roll.Entry>> rivals =
                roll.fibers().supply(() -> new RollKeeper(roll, again).rivals(true, () -> registered));
        assertThat(world.runUntil(rivals::isDone, 60_000)).isFalse();
        registered.put("old", OLD);
        world.runFor(1_000);
        assertThat(rivals).isCompletedWithValue(List.of());
    }

    @Test
    void aRestartOfTheWholeClusterWaitsOnlyForNodesThatAreMissing() {
        AtomicBoolean runs = new AtomicBoolean(true);
        keepBoth(runs);
        runs.set(false);
        Registration again = new Registration("new", "", "", "new:1", 3);
        assertThat(rivals(again, true, Map.of("new", again, "old", new Registration("old", "", "", "old:1", 4)), 500))
                .isEmpty();

        Kept founder = found(again, true, () -> alone(again, 2, true));
        assertThat(world.runUntil(founder.keeper()::knowsEveryMember, Standing.NAME_KEPT_MILLIS))
                .as("the other may only be cut off from the store")
                .isFalse();
        assertThat(world.runUntil(founder.keeper()::knowsEveryMember, 1_000)).isTrue();
    }

    /** The controller of three nodes dies, and the other two hear nobody. Returns the next run of the first. */
    private Registration loseTheControllerOfThree() {
        running = false;
        Registration third = new Registration("third", "", "", "third:1", 5);
        TreeMap<String, Layout.Member> all = new TreeMap<>();
        for (Registration node : List.of(OLD, NEW, third))
            all.putAll(alone(node, 1, true).layout().nodes());
        Layout layout = new Layout(1, 2, "old", all, new TreeMap<>());
        AtomicReference<Attendance> office =
                new AtomicReference<>(new Attendance(layout, Map.of("old", 1L, "new", 2L, "third", 5L), true, true));
        keep(OLD, office::get);
        world.runFor(1_000);
        office.set(null);
        consult(NEW, layout);
        consult(third, layout);
        return new Registration("old", "", "", "old:1", 4);
    }

    @Test
    void aRestartedNodeDoesNotWaitForGoodForNodesThatCanElectNobody() {
        Registration again = loseTheControllerOfThree();
        RollCall roll = open();
        RollKeeper keeper = new RollKeeper(roll, again);
        CompletableFuture<List<Roll.Entry>> rivals = roll.fibers().supply(() -> keeper.rivals(true, Map::of));
        assertThat(world.runUntil(rivals::isDone, 20_000))
                .as("they may be about to register")
                .isFalse();
        world.runUntil(rivals::isDone, 8_000);
        assertThat(rivals).isCompletedWithValue(List.of());
        assertThat(keeper.survivors()).containsEntry("new", "new:1").containsEntry("third", "third:1");

        roll.fibers().start(() -> keeper.keep(() -> alone(again, 2, true)));
        assertThat(world.runUntil(() -> keeper.holdsRoll(2), 1_000)).isTrue();
        assertThat(world.runUntil(keeper::knowsEveryMember, Standing.NAME_KEPT_MILLIS))
                .isFalse();
    }

    @Test
    void aDroppedNodeWaitsForAClusterThatLacksItsCoordinator() {
        running = false;
        keep(OLD, () -> alone(OLD, 1, false));
        Map<String, Registration> registered = new TreeMap<>();
        RollCall roll = open();
        CompletableFuture<List<Roll.Entry>> rivals =
                roll.fibers().supply(() -> new RollKeeper(roll, NEW).rivals(true, () -> registered));
        assertThat(world.runUntil(rivals::isDone, 60_000)).isFalse();
        registered.put("old", OLD);
        world.runFor(2_000);
        assertThat(rivals).isCompletedWithValue(List.of());
    }

    @Test
    void aNodeThatTheStoreRefusesReadsTheRollHalfAsOftenAndKeepsItsName() {
        running = false;
        world.runFor(1_000);
        AtomicInteger reads = new AtomicInteger();
        faults.refused = key -> Keys.ROLL.contains(key) && reads.incrementAndGet() < 0;
        SimFibers fibers = new SimFibers(world);
        SimStore store = new SimStore(world, objects, fibers, faults);
        Bucket bucket = new Bucket(fibers, _ -> store, Bucket.PART_BYTES);
        FakeView view = new FakeView("old");
        view.accept(alone(OLD, 1, true).layout());
        Standing standing = new Standing(fibers, view, OLD, () -> {});
        fibers.start(() -> new RollCall(fibers, bucket).consult(standing));
        world.runFor(1_000);
        for (int i = 0; i < 20; i++) {
            fibers.start(() -> beRefusedOnce(bucket));
            assertThat(world.runUntil(() -> !standing.holdsItsName(), 3_000)).isFalse();
        }
        assertThat(reads).hasValueLessThan(70);
    }

    private static void beRefusedOnce(Bucket bucket) {
        AtomicInteger tries = new AtomicInteger();
        bucket.requests(Priority.URGENT, () -> true)
                .send(
                        new Errand(Errand.Verb.PUT, "log", 1),
                        _ -> tries.getAndIncrement() == 0
                                ? CompletableFuture.failedFuture(
                                        new BlobException(BlobException.Kind.THROTTLED, "busy", null))
                                : CompletableFuture.completedFuture(""));
    }

    @Test
    void aMarkThatOnlyAControllerUndoesLetsNoStrangerIn() {
        loseTheControllerOfThree();
        RollCall roll = open();
        roll.fibers().start(() -> roll.challenge(RollCall.Asked.CONTROLLER, _ -> false));
        world.runFor(1_000);
        assertThat(rivals(new Registration("far", "", "", "far:1", 9), false, Map.of(), 30_000))
                .hasSize(3);
    }

    @Test
    void aCloneWaitsWhileItsOriginalRunsAndCallsNobodyOnACopyOfTheBucket() {
        Registration clone = new Registration("old", "", "", "old:1", 1L << 40);
        RollCall roll = open();
        CompletableFuture<List<Roll.Entry>> rivals =
                roll.fibers().supply(() -> new RollKeeper(roll, clone).rivals(true, () -> Map.of("old", clone)));
        assertThat(world.runUntil(() -> rivals.isDone() || !old.keeper().holdsRoll(1), 120_000))
                .isFalse();
        running = false;
        assertThat(world.runUntil(rivals::isDone, 12_000)).isTrue();
        assertThat(old.keeper().holdsRoll(1)).isFalse();

        RollCall next = open();
        RollKeeper keeper = new RollKeeper(next, clone);
        assertThat(world.runUntil(next.fibers().supply(() -> keeper.rivals(true, Map::of))::isDone, 30_000))
                .isTrue();
        assertThat(keeper.survivors()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"writes, 10000", "writes, 50000", "all, 10000", "all, 50000", "silently, 10000", "silently, 50000"})
    void aCloneDoesNotWinByAnOutageOfTheStore(String fails, long millis) {
        Registration clone = new Registration("old", "", "", "old:1", 1L << 40);
        RollCall roll = open();
        CompletableFuture<List<Roll.Entry>> rivals =
                roll.fibers().supply(() -> new RollKeeper(roll, clone).rivals(true, () -> Map.of("old", clone)));
        for (int outage = 0; outage < 10; outage++) {
            assertThat(world.runUntil(() -> stored().challenge() != 0, 5_000)).isTrue();
            world.runFor(200);
            faults.unwritable = _ -> true;
            faults.refused = _ -> fails.equals("all");
            if (fails.equals("silently")) faults.cutOffUntil = world.now() + millis;
            world.runFor(millis);
            faults.unwritable = faults.refused = _ -> false;
            assertThat(world.runUntil(rivals::isDone, 40_000)).isFalse();
            assertThat(old.keeper().holdsRoll(1)).isTrue();
        }
    }

    @Test
    void aControllerThatIsOnlyExcusedVouchesForNobody() {
        running = false;
        faults.unwritable = Keys.ROLL::contains;
        RollKeeper next = keep(OLD, () -> alone(OLD, 2, true)).keeper();
        assertThat(world.runUntil(() -> next.holdsRoll(2), 3_000)).isTrue();
        assertThat(world.runUntil(next::knowsEveryMember, 60_000)).isFalse();
        faults.unwritable = _ -> false;
        assertThat(world.runUntil(next::knowsEveryMember, 10_000)).isTrue();
    }

    private void failKey(String key) {
        faults.refused = key::equals;
        faults.unwritable = key::equals;
    }

    @ParameterizedTest
    @FieldSource("io.sluice.format.Keys#ROLL")
    void oneSideOfAPartitionStaysInOfficeWhileAKeyFails(String key) {
        failKey(key);
        Kept other = keep(NEW, () -> alone(NEW, 2, true));
        world.runFor(60_000);
        assertThat(other.incumbent().isOutsider(Map::of)).isTrue();
        assertThat(other.keeper().holdsRoll(2)).isFalse();
        assertThat(old.keeper().holdsRoll(1)).isTrue();
        assertThat(old.keeper().knowsEveryMember()).isTrue();
    }

    @ParameterizedTest
    @FieldSource("io.sluice.format.Keys#ROLL")
    void aControllerWhoseLeaseHasLapsedRegainsItWhileAKeyFails(String key) {
        failKey(key);
        running = false;
        world.runFor(20_000);
        assertThat(old.keeper().holdsRoll(1)).isFalse();
        running = true;
        assertThat(world.runUntil(() -> old.keeper().holdsRoll(1), 2_000)).isTrue();
    }

    @ParameterizedTest
    @FieldSource("io.sluice.format.Keys#ROLL")
    void aRestartedNodeIsNamedWhileAKeyFails(String key) {
        failKey(key);
        restartAndOutlast();
    }

    @ParameterizedTest
    @FieldSource("io.sluice.format.Keys#ROLL")
    void aKeyThatFailsNeverEndsTheLease(String key) {
        failKey(key);
        assertThat(world.runUntil(() -> !old.keeper().holdsRoll(1), 100_000)).isFalse();
    }

    /** A known issue: only one of them should. */
    @Test
    void bothSidesOfAPartitionStayInOfficeWhileTwoKeysTakeNoWrites() {
        running = false;
        Layout.Member mate = new Layout.Member("new", "", "", "new:1", true, false);
        Layout both = alone(OLD, 1, true).layout();
        TreeMap<String, Layout.Member> members = new TreeMap<>(both.nodes());
        members.put("new", mate);
        AtomicReference<Attendance> office = new AtomicReference<>(new Attendance(
                new Layout(1, 2, "old", members, new TreeMap<>()), Map.of("old", 1L, "new", 2L), true, true));
        Kept first = keep(OLD, office::get);
        world.runFor(3_000);

        faults.unwritable = Keys.ROLL.subList(0, 2)::contains;
        office.set(alone(OLD, 1, false));
        Kept second = keep(NEW, () -> alone(NEW, 2, true));
        world.runFor(60_000);
        assertThat(first.keeper().holdsRoll(1)).isTrue();
        assertThat(second.keeper().holdsRoll(2)).isTrue();
        assertThat(second.incumbent().isAtWorkBeside(2, () -> Map.of("new", 2L)))
                .isFalse();
        assertThat(List.of(first, second))
                .as("neither vouches, so no answer is wrong")
                .noneMatch(side -> side.keeper().knowsEveryMember());
    }

    /** A known issue: refreshes of its shards take 10 s meanwhile. */
    @Test
    void aRestartedNodeIsNotNamedWhileTwoKeysTakeNoWrites() {
        running = false;
        faults.unwritable = Keys.ROLL.subList(0, 2)::contains;
        Registration again = new Registration("old", "", "", "old:1", 3);
        RollCall roll = open();
        CompletableFuture<Void> named = roll.fibers().run(() -> roll.outlastPredecessor(again));
        found(again, true, () -> alone(again, 2, true));
        assertThat(world.runUntil(named::isDone, 60_000)).isFalse();
        faults.unwritable = _ -> false;
        assertThat(world.runUntil(named::isDone, 15_000)).isTrue();
    }

    /** A known issue: its copies refuse searches meanwhile, though they have their proofs. */
    @Test
    void aNodeLosesItsNameWhileTwoKeysCannotBeRead() {
        FakeView view = new FakeView("old");
        view.accept(alone(OLD, 1, true).layout());
        RollCall roll = open();
        Standing standing = new Standing(roll.fibers(), view, OLD, () -> {});
        roll.fibers().start(() -> roll.consult(standing));
        world.every(200, () -> standing.onProbe(true, true, old.keeper().holdsRoll(1)));
        world.runFor(1_000);
        assertThat(standing.holdsItsName()).isTrue();

        faults.refused = Keys.ROLL.subList(0, 2)::contains;
        world.runFor(13_000);
        assertThat(world.runUntil(standing::holdsItsName, 60_000)).isFalse();
        faults.refused = _ -> false;
        assertThat(world.runUntil(standing::holdsItsName, 3_000)).isTrue();
    }

    /** It has its coordinator, so nothing else would show the stranger's controller that it is at work. */
    @Test
    void aControllerWhoseRollAStrangerHasReplacedBeats() {
        world.runFor(20_000);
        Roll theirs = new Roll(2, 1, List.of(new Roll.Entry("new", "new:1", true, 2)), 0, 0, Orders.NONE);
        RollCall stranger = open();
        stranger.fibers().start(() -> stranger.replace(stranger.read(), theirs));
        Incumbent seen = consult(NEW, alone(NEW, 2, true).layout()).incumbent();
        for (int seconds = 10; seconds < 60; seconds += 10) {
            world.runFor(10_000);
            assertThat(seen.isAtWorkBeside(2, () -> Map.of("new", 2L))).isTrue();
        }
    }

    @Test
    void aStoreThatTakesNoWritesEndsNoLeaseOfTheSameCluster() {
        running = false;
        faults.unwritable = _ -> true;
        Kept successor = keep(OLD, () -> alone(OLD, 2, true));
        Kept stranger = keep(NEW, () -> alone(NEW, 3, true));
        assertThat(world.runUntil(() -> successor.keeper().holdsRoll(2), 3_000)).isTrue();
        assertThat(world.runUntil(
                        () -> !successor.keeper().holdsRoll(2)
                                || stranger.keeper().holdsRoll(3),
                        100_000))
                .isFalse();
    }

    /** The roll may work for the other side of a partition, whose controller then drops these nodes. */
    @Test
    void aRollThatCannotBeReadEndsTheLease() {
        faults.refused = Keys.ROLL::contains;
        assertThat(world.runUntil(() -> !old.keeper().holdsRoll(1), RollKeeper.LEASE_MILLIS))
                .isTrue();
        assertThat(world.runUntil(() -> old.keeper().holdsRoll(1), 60_000)).isFalse();
        failKey(Keys.ROLL.getFirst());
        assertThat(world.runUntil(() -> old.keeper().holdsRoll(1), 3_000)).isTrue();
    }

    @Test
    void aMarkThatCannotBeUndoneEndsTheLease() {
        running = false;
        RollCall stranger = open();
        stranger.fibers().start(() -> stranger.replace(stranger.read(), stored().challenged(1)));
        world.runFor(1_000);
        faults.unwritable = _ -> true;
        running = true;
        world.runFor(RollKeeper.LEASE_MILLIS - 1_000);
        assertThat(world.runUntil(() -> old.keeper().holdsRoll(1), 60_000)).isFalse();
    }

    @Test
    void aProcessOutlastsWhatItsPredecessorLastRead() {
        restartAndOutlast();
    }

    @Test
    void aProcessOutlastsOneThatTookItsNameAfterItsStart() {
        EarlierRuns predecessors = new EarlierRuns(open(), NEW);
        assertThat(world.runUntil(() -> !predecessors.mayServe(), 500)).isTrue();
        predecessors.onDisplaced();
        assertThat(world.runUntil(() -> !predecessors.mayServe(), 20_000)).isFalse();

        keepBoth(new AtomicBoolean(true));
        assertThat(world.runUntil(() -> !predecessors.mayServe(), Standing.NAME_KEPT_MILLIS - 1_000))
                .isFalse();
        assertThat(world.runUntil(() -> !predecessors.mayServe(), 2_000)).isTrue();
    }

    @Test
    void aReplacedProcessThatIsCalledAgainWaitsForItsReplacement() {
        Registration first = new Registration("old", "", "", "old:1", 3);
        FakeView view = new FakeView("old");
        view.accept(alone(first, 2, true).layout());
        RollCall roll = open();
        Standing standing = new Standing(roll.fibers(), view, first, () -> {});
        EarlierRuns predecessors = new EarlierRuns(roll, NEW);
        roll.fibers().start(() -> roll.consult(standing));
        world.runFor(2_000);
        assertThat(predecessors.mayServe()).isFalse();

        new MemberHost(standing, roll, new RollKeeper(roll, first), predecessors, true).onProbe(false, true, true);
        assertThat(predecessors.mayServe()).isTrue();
    }

    private void restartAndOutlast() {
        Registration again = new Registration("old", "", "", "old:1", 3);
        RollCall roll = open();
        CompletableFuture<Void> newName = roll.fibers().run(() -> roll.outlastPredecessor(NEW));
        CompletableFuture<Void> usedName = roll.fibers().run(() -> roll.outlastPredecessor(again));
        assertThat(world.runUntil(newName::isDone, 500)).isTrue();
        assertThat(world.runUntil(usedName::isDone, 20_000)).isFalse();

        running = false;
        found(again, true, () -> alone(again, 2, true));
        assertThat(world.runUntil(usedName::isDone, Standing.NAME_KEPT_MILLIS)).isFalse();
        assertThat(world.runUntil(usedName::isDone, 2_000)).isTrue();
    }
}
