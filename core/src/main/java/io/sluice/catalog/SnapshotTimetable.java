package io.sluice.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.TimeValues;

/** The snapshots that an index's settings ask for. The interval is 0 if they ask for none. */
public record SnapshotTimetable(long intervalMillis, long retentionMillis) {
    public static final String INTERVAL = "snapshot.interval";
    public static final String RETENTION = "snapshot.retention";
    public static final String DEFAULT_RETENTION = "7d";

    public static SnapshotTimetable of(ObjectNode settings) {
        JsonNode own = settings.path("snapshot");
        return new SnapshotTimetable(
                Math.max(
                        0,
                        TimeValues.parseStored(INTERVAL, own.path("interval").asText("0"))
                                .toMillis()),
                TimeValues.parseStoredRetention(RETENTION, own.path("retention").asText(DEFAULT_RETENTION))
                        .toMillis());
    }

    /** Whether the settings have a schedule, or at least name a retention. */
    static boolean isIn(ObjectNode settings) {
        return settings.path("snapshot").has("retention") || of(settings).intervalMillis > 0;
    }

    /** How many it keeps at a time, beside the newest. */
    public long kept() {
        return intervalMillis == 0 ? 0 : retentionMillis / intervalMillis;
    }
}
