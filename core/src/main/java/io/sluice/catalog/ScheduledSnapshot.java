package io.sluice.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.util.ArrayList;
import java.util.List;

/**
 * A snapshot that this cluster's schedule took, as its metadata describes it.
 *
 * @param sinceMillis when its retention began
 * @param retentionMillis that of its index when this was written, which counts once the index is gone
 * @param outlivesIndex it is the last good one of a deleted index, so its retention has begun anew
 */
public record ScheduledSnapshot(
        SnapshotEntry entry, String indexUuid, long sinceMillis, long retentionMillis, boolean outlivesIndex) {
    private static final String SCHEDULE = "schedule";
    private static final String CLUSTER = "cluster_uuid";
    private static final String INDEX = "index_uuid";
    private static final String EXPIRY = "expiry_time_in_millis";
    private static final String RETENTION = "retention_in_millis";
    private static final String IF_REPLACED = "retention_if_replaced_in_millis";
    private static final String INDEX_DELETED = "index_deleted";

    /** Oldest first. Those that were copied here from another cluster are left out, and so never expire. */
    public static List<ScheduledSnapshot> in(Catalog catalog) {
        List<ScheduledSnapshot> found = new ArrayList<>();
        for (SnapshotEntry entry : catalog.holds().snapshots()) {
            if (!entry.metadata().contains(catalog.clusterUuid())) continue;
            JsonNode schedule = Definition.parse(entry.metadata()).path(SCHEDULE);
            if (!schedule.path(CLUSTER).asText().equals(catalog.clusterUuid())
                    || !schedule.path(EXPIRY).isIntegralNumber()) continue;
            long expiry = schedule.path(EXPIRY).asLong();
            // Release 0.4.0 wrote only the expiry.
            long retention = schedule.path(RETENTION).asLong(expiry - entry.startMillis());
            found.add(new ScheduledSnapshot(
                    entry,
                    schedule.path(INDEX).asText(),
                    expiry - retention,
                    retention,
                    schedule.path(INDEX_DELETED).asBoolean()));
        }
        return found;
    }

    public static String metadataFor(IndexMetadata index, Catalog catalog, long nowMillis) {
        ObjectNode metadata = Json.object();
        metadata.putObject(SCHEDULE).put(CLUSTER, catalog.clusterUuid()).put(INDEX, index.uuid());
        return withRetention(
                metadata, nowMillis, SnapshotTimetable.of(index.settings()).retentionMillis());
    }

    /** Gives each snapshot the retention that its index has now. One that has no schedule and names no retention changes none. */
    public static Catalog withPresentRetentions(Catalog catalog) {
        RetentionHolds holds = catalog.holds();
        for (ScheduledSnapshot snapshot : in(catalog)) {
            IndexMetadata index = catalog.byUuid(snapshot.indexUuid);
            if (index == null || index.definition().damage() != null || !SnapshotTimetable.isIn(index.settings()))
                continue;
            long retention = SnapshotTimetable.of(index.settings()).retentionMillis();
            if (retention == snapshot.retentionMillis) continue;
            ObjectNode metadata = Definition.parse(snapshot.entry.metadata());
            holds = snapshot.relabelled(holds, withRetention(metadata, snapshot.sinceMillis, retention));
        }
        return holds.equals(catalog.holds()) ? catalog : catalog.with(holds);
    }

    /**
     * For the change that deletes the index. If a rebuild has replaced it, its snapshots note their retention, to which they may go
     * back. One that has an alias again is in use, whatever was made from it.
     */
    static Catalog beforeDeleting(IndexMetadata index, Catalog stored) {
        Catalog catalog = withPresentRetentions(stored);
        if (!index.aliases().isEmpty()
                || catalog.indices().values().stream().noneMatch(other -> other.isSwitchedFrom(index.uuid())))
            return catalog;
        RetentionHolds holds = catalog.holds();
        for (ScheduledSnapshot snapshot : in(catalog)) {
            if (!snapshot.indexUuid.equals(index.uuid())) continue;
            ObjectNode metadata = Definition.parse(snapshot.entry.metadata());
            metadata.withObjectProperty(SCHEDULE).put(IF_REPLACED, snapshot.retentionMillis);
            holds = snapshot.relabelled(holds, metadata.toString());
        }
        return catalog.with(holds);
    }

    /** The retention that its index had, if a rebuild had replaced that when it was deleted. Otherwise its present one. */
    public long retentionIfReplacedMillis() {
        return Definition.parse(entry.metadata())
                .path(SCHEDULE)
                .path(IF_REPLACED)
                .asLong(retentionMillis);
    }

    public RetentionHolds outlivingIndex(RetentionHolds holds, long nowMillis, long forMillis) {
        ObjectNode metadata = Definition.parse(entry.metadata());
        metadata.withObjectProperty(SCHEDULE).put(INDEX_DELETED, true);
        return relabelled(holds, withRetention(metadata, nowMillis, forMillis));
    }

    public RetentionHolds retainedFrom(RetentionHolds holds, long nextSinceMillis) {
        return relabelled(holds, withRetention(Definition.parse(entry.metadata()), nextSinceMillis, retentionMillis));
    }

    public boolean is(SnapshotEntry.State state) {
        return entry.state() == state;
    }

    private static String withRetention(ObjectNode metadata, long sinceMillis, long retentionMillis) {
        metadata.withObjectProperty(SCHEDULE)
                .put(EXPIRY, sinceMillis + retentionMillis)
                .put(RETENTION, retentionMillis);
        return metadata.toString();
    }

    private RetentionHolds relabelled(RetentionHolds holds, String metadata) {
        return new RetentionHolds(
                holds.snapshots().stream()
                        .map(each -> each.uuid().equals(entry.uuid()) ? each.withMetadata(metadata) : each)
                        .toList(),
                holds.jobs(),
                holds.loans());
    }
}
