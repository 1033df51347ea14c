package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sluice.blob.BlobStore;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.RetentionHolds;
import io.sluice.cluster.NodeStatus;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.history.HistorySummary;
import io.sluice.id.ShardId;
import io.sluice.replication.follow.Copy;
import io.sluice.snapshot.Branches;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A history under wrong clocks, and with its list damaged, lost or refused. A grace period is three seconds. */
final class HistoryFaultsTest {
    private static final ShardId SHARD = new ShardId("source", 0);
    private static final String LIST = Keys.history(SHARD);
    private static final String SPARE = Keys.spareHistory(SHARD);
    private static final long DAY = 86_400_000;

    private BackupRig rig;
    private RewindModel model;
    private final List<Long> instants = new ArrayList<>();
    private int targets;

    @BeforeEach
    void start(@TempDir Path directory) {
        rig = new BackupRig(1, directory);
        model = new RewindModel(rig.world, List.of());
        rig.change(catalog -> catalog.with(CatalogClients.index("source", 1, 500, RewindModel.MAPPING)));
        awaitPrimary();
    }

    @AfterEach
    void stop() throws IOException {
        rig.close();
    }

    @ParameterizedTest
    @CsvSource({
        "damaged, running, last, fresh",
        "missing, stopped, last, fresh",
        "damaged, stopped, earlier, fresh",
        "missing, running, earlier, fresh",
        "damaged, running, earlier, stale"
    })
    void everyInstantComesBackWithTheList(String harm, String node, String version, String listings) {
        rig.node.storeFaults().unlisted = prefix -> listings.equals("stale") && prefix.startsWith(Keys.CHAPTERS);
        retain("1h");
        writeFor(8);
        byte[] earlier = rig.bucket.get(LIST).bytes();
        writeFor(8);
        List<byte[]> backup = new ArrayList<>();
        restartAfter(() -> {
            backup.add(version.equals("last") ? rig.bucket.get(LIST).bytes() : earlier);
            harm(LIST, harm);
        });
        writeFor(4);
        rig.world.runFor(60_000);
        restartAfter(() -> {});
        writeFor(4);
        rig.world.runFor(60_000);
        assertThat(rig.problems()).anyMatch(problem -> problem.contains(LIST + " of term"));
        rewind(instants.getLast());
        assertThatThrownBy(() -> rewind(instants.getFirst())).hasMessageContaining("cannot rewind");

        if (node.equals("running")) put(LIST, backup.getFirst());
        else restartAfter(() -> put(LIST, backup.getFirst()));
        rig.world.runFor(60_000);
        assertThat(rig.problems()).isEmpty();
        restartAfter(() -> {});
        instants.forEach(this::rewind);
    }

    @ParameterizedTest
    @CsvSource({"damaged, earlier", "missing, earlier", "damaged, same", "missing, same"})
    void anOutdatedListDoesNotHideTheLossOfTheSpare(String harm, String term) {
        retain("1h");
        writeFor(4);
        rig.node.storeFaults().unwritable = LIST::equals;
        if (term.equals("earlier")) restartAfter(() -> {});
        writeFor(8);
        rig.world.runFor(40_000);
        List<byte[]> backup = new ArrayList<>();
        restartAfter(() -> {
            backup.add(rig.bucket.get(SPARE).bytes());
            harm(SPARE, harm);
            rig.node.storeFaults().unwritable = _ -> false;
        });
        writeFor(4);
        rig.world.runFor(60_000);
        restartAfter(() -> {});
        rig.world.runFor(10_000);
        assertThat(rig.problems()).anyMatch(problem -> problem.contains(SPARE + " of term"));
        assertThatThrownBy(() -> rewind(instants.get(4))).hasMessageContaining(SPARE);

        put(SPARE, backup.getFirst());
        rig.await("good health", () -> rig.problems().isEmpty());
        instants.forEach(this::rewind);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOutdatedListInPlaceOfTheLatestServesItsInstantsAndCostsNoChapter(boolean afterDamage) {
        retain("1h");
        writeFor(8);
        byte[] outdated = rig.bucket.get(LIST).bytes();
        byte[] blank = rig.bucket.get(SPARE).bytes();
        restartAfter(() -> {
            if (afterDamage) List.of(LIST, SPARE).forEach(key -> harm(key, "damaged"));
        });
        writeFor(8);
        List<String> had = chapters();
        restartAfter(() -> {
            put(LIST, outdated);
            put(SPARE, blank);
        });
        writeFor(4);
        rig.world.runFor(60_000);
        assertThat(chapters()).containsAll(had);
        rewind(instants.getFirst());
        assertThatThrownBy(() -> rewind(instants.get(5))).hasMessageContaining(SPARE);
        rewind(instants.getLast());
        retain("20s");
        rig.await("cleanup", () -> chapters().isEmpty() && rig.problems().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(strings = {"-1", "20s"})
    void whatALostListMayNameGoesWithTheRetention(String retention) {
        retain("1h");
        writeFor(8);
        restartAfter(() -> harm(LIST, "damaged"));
        assertThat(chapters()).isNotEmpty();
        retain(retention);
        rig.await("cleanup", () -> chapters().isEmpty() && rig.problems().isEmpty());
        retain("1h");
        restartAfter(() -> {});
        rig.world.runFor(10_000);
        assertThat(rig.problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"damaged", "missing"})
    void anIdlePrimaryStoresItsListAgain(String harm) {
        retain("1h");
        writeFor(4);
        rig.world.runFor(70_000);
        harm(LIST, harm);
        rig.world.runFor(40_000);
        restartAfter(() -> {});
        instants.forEach(this::rewind);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PUT", "GET"})
    void aRefusedListHoldsUpNoFailoverAndCostsNoInstant(String verb) {
        retain("1h");
        writeFor(4);
        SimStore.Faults faults = rig.node.storeFaults();
        if (verb.equals("PUT")) faults.unwritable = LIST::equals;
        else faults.refused = LIST::equals;
        for (int term = 0; term < 2; term++) {
            restartAfter(() -> {});
            writeFor(6);
            rig.world.runFor(40_000);
        }
        assertThat(rig.problems()).anyMatch(problem -> problem.contains(LIST));
        faults.unwritable = _ -> false;
        faults.refused = _ -> false;
        rig.await("good health", () -> rig.problems().isEmpty());
        instants.forEach(this::rewind);
    }

    @Test
    void takingTheRetentionAwayFreesAShardThatCanStoreNoList() {
        retain("1h");
        rig.node.storeFaults().unwritable = key -> Keys.parseHistoryKey(key) != null;
        rig.restartAfter(() -> {});
        rig.world.runFor(30_000);
        retain("-1");
        awaitPrimary();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHistoryThatBeganUnderAClockThatWasAheadServesOnceThatIsRight(boolean withItsTerm) {
        if (withItsTerm) rig.restartAfter(() -> {});
        rig.node.fibers().jumpWallClock(DAY);
        retain("7d");
        awaitPrimary();
        rig.node.fibers().jumpWallClock(-DAY);
        rig.world.runFor(2_000);
        writeFor(4);
        var span = new HistorySummary.Span(0, 0, 60_000);
        assertThat(rig.finish(branches().summaries(source(), span)).getFirst().earliestMillis())
                .isLessThanOrEqualTo(instants.getFirst());
        instants.forEach(this::rewind);
    }

    @Test
    void aStepOfTheClockInsideOneChapterIsReported() {
        retain("7d");
        writeFor(4);
        rig.node.fibers().jumpWallClock(DAY);
        LuceneNode.Run run = rig.node.run();
        run.fibers.deliver(0, () -> model.write(run, source()));
        rig.world.runFor(10);
        rig.node.fibers().jumpWallClock(-DAY);
        run.fibers.deliver(0, () -> model.write(run, source()));
        rig.world.runFor(500);
        var offshoot = new Branches.Offshoot("past", "past", index -> catalog -> catalog.with(index));
        List<Integer> unsure = new ArrayList<>();
        rig.finish(branches().rewind(source(), rig.world.now() - 100, offshoot, shards -> {
            assertThat(run.catalog.current().byUuid("past")).isNull();
            unsure.addAll(shards);
        }));
        assertThat(unsure).containsExactly(0);
    }

    @Test
    void aClockThatStaysAheadForSeveralReadingsExpiresNothing() {
        retain("1h");
        writeFor(4);
        rig.world.runFor(40_000);
        writeFor(4);
        rig.world.runFor(40_000);
        rig.node.fibers().jumpWallClock(DAY);
        rig.world.runFor(120_000);
        rig.node.fibers().jumpWallClock(-DAY);
        instants.forEach(this::rewind);
    }

    @Test
    void aClockThatSteppedAheadBeforeThePrimaryBeganExpiresNothing() {
        retain("1h");
        writeFor(4);
        rig.world.runFor(40_000);
        writeFor(4);
        rig.world.runFor(40_000);
        restartAfter(() -> {
            rig.node.restart();
            var _ = rig.node.fibers().wallReadings().earliestNow();
            rig.node.fibers().jumpWallClock(DAY);
        });
        rig.world.runFor(120_000);
        rig.node.fibers().jumpWallClock(-DAY);
        instants.forEach(this::rewind);
    }

    @Test
    void aClockThatIsAheadFromTheStartExpiresNothing() {
        retain("1h");
        writeFor(4);
        rig.world.runFor(40_000);
        writeFor(4);
        rig.world.runFor(40_000);
        restartWithClockAhead(DAY);
        rig.world.runFor(120_000);
        rig.node.fibers().jumpWallClock(-DAY);
        instants.forEach(this::rewind);
    }

    @Test
    void whatIsWrittenUnderASlowClockIsKeptForItsRetention() {
        // The simulation begins in 1970, so the right time is put forward in place of the node's being put back.
        rig.bucket.clockAheadMillis = DAY;
        retain("1h");
        for (int round = 0; round < 3; round++) {
            writeFor(4);
            rig.world.runFor(40_000);
        }
        List<String> had = chapters();
        restartWithClockAhead(DAY);
        rig.world.runFor(120_000);
        assertThat(chapters()).isNotEmpty().containsAll(had);
    }

    private void restartWithClockAhead(long millis) {
        restartAfter(() -> {
            rig.node.restart();
            rig.node.fibers().jumpWallClock(millis);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"source", "other"})
    void aLostSlotCostsRewindsOnlyIfItHadRecordsOfTheShard(String owner) {
        rig.change(catalog -> catalog.with(CatalogClients.index("other", 1, 500, RewindModel.MAPPING)));
        retain("1h");
        rig.node.storeFaults().unwritable = key -> key.startsWith(Keys.CHAPTERS);
        writeFor(4);
        LuceneNode.Run run = rig.node.run();
        run.fibers.deliver(
                0,
                () -> new RewindModel(rig.world, List.of())
                        .write(run, run.catalog.current().byUuid("other")));
        rig.world.runFor(1_000);
        List<String> slots = rig.bucket.objects().keySet().stream()
                .filter(key -> key.contains("/log/")
                        && LogSlot.decode(rig.bucket.get(key).bytes()).items().stream()
                                .anyMatch(item -> item.shard().indexUuid().equals(owner)))
                .toList();
        writeFor(4);
        rig.world.runFor(2_000);
        restartAfter(() -> {
            rig.bucket.delete(List.of(slots.getLast()));
            rig.node.storeFaults().unwritable = _ -> false;
        });
        if (owner.equals("other")) instants.forEach(this::rewind);
        else assertThatThrownBy(() -> rewind(instants.getLast())).hasMessageContaining(slots.getLast());
        rewind(rig.world.now());
    }

    @Test
    void aRewindHasTheDefinitionOfItsInstantThoughNoWriteUsedIt() {
        for (int hours = 1; hours <= 5; hours++) {
            int replicas = hours;
            rig.change(catalog -> catalog.with(catalog.byUuid("source").withReplicas(replicas)));
            retain(hours + "h");
            rig.await("the history", () -> rig.bucket.objects().containsKey(LIST));
            instants.add(rig.world.now());
        }
        for (int hours = 1; hours <= 5; hours++) {
            IndexMetadata made = rewind(instants.get(hours - 1));
            assertThat(made.retentionMillis()).isEqualTo(hours * DAY / 24);
            assertThat(made.replicas()).isEqualTo(hours);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"snapshot", "clone"})
    void aJobThatIsStuckHoldsUpOnlyTheCleanupOfItsOwnIndices(String kind) {
        rig.change(catalog -> catalog.with(BackupRig.withSettings(
                CatalogClients.index("other", 1, 500, RewindModel.MAPPING), "{'history': {'retention': '1h'}}")));
        writeFor(4);
        BooleanSupplier otherHasFiles = () -> rig.bucket.objects().keySet().stream()
                .anyMatch(key -> key.startsWith(Keys.segments(new ShardId("other", 0))));
        rig.await("a waypoint", otherHasFiles);
        rig.node.storeFaults().unwritable = key -> key.startsWith(Keys.segments(SHARD));
        if (kind.equals("snapshot")) rig.node.run().snapshots.take("stuck", _ -> List.of(source()), "{}", false);
        else
            branches()
                    .cloneOf(source(), new Branches.Offshoot("twin", "twin", index -> catalog -> catalog.with(index)));
        rig.await("the job", () -> !rig.catalog().holds().jobs().isEmpty());
        rig.change(catalog -> catalog.without(catalog.byUuid("other")));
        rig.await("cleanup", () -> !otherHasFiles.getAsBoolean());
        assertThat(rig.catalog().holds().jobs()).hasSize(1);
    }

    /** A known issue: the spare may have the latest list, so a new term cannot do without it. */
    @Test
    void aSparePlaceThatCannotBeReadStillHoldsUpAFailover() {
        retain("1h");
        rig.node.storeFaults().refused = Keys.spareHistory(SHARD)::equals;
        rig.restartAfter(() -> {});
        assertThatThrownBy(this::awaitPrimary).isInstanceOf(AssertionError.class);
        retain("-1");
        awaitPrimary();
    }

    /** A known issue: nothing then says what the snapshot needs. */
    @Test
    void aSnapshotWithBothItsRecordsDamagedKeepsAllGarbageUntilItIsDeleted() {
        String uuid = rig.finish(rig.node
                        .run()
                        .snapshots
                        .take("empty", _ -> List.of(), "{}", false)
                        .ended())
                .uuid();
        restartAfter(() -> List.of(Keys.snapshot(uuid), Keys.pinList(uuid)).forEach(key -> harm(key, "damaged")));
        retain("1h");
        writeFor(8);
        retain("-1");
        assertThatThrownBy(() -> rig.await("cleanup", () -> chapters().isEmpty()))
                .isInstanceOf(AssertionError.class);
        assertThat(rig.problems()).anyMatch(problem -> problem.contains(uuid));
        rig.change(catalog -> catalog.with(RetentionHolds.NONE));
        rig.await("cleanup", () -> chapters().isEmpty());
    }

    @Test
    void aRetentionThatGoesWhileANewPrimaryReadsTheListCanComeBack() {
        retain("1h");
        writeFor(4);
        AtomicBoolean reading = new AtomicBoolean();
        rig.restartAfter(() -> rig.node.storeFaults().refused = key -> {
            if (key.equals(LIST)) reading.set(true);
            return key.equals(LIST);
        });
        rig.await("a read of the list", reading::get);
        retain("-1");
        rig.node.storeFaults().refused = _ -> false;
        awaitPrimary();
        instants.clear();
        retain("1h");
        rig.world.runFor(10_000);
        writeFor(4);
        instants.forEach(this::rewind);
    }

    @Test
    void everyWriteThatOutlastsACrashIsCounted() {
        retain("1h");
        writeFor(2);
        rig.node.storeFaults().unwritable = key -> key.contains("/log/");
        writeFor(2);
        restartAfter(() -> rig.node.storeFaults().unwritable = _ -> false);
        rig.world.runFor(2_000);
        var span = new HistorySummary.Span(0, Long.MAX_VALUE / DAY * DAY, DAY);
        HistorySummary history =
                rig.finish(branches().summaries(source(), span)).getFirst();
        assertThat(history.writes().counts().values().stream()
                        .mapToLong(each -> each.total())
                        .sum())
                .isPositive()
                .isEqualTo(copyOf(SHARD).appliedSeqNo() + 1);
    }

    private void retain(String retention) {
        rig.change(catalog -> catalog.with(
                BackupRig.withSettings(catalog.byUuid("source"), "{'history': {'retention': '" + retention + "'}}")));
        rig.world.runFor(3_000);
    }

    private void writeFor(int seconds) {
        for (int step = 1; step <= 4 * seconds; step++) {
            LuceneNode.Run run = rig.node.run();
            run.fibers.deliver(0, () -> model.write(run, source()));
            rig.world.runFor(250);
            if (step % 8 == 0) instants.add(rig.world.now());
        }
    }

    private IndexMetadata rewind(long instant) {
        String name = "target" + targets++;
        rig.finish(branches()
                .rewind(
                        source(),
                        instant,
                        new Branches.Offshoot(name, name, index -> catalog -> catalog.with(index)),
                        _ -> {}));
        ShardId shard = new ShardId(name, 0);
        rig.await(
                "the rewound shard",
                () -> copyOf(shard) != null && copyOf(shard).freshness() != null);
        model.check(copyOf(shard), instant, instant);
        IndexMetadata made = rig.node.run().catalog.current().byUuid(name);
        rig.change(catalog -> catalog.without(made));
        return made;
    }

    private Copy copyOf(ShardId shard) {
        return rig.node.run().replication.copy(shard);
    }

    private Branches branches() {
        return rig.node.run().snapshots.branches();
    }

    private IndexMetadata source() {
        return rig.node.run().catalog.current().byUuid("source");
    }

    private void restartAfter(Runnable whileDown) {
        rig.restartAfter(whileDown);
        awaitPrimary();
    }

    private void awaitPrimary() {
        rig.await(
                "a primary",
                () -> rig.node.primaries().stream()
                        .anyMatch(primary ->
                                primary.shard().equals(SHARD) && primary.state() == NodeStatus.PrimaryState.ACTIVE));
    }

    private List<String> chapters() {
        return rig.bucket.objects().keySet().stream()
                .filter(key -> key.startsWith(Keys.CHAPTERS))
                .toList();
    }

    private void harm(String key, String how) {
        byte[] bytes = rig.bucket.get(key).bytes().clone();
        bytes[bytes.length / 2] ^= 1;
        if (how.equals("damaged")) put(key, bytes);
        else rig.bucket.delete(List.of(key));
    }

    private void put(String key, byte[] bytes) {
        rig.bucket.put(key, bytes, BlobStore.Condition.NONE);
    }
}
