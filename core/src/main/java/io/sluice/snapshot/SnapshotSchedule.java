package io.sluice.snapshot;

import io.sluice.blob.HealthNotice;
import io.sluice.blob.StoreHealth;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.catalog.ScheduledSnapshot;
import io.sluice.catalog.SnapshotEntry.State;
import io.sluice.catalog.SnapshotTimetable;
import io.sluice.error.SluiceException;
import io.sluice.runtime.Fibers;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the snapshots that indices' settings ask for, deletes them when their time is up, and tells health of those that are overdue.
 * Each has a name that follows from the catalog and the period, so any number of nodes may run this. For fibers only.
 */
public final class SnapshotSchedule {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotSchedule.class);
    private static final DateTimeFormatter PERIOD =
            DateTimeFormatter.ofPattern("uuuu.MM.dd-HH.mm.ss", Locale.ROOT).withZone(ZoneOffset.UTC);

    private final Fibers fibers;
    private final CatalogService catalogs;
    private final Snapshots snapshots;
    private final HealthNotice overdue;
    private final SnapshotRetention retention;
    private final OverdueSnapshots overdueSnapshots;
    private final CleanupBreaks breaks;

    /** The names of those that are due and wait, which the log has told of. */
    private Set<String> postponed = Set.of();

    SnapshotSchedule(
            Fibers fibers, CatalogService catalogs, Snapshots snapshots, StoreHealth health, long graceMillis) {
        this.fibers = fibers;
        this.catalogs = catalogs;
        this.snapshots = snapshots;
        this.overdue = new HealthNotice(health, SnapshotJobs.LONGEST_MILLIS);
        this.retention = new SnapshotRetention(fibers, graceMillis);
        this.overdueSnapshots = new OverdueSnapshots(fibers);
        this.breaks = new CleanupBreaks(2 * graceMillis);
    }

    /** A snapshot of an index that a rebuild has half filled would stand for its whole interval. */
    private static List<IndexMetadata> scheduledIn(Catalog catalog) {
        return catalog.indices().values().stream()
                .filter(index -> index.definition().damage() == null
                        && SnapshotTimetable.of(index.settings()).intervalMillis() > 0
                        && !Rebuild.isFilling(index, catalog))
                .toList();
    }

    /** Every node watches the snapshots age, for when it is the controller. It waits for no snapshot to end. */
    void tend(boolean isController) {
        retention.watch(catalogs.current());
        Catalog known = catalogs.current();
        if (isController && !retention.pruned(known).holds().equals(known.holds()))
            fibers.waitFor(catalogs.update(retention::pruned), Fibers.FOREVER);
        overdueSnapshots.onRound();
        if (isController) takeThoseDue(catalogs.current());
        overdue.show(overdueSnapshots.problem());
    }

    private void takeThoseDue(Catalog catalog) {
        long now = fibers.wallMillis();
        boolean onBreak = breaks.isOn(fibers.millis(), !catalog.holds().jobs().isEmpty());
        Set<String> toldOf = postponed;
        postponed = new HashSet<>();
        Map<String, List<ScheduledSnapshot>> byIndex =
                ScheduledSnapshot.in(catalog).stream().collect(Collectors.groupingBy(ScheduledSnapshot::indexUuid));
        for (IndexMetadata index : scheduledIn(catalog)) {
            List<ScheduledSnapshot> all = byIndex.getOrDefault(index.uuid(), List.of());
            List<ScheduledSnapshot> good =
                    all.stream().filter(each -> each.is(State.SUCCESS)).toList();
            if (!isDue(index, good, now)) continue;
            overdueSnapshots.onDue(
                    index, good.isEmpty() ? "" : good.getLast().entry().uuid());
            if (!all.isEmpty() && all.getLast().is(State.FAILED))
                overdueSnapshots.onFailure(index, all.getLast().entry().failure());
            if (!isDue(index, all, now)) continue;
            String name = freeName(nameOf(index, now), catalog);
            if (!onBreak && all.stream().noneMatch(each -> each.is(State.IN_PROGRESS))) take(name, index, catalog);
            else if (postponed.add(name) && !toldOf.contains(name))
                LOG.warn(
                        "the scheduled snapshot [{}] waits for {}",
                        name,
                        onBreak ? "cleanup, which snapshots and restores have long held up" : "the one before it");
        }
    }

    /** One that was taken while a clock was ahead has the name of a period to come, and does not stand for that. */
    private boolean isDue(IndexMetadata index, List<ScheduledSnapshot> taken, long now) {
        if (taken.isEmpty()) return true;
        long interval = SnapshotTimetable.of(index.settings()).intervalMillis();
        if (retention.watchedMillis(taken.getLast()) >= interval) return true;
        long periodsSince = now / interval - taken.getLast().entry().startMillis() / interval;
        if (periodsSince >= 0) return periodsSince > 0;
        String name = nameOf(index, now);
        return taken.stream().noneMatch(each -> each.entry().name().equals(name));
    }

    /** The last part tells the index from others that have had its name, here or in a cluster that shares a backup bucket. */
    private static String nameOf(IndexMetadata index, long now) {
        long interval = SnapshotTimetable.of(index.settings()).intervalMillis();
        return index.name() + "-" + PERIOD.format(Instant.ofEpochMilli(now - now % interval)) + "-"
                + HexFormat.of().toHexDigits(index.uuid().hashCode());
    }

    private static String freeName(String wanted, Catalog catalog) {
        String name = wanted;
        for (int number = 2; catalog.holds().snapshot(name).isPresent(); number++) name = wanted + "-" + number;
        return name;
    }

    private void take(String name, IndexMetadata index, Catalog catalog) {
        Function<Catalog, List<IndexMetadata>> choice = latest -> {
            IndexMetadata found = latest.byUuid(index.uuid());
            if (found == null) throw SluiceException.indexNotFound(index.name());
            return List.of(found);
        };
        String metadata = retention.metadataFor(index, catalog);
        fibers.start(() -> {
            try {
                fibers.await(snapshots.take(name, choice, metadata, true).ended());
            } catch (SluiceException e) {
                LOG.warn("could not take the scheduled snapshot [{}]: {}", name, e.reason());
                overdueSnapshots.onFailure(index, e.reason());
            }
        });
    }
}
