package io.sluice.sim;

import static io.sluice.sim.SimRegion.INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobStore;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.OwedFence;
import io.sluice.catalog.Region;
import io.sluice.catalog.SnapshotEntry;
import io.sluice.format.Keys;
import io.sluice.format.LogSlot;
import io.sluice.format.Owner;
import io.sluice.id.ShardId;
import io.sluice.region.Position;
import io.sluice.write.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower meets what operators and stores do to a leader: backups, lost slots, deletions and wrong clocks. */
final class RegionRecoveryTest {
    @TempDir
    Path directory;

    private RegionSimulation following(long refreshMillis) {
        RegionSimulation sim = new RegionSimulation(1, directory, refreshMillis);
        sim.follow(sim.west, false);
        sim.await("the first load", () -> sim.anyAnswers(sim.west));
        sim.runFor(4_000);
        return sim;
    }

    private static void change(RegionSimulation sim, SimRegion region, UnaryOperator<Catalog> change) {
        sim.ask(region, run -> run.catalog.update(change)).join();
    }

    private static CompletableFuture<?> promoteByPlan(RegionSimulation sim) {
        return sim.ask(sim.west, run -> run.regions.promote(INDEX, false, RegionSimulation.terms(run)));
    }

    private static List<Position> positions(RegionSimulation sim) {
        return sim.ask(sim.west, run -> run.regions.positionsOf(List.of(sim.west.index())))
                .join();
    }

    private static void awaitWrites(RegionSimulation sim, int count) {
        long wanted = sim.history.acknowledged() + count;
        sim.setLoad(0.3);
        sim.await("writes", () -> sim.history.acknowledged() >= wanted);
        sim.setLoad(0);
        sim.runFor(500);
    }

    /** The follower is away until the leader's numbers have passed its own. It runs {@code meanwhile} before the backup is put back. */
    private static void putBackABackup(RegionSimulation sim, Runnable meanwhile) {
        sim.stopJudging();
        sim.east.killAll();
        sim.runFor(1_000);
        Map<String, BlobStore.Blob> backup = new TreeMap<>(sim.east.objects());
        sim.east.restartAll();
        awaitWrites(sim, 20);
        meanwhile.run();
        sim.runFor(4_000);
        sim.west.cutLink(Integer.MAX_VALUE);
        sim.east.killAll();
        sim.runFor(1_000);
        sim.east.objects().clear();
        sim.east.objects().putAll(backup);
        sim.east.restartAll();
        awaitWrites(sim, 60);
        for (String source : List.of("2", "3", "4", "5", "6")) storeScript(sim, source);
    }

    private static void storeScript(RegionSimulation sim, String source) {
        change(sim, sim.east, catalog -> catalog.with(catalog.scripts().with("boost", source)));
    }

    private static void awaitPause(RegionSimulation sim) {
        List<Long> had = positions(sim).stream().map(Position::lastSeqNo).toList();
        sim.heal();
        sim.await("the pause", () -> sim.west.role() == Region.Role.PAUSED);
        assertThat(sim.west.index().region().reason()).contains("put back from a backup");
        assertThat(positions(sim)).extracting(Position::lastSeqNo).isEqualTo(had);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderThatIsPutBackFromABackupPausesItsFollower(boolean hasChangedItsCatalog) throws IOException {
        try (RegionSimulation sim = following(1_000)) {
            putBackABackup(sim, () -> {
                if (hasChangedItsCatalog) storeScript(sim, "1");
            });
            awaitPause(sim);

            if (hasChangedItsCatalog)
                assertThat(sim.west.stored().scripts().source("boost")).isEqualTo("1");
            sim.ask(sim.west, run -> run.regions.resume(INDEX, RegionSimulation.terms(run)));
            assertThat(promoteByPlan(sim)).isCompletedExceptionally();
            assertThat(sim.anyAnswers(sim.west)).isFalse();
            assertThat(sim.east.role()).isNull();

            sim.promote(sim.west, true);
            sim.await("the fence", () -> sim.west.promotion().settled());
            assertThat(sim.west.promotion().leaderWentBack()).isTrue();
            assertThat(sim.start(sim.east, true)).isCompletedExceptionally();
        }
    }

    /** It returns with the backup put back, and the old leader's nodes starting. */
    private static void putBackFromBeforeTheFence(RegionSimulation sim, boolean byForce, Runnable afterTheFence) {
        sim.stopJudging();
        sim.east.killAll();
        sim.runFor(1_000);
        Map<String, BlobStore.Blob> backup = new TreeMap<>(sim.east.objects());
        sim.promote(sim.west, byForce);
        sim.await("the fence", () -> sim.west.promotion().settled());
        afterTheFence.run();
        sim.east.objects().clear();
        sim.east.objects().putAll(backup);
        sim.east.restartAll();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldLeaderThatIsPutBackFromBeforeItsFenceIsFencedAgain(boolean byForce) throws IOException {
        try (RegionSimulation sim = following(1_000)) {
            putBackFromBeforeTheFence(sim, byForce, () -> {});
            sim.runFor(5_000);

            assertThat(sim.east.role()).isEqualTo(Region.Role.FENCED);
            sim.await("the end of its writes", () -> sim.west.promotion().settled());
            assertThat(sim.get(sim.east)).isInstanceOf(Outcome.Failed.class);
            assertThat(sim.west.promotion().leaderWentBack()).isTrue();
            assertThat(sim.start(sim.east, true)).isCompletedExceptionally();
        }
    }

    /** A known issue. */
    @Test
    void itLeadsAgainIfThePromotedIndexHasBeenDeleted() throws IOException {
        try (RegionSimulation sim = following(1_000)) {
            putBackFromBeforeTheFence(sim, false, () -> {
                IndexMetadata promoted = sim.west.index();
                change(sim, sim.west, catalog -> catalog.without(promoted));
            });

            awaitWrites(sim, 20);
            sim.runFor(10_000);
            assertThat(sim.east.role()).isNull();
        }
    }

    private static List<String> slotsAfter(RegionSimulation sim, List<String> before) {
        return sim.east.keys("/log/").stream()
                .filter(key -> !before.contains(key))
                .sorted(Comparator.comparingLong(key -> Keys.parseWriterKey(key).number()))
                .toList();
    }

    @Test
    void aLostSlotIsNotTakenForTheEndOfTheLog() throws IOException {
        try (RegionSimulation sim = following(-1)) {
            sim.setLoad(0);
            sim.runFor(3_000);
            sim.west.nodes.forEach(node -> node.linkFaults.refused = key -> key.contains("/log/"));
            List<String> before = sim.east.keys("/log/");
            long lostAt = sim.world.now();
            awaitWrites(sim, 20);
            sim.east.killAll();
            List<String> slots = slotsAfter(sim, before);
            // The first two of each writer, so that only a listing shows what follows.
            for (String key : slots) {
                String log = key.substring(0, key.lastIndexOf('/'));
                slots.stream().filter(each -> each.startsWith(log)).limit(2).forEach(sim.east.objects()::remove);
            }
            sim.west.nodes.forEach(node -> node.linkFaults.refused = _ -> false);
            sim.runFor(12_000);

            sim.promote(sim.west, true);
            assertThat(sim.west.promotion().completeAtMillis()).isLessThanOrEqualTo(lostAt);
        }
    }

    @Test
    void writesAfterAGivenUpSlotTakeThePlaceOfItsRecordsInTheTail() throws IOException {
        try (RegionSimulation sim = following(-1)) {
            sim.stopJudging();
            List<String> before = sim.east.keys("/log/");
            awaitWrites(sim, 20);
            sim.runFor(3_000);
            sim.east.killAll();
            List<String> damaged = slotsAfter(sim, before);
            damaged.forEach(key -> sim.east.objects().put(key, new BlobStore.Blob(LogSlot.lost(), "lost")));
            sim.east.restartAll();
            for (int tries = 0; tries < 15; tries++) {
                sim.runFor(1_000);
                for (ShardId shard : sim.east.index().shardIds())
                    sim.east
                            .objects()
                            .compute(
                                    Keys.owner(shard),
                                    (_, owner) -> new BlobStore.Blob(
                                            Owner.decode(owner.bytes())
                                                    .givingUp(damaged)
                                                    .encode(),
                                            owner.etag()));
            }
            awaitWrites(sim, 5);
            sim.runFor(3_000);
            sim.east.killAll();

            // It checks that the promotion names each shard's last acknowledged write.
            assertThat(sim.promote(sim.west, false)).isLessThan(10_000);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClockThatWasAheadLeavesNoTraceInAForcedPromotion(boolean restarts) throws IOException {
        try (RegionSimulation sim = following(1_000)) {
            sim.stopJudging();
            sim.west.nodes.forEach(node -> node.fibers().jumpWallClock(20_000));
            awaitWrites(sim, 10);
            sim.runFor(3_000);
            long cutAt = sim.world.now();
            sim.west.cutLink(Integer.MAX_VALUE);
            sim.west.nodes.forEach(node -> node.fibers().jumpWallClock(-20_000));
            sim.runFor(3_000);
            if (restarts) {
                sim.west.killAll();
                sim.west.restartAll();
            }
            sim.runFor(25_000);

            sim.promote(sim.west, true);
            assertThat(sim.west.promotion().completeAtMillis()).isBetween(cutAt - 6_000, cutAt);
        }
    }

    @Test
    void aPlannedPromotionThatCannotEndGivesTheLeadBack() throws IOException {
        try (RegionSimulation sim = following(1_000)) {
            sim.west.nodes.forEach(node -> node.linkFaults.refused = key -> key.contains("/packs/"));
            awaitWrites(sim, 3);
            assertThat(promoteByPlan(sim)).isCompletedExceptionally();
            assertThat(sim.east.role()).isEqualTo(Region.Role.FENCED);

            sim.await("the old leader to lead again", () -> sim.east.role() == null);
            assertThat(sim.west.role()).isEqualTo(Region.Role.FOLLOWING);
            sim.west.nodes.forEach(node -> node.linkFaults.refused = _ -> false);
            sim.settle();
            sim.promote(sim.west, false);
            sim.runFor(3_000);
            assertThat(sim.east.role()).isEqualTo(Region.Role.FENCED);
        }
    }

    @Test
    void anImporterThatStartsBehindUnpublishedWritesHasTheLeaderRefresh() throws IOException {
        try (RegionSimulation sim = following(-1)) {
            sim.setLoad(0);
            sim.await("a refresh", () -> sim.isCurrent(sim.west));
            awaitWrites(sim, 10);
            sim.await("the next one", () -> sim.isCurrent(sim.west));
            long refreshedAt = sim.world.now();
            sim.west.killAll();
            awaitWrites(sim, 5);
            sim.west.restartAll();

            sim.await("the follower to answer with those writes", () -> sim.isCurrent(sim.west));
            assertThat(sim.world.now() - refreshedAt).isLessThan(20_000);
        }
    }

    @Test
    void aFollowerThatCannotReadTheLeadersCatalogRefuses() throws IOException {
        try (RegionSimulation sim = following(1_000)) {
            sim.west.nodes.forEach(node -> node.linkFaults.refused = Keys.CATALOG::equals);
            sim.setLoad(0);
            sim.runFor(11_000);
            assertThat(sim.anyAnswers(sim.west)).isFalse();

            sim.west.nodes.forEach(node -> node.linkFaults.refused = _ -> false);
            sim.settle();
        }
    }

    @Test
    void twoControllersLeaveOneSnapshotOfAForcedPromotion() throws IOException {
        try (RegionSimulation sim = following(1_000)) {
            sim.west.cutLink(Integer.MAX_VALUE);
            sim.promote(sim.west, true);
            sim.runFor(3_000);

            assertThat(sim.west.stored().holds().snapshots())
                    .extracting(SnapshotEntry::name)
                    .containsExactly(sim.west.promotion().snapshot());
        }
    }

    @Test
    void theOldLeaderIsFencedThoughThePromotedIndexIsDeletedFirst() throws IOException {
        try (RegionSimulation sim = following(1_000)) {
            sim.west.cutLink(Integer.MAX_VALUE);
            sim.promote(sim.west, true);
            IndexMetadata promoted = sim.west.index();
            change(sim, sim.west, catalog -> catalog.without(promoted));
            sim.west.killAll();
            sim.west.restartAll();
            sim.heal();

            sim.await("the fence", () -> OwedFence.allOf(sim.west.stored()).isEmpty());
            assertThat(sim.east.role()).isEqualTo(Region.Role.FENCED);
            long acknowledged = sim.history.acknowledged();
            sim.runFor(3_000);
            assertThat(sim.history.acknowledged()).isEqualTo(acknowledged);
        }
    }
}
