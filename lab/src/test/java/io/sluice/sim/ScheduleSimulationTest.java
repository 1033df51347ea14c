package io.sluice.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.IndexOrigin;
import io.sluice.catalog.RetentionHolds;
import io.sluice.catalog.SnapshotEntry;
import io.sluice.format.Keys;
import io.sluice.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Scheduled snapshots under jumps of the clock, restarts, changed retentions and indices that are deleted and made again. A grace period
 * is three seconds, so a clock's trial is thirty.
 */
final class ScheduleSimulationTest implements SimBucket.Observer {
    private static final long INTERVAL_MILLIS = 20_000;
    private static final long DAY = 86_400_000;

    /** By the true time. */
    private record Taken(String indexUuid, long atMillis) {}

    @TempDir
    Path directory;

    private BackupRig rig;
    private final Map<String, Taken> taken = new LinkedHashMap<>();
    private final List<String> violations = new ArrayList<>();

    /** By the index's uuid. While a change is under way, it is the shorter of the two. */
    private final Map<String, Long> retentions = new HashMap<>();

    private String uuid = "";
    private int expired;

    @AfterEach
    void stop() throws IOException {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3})
    void nothingGoesWithinItsRetentionAndNoPeriodIsMissed(long seed) {
        rig = new BackupRig(seed, directory);
        rig.bucket.observe(this);
        recreate();
        for (int step = 0; step < 20; step++) {
            switch (rig.world.random().nextInt(6)) {
                case 0 -> recreate();
                case 1 -> retain(rig.world.pick(List.of(1_000L, 100_000L, 600_000L)));
                case 2 -> {
                    rig.restartAfter(() -> {});
                    jumpFor(20_000);
                }
                default -> jumpFor(rig.world.pick(List.of(6_000L, 20_000L)));
            }
            long since = rig.world.now();
            rig.world.runFor(2 * INTERVAL_MILLIS + 10_000);
            assertThat(violations).isEmpty();
            assertThat(taken.values()).anyMatch(each -> each.indexUuid().equals(uuid) && each.atMillis() >= since);
        }
        retain(1_000);
        rig.world.runFor(INTERVAL_MILLIS);
        assertThat(taken.values())
                .filteredOn(each -> each.indexUuid().equals(uuid))
                .hasSizeBetween(1, 2);
        assertThat(expired).isPositive();
        assertThat(rig.problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDeletionUnderAClockThatIsBehindKeepsTheLastSnapshot(boolean isPutRightBeforeTheRestart) {
        rig = new BackupRig(0, directory);
        rig.bucket.observe(this);
        recreate();
        rig.world.runFor(INTERVAL_MILLIS);
        rig.restartAfter(() -> {
            rig.node.restart();
            rig.node.fibers().jumpWallClock(-8 * DAY);
        });
        // With that, the snapshot's own stamp is no help either.
        if (isPutRightBeforeTheRestart) rig.world.runFor(3 * INTERVAL_MILLIS);
        changeBetweenSnapshots(catalog -> catalog.without(catalog.byUuid(uuid)));
        rig.world.runFor(10_000);
        if (isPutRightBeforeTheRestart) rig.node.fibers().jumpWallClock(8 * DAY);
        rig.world.runFor(200_000);
        assertThat(snapshotsAfter(0)).isOne();
    }

    /** Its successor's retention is shorter than its own, or an alias has gone back to it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeletedIndexsLastSnapshotNeverGetsLessThanItWasPromised(boolean isInUseAgain) {
        rig = new BackupRig(0, directory);
        rig.bucket.observe(this);
        recreate();
        retain(isInUseAgain ? 1_000 : 600_000);
        rig.world.runFor(2 * INTERVAL_MILLIS);
        retentions.put("heir", 1_000L);
        IndexMetadata heir =
                scheduled(CatalogClients.index("heir", 1, 5_000, "{}").copy("heir", "heir", 0), 1_000);
        IndexOrigin origin = heir.origin()
                .withSource(uuid, false, List.of())
                .with(new IndexOrigin.SwitchPoint(List.of(), List.of(), 0));
        changeBetweenSnapshots(catalog -> {
            IndexMetadata old = catalog.byUuid(uuid);
            if (isInUseAgain) old = old.withAliases(Json.object().set("shop", Json.object()));
            return catalog.with(heir.with(origin)).with(old).without(old);
        });
        rig.world.runFor(200_000);

        assertThat(violations).isEmpty();
        assertThat(taken.values()).anyMatch(each -> each.indexUuid().equals(uuid));
    }

    /** No running controller ever sees the clock put right. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSnapshotThatIsTakenAndLeftUnderOneSlowClockKeepsItsTime(boolean isTheStores) {
        rig = new BackupRig(0, directory);
        rig.bucket.observe(this);
        recreate();
        restartWithClocks(isTheStores ? 0 : -8 * DAY, isTheStores ? -8 * DAY : 0);
        rig.world.runFor(4 * INTERVAL_MILLIS);
        changeBetweenSnapshots(catalog -> catalog.without(catalog.byUuid(uuid)));
        rig.world.runFor(200_000);
        assertThat(List.of(snapshotsAfter(0), snapshotsAfter(6 * DAY), snapshotsAfter(8 * DAY)))
                .containsExactly(1, 1, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneClockThatIsAheadFromTheStartExpiresNothing(boolean isTheStores) {
        rig = new BackupRig(0, directory);
        rig.bucket.observe(this);
        recreate();
        retain(600_000);
        rig.world.runFor(4 * INTERVAL_MILLIS);
        restartWithClocks(isTheStores ? 0 : 8 * DAY, isTheStores ? 8 * DAY : 0);
        rig.world.runFor(200_000);
        assertThat(expired).isZero();
        rig.world.runFor(500_000);
        assertThat(expired).isPositive();
        assertThat(violations).isEmpty();
    }

    @Test
    void aDeletedIndexKeepsItsLastRetentionAndItsLastSnapshotForAWeek() {
        rig = new BackupRig(0, directory);
        rig.bucket.observe(this);
        recreate();
        rig.world.runFor(3 * INTERVAL_MILLIS);
        retentions.put(uuid, 600_000L);
        changeBetweenSnapshots(catalog -> {
            IndexMetadata raised = scheduled(catalog.byUuid(uuid), 600_000);
            return catalog.with(raised).without(raised);
        });
        rig.world.runFor(620_000);
        assertThat(violations).isEmpty();
        assertThat(List.of(snapshotsAfter(6 * DAY), snapshotsAfter(8 * DAY))).containsExactly(1, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anIndexThatARebuildHasReplacedKeepsNoSnapshotBeyondItsRetention(boolean wasSplit) {
        rig = new BackupRig(0, directory);
        rig.bucket.observe(this);
        recreate();
        rig.world.runFor(3 * INTERVAL_MILLIS);
        retentions.put("heir", 100_000L);
        IndexMetadata heir =
                scheduled(CatalogClients.index("heir", 1, 5_000, "{}").copy("heir", "heir", 0), 100_000);
        IndexOrigin origin = heir.origin()
                .withSource(uuid, wasSplit, List.of())
                .with(new IndexOrigin.SwitchPoint(List.of(), List.of(), 0));
        changeBetweenSnapshots(catalog -> catalog.with(heir.with(origin)).without(catalog.byUuid(uuid)));
        rig.world.runFor(90_000);
        assertThat(violations).isEmpty();
        rig.world.runFor(60_000);

        assertThat(taken.values())
                .filteredOn(each -> each.indexUuid().equals(uuid))
                .hasSize(wasSplit ? 1 : 0);
    }

    @Test
    void aRaisedRetentionOutlastsAScheduleThatIsRemovedAtOnce() {
        rig = new BackupRig(0, directory);
        rig.bucket.observe(this);
        recreate();
        rig.world.runFor(3 * INTERVAL_MILLIS);
        changeBetweenSnapshots(catalog -> {
            IndexMetadata raised = scheduled(catalog.byUuid(uuid), 600_000);
            return catalog.with(raised).with(BackupRig.withSettings(raised, "{}"));
        });
        rig.world.runFor(300_000);
        assertThat(expired).isZero();
        assertThat(taken).hasSizeBetween(2, 4);
    }

    @Test
    void healthNamesAScheduleThatHasNoRoom() {
        rig = new BackupRig(0, directory);
        rig.change(catalog -> {
            RetentionHolds holds = catalog.holds();
            for (int i = 0; i < RetentionHolds.MAX_SNAPSHOTS; i++)
                holds = holds.with(new SnapshotEntry(
                        "s" + i, "s" + i, List.of(), 0, "{}", 0, 0, SnapshotEntry.State.FAILED, "", false));
            return catalog.with(holds);
        });
        recreate();
        rig.await("a problem", () -> !rig.problems().isEmpty());
        assertThat(rig.problems().getFirst()).contains("[items] is overdue", "500 snapshots");
        rig.change(catalog -> catalog.with(RetentionHolds.NONE));
        rig.await("good health", () -> rig.problems().isEmpty());
    }

    /** The node has been down for that long. */
    private int snapshotsAfter(long millis) {
        restartWithClocks(millis, millis);
        rig.world.runFor(60_000);
        return taken.size();
    }

    private void restartWithClocks(long nodesAheadMillis, long storesAheadMillis) {
        rig.restartAfter(() -> {
            rig.bucket.clockAheadMillis = storesAheadMillis;
            rig.node.restart();
            rig.node.fibers().jumpWallClock(nodesAheadMillis);
        });
    }

    private void recreate() {
        uuid = "index" + retentions.size();
        retentions.put(uuid, 100_000L);
        IndexMetadata index =
                scheduled(CatalogClients.index("items", 1, 5_000, "{}").copy("items", uuid, 0), 100_000);
        changeBetweenSnapshots(catalog -> {
            IndexMetadata old = catalog.indices().get("items");
            return (old == null ? catalog : catalog.without(old)).with(index);
        });
    }

    /** An index cannot be deleted while one of it is being taken, and one may begin while the change waits for its turn. */
    private void changeBetweenSnapshots(UnaryOperator<Catalog> change) {
        AtomicBoolean applied = new AtomicBoolean();
        for (int tries = 0; !applied.get(); tries++) {
            assertThat(tries).as("snapshots that began just ahead of a change").isLessThan(3);
            rig.await(
                    "the end of a snapshot", () -> rig.catalog().holds().jobs().isEmpty());
            rig.change(catalog -> {
                applied.set(catalog.holds().jobs().isEmpty());
                return applied.get() ? change.apply(catalog) : catalog;
            });
        }
    }

    private void retain(long millis) {
        retentions.merge(uuid, millis, Math::min);
        rig.change(catalog -> catalog.with(scheduled(catalog.byUuid(uuid), millis)));
        retentions.put(uuid, millis);
    }

    private static IndexMetadata scheduled(IndexMetadata index, long retentionMillis) {
        return BackupRig.withSettings(
                index,
                "{'snapshot': {'interval': '%dms', 'retention': '%dms'}}".formatted(INTERVAL_MILLIS, retentionMillis));
    }

    private void jumpFor(long millis) {
        long by = rig.world.pick(List.of(-DAY, -30_000L, 30_000L, DAY, 400 * DAY));
        rig.node.fibers().jumpWallClock(by);
        rig.world.runFor(millis);
        rig.node.fibers().jumpWallClock(-by);
    }

    @Override
    public void onPut(String key, byte[] bytes) {
        if (!key.equals(Keys.CATALOG)) return;
        Catalog catalog = CatalogObject.decode(bytes).catalog();
        for (SnapshotEntry entry : catalog.holds().snapshots()) {
            if (entry.state() == SnapshotEntry.State.SUCCESS)
                taken.computeIfAbsent(
                        entry.uuid(),
                        _ -> new Taken(
                                catalog.indices()
                                        .get(entry.indices().getFirst())
                                        .uuid(),
                                rig.world.now()));
        }
        for (String snapshot : List.copyOf(taken.keySet())) {
            if (catalog.holds().lists(snapshot)) continue;
            Taken gone = taken.remove(snapshot);
            expired++;
            if (rig.world.now() - gone.atMillis() < retentions.get(gone.indexUuid()) - 1_000)
                violations.add(gone + " went within its retention, at " + rig.world.now());
            if (taken.values().stream()
                    .noneMatch(each -> each.indexUuid().equals(gone.indexUuid()) && each.atMillis() > gone.atMillis()))
                violations.add(gone + " was the last of its index");
        }
    }

    @Override
    public void onDelete(String key) {}
}
