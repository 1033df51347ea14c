package io.sluice.snapshot;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogService;
import io.sluice.catalog.Holds;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.SnapshotEntry;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.TimeValues;
import io.sluice.runtime.Fibers;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the snapshots that indices' settings ask for, and deletes them when their time is up. Each
 * period's snapshot has a name of its own, so any number of nodes may run this. For fibers only.
 */
public final class SnapshotSchedule {
    public static final String INTERVAL = "snapshot.interval";
    public static final String RETENTION = "snapshot.retention";
    public static final String DEFAULT_RETENTION = "7d";

    private static final Logger LOG = LoggerFactory.getLogger(SnapshotSchedule.class);
    private static final DateTimeFormatter PERIOD =
            DateTimeFormatter.ofPattern("uuuu.MM.dd-HH.mm.ss", Locale.ROOT).withZone(ZoneOffset.UTC);

    private final Fibers fibers;
    private final CatalogService catalogs;
    private final Snapshots snapshots;
    private final long retryMillis;
    private final CleanupBreaks breaks;

    /** The names of those that are due and wait, which the log has told of. */
    private Set<String> postponed = Set.of();

    /** An index's settings. The interval is 0 if it asks for none. */
    public record Timetable(long intervalMillis, long retentionMillis) {
        public static Timetable of(ObjectNode settings) {
            JsonNode own = settings.path("snapshot");
            return new Timetable(
                    Math.max(
                            0,
                            TimeValues.parse(INTERVAL, own.path("interval").asText("0"))
                                    .toMillis()),
                    TimeValues.parse(RETENTION, own.path("retention").asText(DEFAULT_RETENTION))
                            .toMillis());
        }

        /** How many it keeps at a time, beside the newest. */
        public long kept() {
            return intervalMillis == 0 ? 0 : retentionMillis / intervalMillis;
        }
    }

    SnapshotSchedule(Fibers fibers, CatalogService catalogs, Snapshots snapshots, long retryMillis) {
        this.fibers = fibers;
        this.catalogs = catalogs;
        this.snapshots = snapshots;
        this.retryMillis = retryMillis;
        this.breaks = new CleanupBreaks(2 * retryMillis);
    }

    /** It waits for no snapshot to end. */
    void tend() {
        long now = fibers.wallMillis();
        if (!spent(catalogs.current(), now).isEmpty())
            fibers.waitFor(
                    catalogs.update(catalog -> {
                        Holds holds = catalog.holds();
                        for (SnapshotEntry entry : spent(catalog, now)) holds = holds.without(entry);
                        return catalog.with(holds);
                    }),
                    Fibers.FOREVER);
        Catalog catalog = catalogs.current();
        boolean onBreak = breaks.isOn(fibers.millis(), !catalog.holds().jobs().isEmpty());
        Set<String> toldOf = postponed;
        postponed = new HashSet<>();
        for (IndexMetadata index : catalog.indices().values()) {
            String name = dueName(index, catalog, now);
            if (name == null) continue;
            if (!onBreak && !isBeingTaken(index, catalog)) take(name, index, catalog, now);
            else if (postponed.add(name) && !toldOf.contains(name))
                LOG.warn(
                        "the scheduled snapshot [{}] waits for {}",
                        name,
                        onBreak ? "cleanup, which snapshots and restores have long held up" : "the one before it");
        }
    }

    private static boolean isBeingTaken(IndexMetadata index, Catalog catalog) {
        return catalog.holds().snapshots().stream()
                .anyMatch(entry -> entry.state() == SnapshotEntry.State.IN_PROGRESS
                        && entry.metadata().contains(index.uuid()));
    }

    private static @Nullable String dueName(IndexMetadata index, Catalog catalog, long now) {
        if (index.definition().damage() != null) return null;
        Timetable timetable = Timetable.of(index.settings());
        if (timetable.intervalMillis() == 0) return null;
        // A snapshot of half an index would stand for its whole interval.
        if (catalog.rebuildInto(index.uuid()) != null) return null;
        String name = index.name() + "-" + PERIOD.format(Instant.ofEpochMilli(now - now % timetable.intervalMillis()));
        return catalog.holds().snapshot(name).isPresent() ? null : name;
    }

    private void take(String name, IndexMetadata index, Catalog catalog, long now) {
        ObjectNode metadata = Json.object();
        metadata.putObject("schedule")
                .put("cluster_uuid", catalog.clusterUuid())
                .put("index_uuid", index.uuid())
                .put(
                        "expiry_time_in_millis",
                        now + Timetable.of(index.settings()).retentionMillis());
        Function<Catalog, List<IndexMetadata>> choice = latest -> {
            IndexMetadata found = latest.byUuid(index.uuid());
            if (found == null) throw SluiceException.indexNotFound(index.name());
            return List.of(found);
        };
        var _ = snapshots.take(name, choice, metadata.toString(), true).ended().whenComplete((_, failure) -> {
            if (failure != null)
                LOG.warn(
                        "could not take the scheduled snapshot [{}]: {}",
                        name,
                        Failures.unwrap(failure).getMessage());
        });
    }

    /**
     * Those that have expired, and those that have failed and are to be tried again. An index that asks for snapshots keeps its last good
     * one. So does a cluster on a backup bucket keep all that were copied there, however old.
     */
    private List<SnapshotEntry> spent(Catalog catalog, long now) {
        List<SnapshotEntry> spent = new ArrayList<>();
        Set<String> haveNewer = new HashSet<>();
        for (SnapshotEntry entry : catalog.holds().snapshots().reversed()) {
            if (!entry.metadata().contains(catalog.clusterUuid())) continue;
            JsonNode schedule = Json.parse(entry.metadata().getBytes(StandardCharsets.UTF_8))
                    .path("schedule");
            if (!schedule.path("cluster_uuid").asText().equals(catalog.clusterUuid())) continue;
            if (entry.state() == SnapshotEntry.State.FAILED && now - entry.endMillis() >= retryMillis) spent.add(entry);
            if (entry.state() != SnapshotEntry.State.SUCCESS) continue;
            IndexMetadata index = catalog.byUuid(schedule.path("index_uuid").asText());
            boolean isLast = index != null
                    && haveNewer.add(index.uuid())
                    && (index.definition().damage() != null
                            || Timetable.of(index.settings()).intervalMillis() > 0);
            if (!isLast && now >= schedule.path("expiry_time_in_millis").asLong(Long.MAX_VALUE)) spent.add(entry);
        }
        return spent;
    }
}
