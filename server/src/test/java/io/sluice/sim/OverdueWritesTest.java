package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sluice.cluster.Layout;
import io.sluice.cluster.NodeStatus;
import io.sluice.id.ShardId;
import io.sluice.json.TimeValues;
import io.sluice.replication.follow.Copy;
import io.sluice.replication.message.Messages;
import io.sluice.shard.Freshness;
import io.sluice.shard.PrimaryLink;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three shards share a writer that acknowledges writes and does not publish them. Only copies that lack an overdue write refuse.
 * {@link Promises} checks the age that each copy claims after every step.
 */
final class OverdueWritesTest {
    private static final ShardId BUSY = new ShardId("busy", 0);
    private static final ShardId IDLE = new ShardId("idle", 0);
    private static final ShardId RARE = new ShardId("rare", 0);
    private static final List<ShardId> SHARDS = List.of(BUSY, IDLE, RARE);
    private static final String ASKING = Messages.ACKNOWLEDGED.name();

    private final World world = new World(1);
    private final SimBucket bucket = new SimBucket();
    private final SimNetwork network = new SimNetwork(world);
    private final List<SimNode> nodes = new ArrayList<>();
    private final Promises promises = new Promises(world, bucket, nodes, SHARDS);
    private final Clients clients = new Clients(world, nodes, promises, 0);
    private final SimNode writer = start("writer");
    private final SimNode successor = start("successor");
    private final SimNode rival = start("rival");
    private final SimNode replica = start("replica");
    private long layouts;

    /** What happens once the writer has acknowledged its last write. It can store no pack in any of them. */
    enum Stall {
        UPLOADS_FAIL,
        UPLOADS_FAIL_UNDER_AN_EARLIER_RELEASE,
        PRIMARY_FORFEITS,
        WRITER_DIES,
        WRITER_IS_PAUSED,
        SUCCESSORS_FAIL_AGAIN_AND_AGAIN
    }

    @BeforeEach
    void startWithAWriteInEachShard() {
        bucket.addEmptyCatalog();
        bucket.observe(promises);
        world.afterEachStep(promises::checkSearches);
        assign(writer, 0);
        world.runFor(3_000);
        SHARDS.forEach(this::write);
        world.runFor(3_000);
        setRefreshMillis(RARE, -1);
    }

    @ParameterizedTest
    @EnumSource
    void onlyTheShardWithAnOverdueWriteRefuses(Stall stall) {
        if (stall == Stall.UPLOADS_FAIL_UNDER_AN_EARLIER_RELEASE) network.refuseAction(ASKING);
        // The log then starts before the idle shard's last record, which is published.
        write(RARE);
        write(IDLE);
        world.runFor(8_000);
        failUploads(writer);
        write(BUSY);
        long dueAt = world.now() + 1_000;
        begin(stall);

        assertAnswerUntil(dueAt + 5_000, SHARDS);
        assertAnswerUntil(dueAt + Freshness.LIMIT_MILLIS + 1, List.of(IDLE, RARE));
        runningNodes().forEach(node -> assertThat(serves(node, BUSY)).isFalse());
        assertAnswerUntil(dueAt + 120_000, List.of(IDLE, RARE));
        assertThat(ageMillis(replica, BUSY)).isBetween(120_000L, 125_000L);

        nodes.forEach(node -> node.storeFaults().unwritable = _ -> false);
        assign(replica, promises.history(BUSY).ownerTerm);
        world.runUntil(() -> serves(replica, BUSY) && serves(successor, BUSY), 5_000);
        assertThat(List.of(status(replica, BUSY), status(successor, BUSY))).allMatch(NodeStatus.CopyStatus::serving);
    }

    @ParameterizedTest
    @ValueSource(longs = {4_000, 6_000})
    void searchesGoOnWhileTheStoreTakesSecondsOverEachRequest(long addedMillis) {
        nodes.forEach(node -> node.storeFaults().addedMillis = addedMillis);
        ModelPrimary busy = writer.run().primaries.get(BUSY);
        AtomicInteger acknowledged = new AtomicInteger();
        world.every(500, () -> {
            if (busy.serving()) send(BUSY).thenRun(acknowledged::incrementAndGet);
        });
        AtomicInteger refused = new AtomicInteger();
        world.every(1_000, () -> refused.addAndGet(refuses(replica, BUSY) ? 1 : 0));
        world.runFor(120_000);
        // Its first reads are sent again, too soon, until it has learnt how long they take.
        assertThat(refused).hasValueLessThanOrEqualTo(6);
        assertThat(acknowledged).hasValueGreaterThan(50);
    }

    private void begin(Stall stall) {
        switch (stall) {
            case UPLOADS_FAIL, UPLOADS_FAIL_UNDER_AN_EARLIER_RELEASE -> {}
            case PRIMARY_FORFEITS -> writer.run().primaries.get(BUSY).link().fail(new IOException("the disk is full"));
            case WRITER_DIES -> writer.run().fibers.kill();
            case WRITER_IS_PAUSED -> writer.run().fibers.pause(600_000, false);
            case SUCCESSORS_FAIL_AGAIN_AND_AGAIN -> {
                writer.run().fibers.kill();
                failUploads(successor);
                failUploads(rival);
                for (int turn = 1; turn <= 10; turn++) {
                    SimNode next = turn % 2 == 0 ? successor : rival;
                    world.after(turn * 3_000L, () -> assign(next, promises.history(BUSY).ownerTerm));
                }
            }
        }
    }

    @Test
    void aWriteThatWasNeverAcknowledgedIsNotDue() {
        writer.storeFaults().unwritable = _ -> true;
        CompletableFuture<Void> write =
                clients.write(BUSY, writer.run().primaries.get(BUSY));

        assertAnswerUntil(world.now() + 60_000, SHARDS);
        assertThat(write).isNotDone();
    }

    @ParameterizedTest
    @ValueSource(longs = {30_000, 120_000, -1})
    void aLongIntervalActsAsThirtySecondsForCopiesAndPrimaryAlike(long interval) {
        setRefreshMillis(RARE, interval);
        failUploads(writer);
        write(RARE);
        long dueAt = world.now() + 30_000;

        assertAnswerUntil(dueAt + 9_000, SHARDS);
        assertThat(primaryRefuses(RARE)).isFalse();
        world.runFor(1_001);
        assertThat(serves(replica, RARE)).isFalse();
        assertThat(primaryRefuses(RARE)).isTrue();
    }

    @Test
    void aWriteUnderAShortIntervalIsDueBeforeEarlierOnesUnderALongOne() {
        failUploads(writer);
        write(RARE);
        writer.setRefreshMillis(RARE, 1_000);
        write(RARE);
        writer.setRefreshMillis(RARE, -1);
        world.runFor(11_001);

        assertThat(primaryRefuses(RARE)).isTrue();
    }

    @Test
    void anIntervalThatIsLowForAMomentMakesNoHealthyPrimaryRefuse() {
        write(RARE);
        setRefreshMillis(RARE, 1_000);
        world.runFor(1);
        setRefreshMillis(RARE, -1);

        assertThat(world.runUntil(() -> primaryRefuses(RARE), 50_000)).isFalse();
    }

    private boolean primaryRefuses(ShardId shard) {
        return catchThrowable(writer.run().primaries.get(shard).link()::requirePublishing) != null;
    }

    @Test
    void raisingTheIntervalHidesNoWriteThatWasTakenUnderTheShorterOne() {
        failUploads(writer);
        write(BUSY);
        setRefreshMillis(BUSY, -1);
        world.runFor(12_000);

        nodes.forEach(node -> assertThat(serves(node, BUSY)).isFalse());
    }

    @ParameterizedTest
    @EnumSource(names = {"UPLOADS_FAIL_UNDER_AN_EARLIER_RELEASE", "WRITER_DIES", "WRITER_IS_PAUSED"})
    void norDoesItIfTheWriterNeverToldOfThatWrite(Stall stall) {
        network.refuseAction(ASKING);
        failUploads(writer);
        write(BUSY);
        long dueAt = world.now() + 1_000;
        begin(stall);
        SHARDS.forEach(shard -> setRefreshMillis(shard, -1));

        assertAnswerUntil(dueAt + Freshness.LIMIT_MILLIS + 1, List.of(IDLE, RARE));
        runningNodes().forEach(node -> assertThat(serves(node, BUSY)).isFalse());
        assertAnswerUntil(dueAt + 60_000, List.of(IDLE, RARE));
    }

    @ParameterizedTest
    @EnumSource(names = {"UPLOADS_FAIL_UNDER_AN_EARLIER_RELEASE", "WRITER_DIES", "WRITER_IS_PAUSED"})
    void norForACopyThatStartsAfterTheRaise(Stall stall) {
        network.refuseAction(ASKING);
        failUploads(writer);
        write(BUSY);
        begin(stall);
        SHARDS.forEach(shard -> setRefreshMillis(shard, -1));
        restart(replica);

        assertAnswerUntil(world.now() + 30_000, List.of(IDLE, RARE));
        assertThat(serves(replica, BUSY)).isFalse();
    }

    @Test
    void norIfTheIntervalWasShortOnlyForAMomentOrWhileTheCopyWasPaused() {
        world.runFor(3_000);
        replica.run().fibers.pause(15_000, false);
        setRefreshMillis(RARE, 1_000);
        failUploads(writer);
        write(RARE);
        writer.run().fibers.kill();
        setRefreshMillis(RARE, -1);
        world.runFor(18_000);

        assertAnswerUntil(world.now() + 30_000, List.of(IDLE, BUSY));
        runningNodes().forEach(node -> assertThat(serves(node, RARE)).isFalse());
    }

    @Test
    void norForACopyThatAsksADeposedWriterAfterTheRaise() {
        for (SimNode unaware : List.of(writer, replica)) {
            unaware.storeFaults().refused = _ -> true;
            network.cut(successor.name(), unaware.name(), 600_000);
            network.cut(rival.name(), unaware.name(), 600_000);
        }
        assign(successor, promises.history(BUSY).ownerTerm, List.of(successor));
        world.runFor(2_000);
        failUploads(successor);
        CompletableFuture<Void> write =
                clients.write(BUSY, successor.run().primaries.get(BUSY));
        world.runUntil(write::isDone, 2_000);
        assertThat(write).isCompleted();
        successor.run().fibers.kill();
        setRefreshMillis(BUSY, -1);
        world.runFor(2_500);
        replica.storeFaults().refused = _ -> false;
        world.runFor(30_000);

        assertThat(serves(replica, BUSY)).isFalse();
        assertThat(serves(replica, IDLE)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyThatStartsBesideAHealthyWriterServesWhateverTheInterval(boolean silent) {
        if (silent) network.refuseAction(ASKING);
        setRefreshMillis(IDLE, 25_000);
        world.every(130, () -> SHARDS.forEach(this::send));
        world.runFor(3_000);
        restart(replica);

        assertAnswerUntil(world.now() + 50_000, SHARDS);
    }

    /** A known issue. An importer can ask its leader's writers nothing either, and calls for a refresh through their bucket. */
    @Test
    void aCopyThatStartsOutOfTheWritersReachRefusesUntilItsNextRefresh() {
        network.refuseAction(ASKING);
        network.refuseAction("sim.hasten");
        world.runFor(3_000);
        write(RARE);
        restart(replica);
        world.runFor(10_000);

        assertThat(serves(replica, RARE)).isFalse();
        assertThat(world.runUntil(() -> !refuses(replica, RARE), 20_000)).isTrue();
    }

    @Test
    void loweringTheIntervalMakesEarlierWritesDue() {
        failUploads(writer);
        write(RARE);
        world.runFor(20_000);
        setRefreshMillis(RARE, 1_000);

        assertAnswerUntil(world.now() + 6_000, SHARDS);
        assertThat(primaryRefuses(RARE)).isFalse();
        world.runFor(5_000);
        assertThat(primaryRefuses(RARE)).isTrue();
        nodes.forEach(node -> assertThat(serves(node, RARE)).isFalse());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriterThatPublishesCausesNoRefusalWhateverBecomesOfItsInterval(boolean silent) {
        if (silent) network.refuseAction(ASKING);
        world.every(130, () -> clients.write(BUSY, writer.run().primaries.get(BUSY)));
        for (long interval : List.of(1_000L, -1L, 250L, 25_000L, 1_000L)) {
            setRefreshMillis(BUSY, interval);
            assertAnswerUntil(world.now() + 50_000, SHARDS);
        }
    }

    @Test
    void aCopyThatOpensLaterLearnsTheAgeFromTheWriter() {
        failUploads(writer);
        write(BUSY);
        world.runFor(61_000);
        restart(replica);

        assertThat(ageMillis(replica, BUSY)).isBetween(63_000L, 64_000L);
        assertThat(serves(replica, IDLE)).isTrue();
    }

    @Test
    void withoutTheWriterItLearnsFromTheLogWhichShardsLackWrites() {
        failUploads(writer);
        write(BUSY);
        write(RARE);
        writer.run().fibers.kill();
        restart(replica);

        assertThat(serves(replica, BUSY)).isFalse();
        assertThat(status(replica, BUSY).proofAgeMillis()).isEqualTo(NodeStatus.CopyStatus.NO_PROOF);
        assertThat(ageMillis(replica, BUSY))
                .isLessThan(TimeValues.parse("max_staleness", "20000d").toMillis());
        assertThat(serves(replica, IDLE)).isTrue();
        // The bucket is just as it would be if the interval had been raised after this write.
        assertThat(serves(replica, RARE)).isFalse();

        assign(successor, promises.history(RARE).ownerTerm);
        world.runFor(3_000);
        assertAnswerUntil(world.now() + 30_000, SHARDS);
    }

    @Test
    void aCopyThatIsReopenedStillKnowsItsAge() {
        failUploads(writer);
        write(BUSY);
        writer.run().fibers.kill();
        world.runFor(31_000);
        replica.run().fibers.start(() -> replica.run().replication.reopen(BUSY));
        world.runFor(3_000);

        assertThat(ageMillis(replica, BUSY)).isBetween(33_000L, 35_000L);
    }

    @Test
    void aDamagedSlotCountsOnlyForTheShardsThatItLists() {
        failUploads(writer);
        network.refuseAction(ASKING);
        write(BUSY);
        writer.run().fibers.kill();
        String slot = bucket.objects().keySet().stream()
                .filter(key -> key.contains("/log/"))
                .max(String::compareTo)
                .orElseThrow();
        bucket.objects().get(slot).bytes()[8] ^= 1;

        assertAnswerUntil(world.now() + 30_000, List.of(IDLE, RARE));
        assertThat(serves(replica, BUSY)).isFalse();
    }

    @Test
    void noCopyReadsTheLogOfAWriterThatAnswers() {
        AtomicInteger reads = countReadsOfTheLog();
        world.runFor(30_000);
        world.every(130, () -> clients.write(BUSY, writer.run().primaries.get(BUSY)));
        write(RARE);
        world.runFor(30_000);
        failUploads(writer);
        world.runFor(30_000);

        assertThat(reads).hasValue(0);
    }

    @Test
    void aSealedLogIsReadOnlyOnce() {
        failUploads(writer);
        write(BUSY);
        begin(Stall.SUCCESSORS_FAIL_AGAIN_AND_AGAIN);
        world.runFor(35_000);
        AtomicInteger reads = countReadsOfTheLog();
        world.runFor(60_000);

        assertThat(reads).hasValue(0);
    }

    @Test
    void underThrottlingAWriteIsAcknowledgedWithItsCheckpoint() {
        throttleTheWriter();
        long published = status(writer, BUSY).latest().number();
        CompletableFuture<Void> write = send(BUSY);

        assertThat(world.runUntil(write::isDone, 6_000)).isTrue();
        assertThat(write).isCompleted();
        world.runFor(20);
        assertThat(status(writer, BUSY).latest().number()).isGreaterThan(published);
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 5_000})
    void noWriteWaitsForARefreshThatIsFarOff(long interval) {
        setRefreshMillis(IDLE, interval);
        throttleTheWriter();
        CompletableFuture<Void> held = sendAndHold();
        CompletableFuture<Void> write = send(IDLE);

        assertThat(world.runUntil(write::isDone, 6_000)).isTrue();
        assertThat(write).isCompleted();
        assertThat(held).isNotDone();
    }

    @Test
    void aHeldWriteCountsOnceItIsAcknowledgedThoughItsWriterDiesAtOnce() {
        throttleTheWriter();
        CompletableFuture<Void> write = sendAndHold();
        assertThat(world.runUntil(write::isDone, 9_000)).isTrue();
        assertThat(write).isCompleted();
        writer.run().fibers.kill();

        assertAnswerUntil(world.now() + 11_001, List.of(IDLE, RARE));
        runningNodes().forEach(node -> assertThat(serves(node, BUSY)).isFalse());
    }

    @Test
    void aRetryOfAHeldWriteWaitsWithItAndAGetDoesNot() {
        throttleTheWriter();
        CompletableFuture<Void> write = sendAndHold();
        PrimaryLink link = writer.run().primaries.get(BUSY).link();
        CompletableFuture<Void> retry = link.confirmWrites();

        assertThat(world.runUntil(link.confirm()::isDone, 6_000)).isTrue();
        assertThat(retry).isNotDone();
        world.runUntil(write::isDone, 9_000);
        assertThat(retry).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHeldWriteSucceedsWhenItsTermEnds(boolean deposed) {
        throttleTheWriter();
        CompletableFuture<Void> write = sendAndHold();
        if (deposed) assign(successor, promises.history(BUSY).ownerTerm);
        else writer.run().primaries.get(BUSY).link().fail(new IOException("the disk is full"));
        world.runUntil(write::isDone, 9_000);

        assertThat(write).isCompleted();
    }

    /** Every third PUT gets a 503 from now on, while a shard that is never due keeps the log busy. */
    private void throttleTheWriter() {
        AtomicInteger puts = new AtomicInteger();
        writer.storeFaults().throttled = _ -> puts.incrementAndGet() % 3 == 0;
        ModelPrimary rare = writer.run().primaries.get(RARE);
        world.every(100, () -> {
            if (rare.serving() && writer.run().fibers.responsive()) clients.write(RARE, rare);
        });
        world.runFor(10_000);
    }

    /** Returns a write that is in the log, and that the writer cannot publish. */
    private CompletableFuture<Void> sendAndHold() {
        failUploads(writer);
        CompletableFuture<Void> write = send(BUSY);
        assertThat(world.runUntil(writer.run().primaries.get(BUSY).link().confirm()::isDone, 6_000))
                .isTrue();
        assertThat(write).isNotDone();
        return write;
    }

    private CompletableFuture<Void> send(ShardId shard) {
        return clients.write(shard, writer.run().primaries.get(shard));
    }

    private AtomicInteger countReadsOfTheLog() {
        AtomicInteger reads = new AtomicInteger();
        replica.storeFaults().refused = key -> {
            if (key.contains("/log/")) reads.incrementAndGet();
            return false;
        };
        return reads;
    }

    private void assertAnswerUntil(long endMillis, List<ShardId> shards) {
        List<SimNode> running = runningNodes();
        world.runUntil(
                () -> running.stream().anyMatch(node -> shards.stream().anyMatch(shard -> refuses(node, shard))),
                endMillis - world.now());
        assertThat(world.now())
                .as("when a copy refuses: %s", replica.run().replication.copies())
                .isEqualTo(endMillis);
    }

    private List<SimNode> runningNodes() {
        return nodes.stream().filter(node -> node.run().fibers.responsive()).toList();
    }

    private static boolean refuses(SimNode node, ShardId shard) {
        return ageMillis(node, shard) > Freshness.LIMIT_MILLIS;
    }

    /** Its status must say the same as its searches. */
    private static boolean serves(SimNode node, ShardId shard) {
        assertThat(status(node, shard).serving()).isNotEqualTo(refuses(node, shard));
        return !refuses(node, shard);
    }

    private static NodeStatus.CopyStatus status(SimNode node, ShardId shard) {
        return node.run().replication.copies().stream()
                .filter(copy -> copy.shard().equals(shard))
                .findAny()
                .orElseThrow();
    }

    private static long ageMillis(SimNode node, ShardId shard) {
        Copy copy = node.run().replication.copy(shard);
        Freshness freshness = copy == null ? null : copy.freshness();
        return freshness == null ? Long.MAX_VALUE : freshness.ageMillis();
    }

    private static void failUploads(SimNode node) {
        node.storeFaults().unwritable = key -> key.contains("/pack");
    }

    private void setRefreshMillis(ShardId shard, long millis) {
        nodes.forEach(node -> node.setRefreshMillis(shard, millis));
        runningNodes().forEach(node -> node.run().fibers.deliver(0, node.run().replication::onCatalog));
    }

    private void write(ShardId shard) {
        CompletableFuture<Void> write =
                clients.write(shard, writer.run().primaries.get(shard));
        world.runUntil(write::isDone, 2_000);
        assertThat(write).isCompleted();
    }

    private void restart(SimNode node) {
        node.run().fibers.kill();
        node.restart();
        assign(writer, 0);
        world.runFor(3_000);
    }

    private SimNode start(String name) {
        var settings = new SimNode.Settings(1_000, 2_000, 1 << 20, 1 << 20, 1 << 20);
        nodes.add(new SimNode(world, name, settings, bucket, network, promises, _ -> false));
        return nodes.getLast();
    }

    private void assign(SimNode primary, long replacesTerm) {
        assign(primary, replacesTerm, nodes);
    }

    private void assign(SimNode primary, long replacesTerm, List<SimNode> told) {
        SortedMap<String, Layout.Member> members = new TreeMap<>();
        nodes.forEach(node -> members.put(
                node.name(),
                new Layout.Member(node.name(), "", "", "", !node.run().fibers.dead(), false)));
        List<String> replicas = members.keySet().stream()
                .filter(name -> !name.equals(primary.name()))
                .toList();
        SortedMap<ShardId, Layout.Assignment> assignments = new TreeMap<>();
        for (ShardId shard : SHARDS)
            assignments.put(shard, new Layout.Assignment(primary.name(), replacesTerm, false, replicas, List.of()));
        Layout layout = new Layout(1, ++layouts, "", members, assignments);
        told.forEach(node -> node.run().fibers.deliver(0, () -> node.run().view.accept(layout)));
    }
}
