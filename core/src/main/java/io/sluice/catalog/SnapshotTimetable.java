package io.sluice.catalog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.TimeValues;

/** The snapshots that an index's settings ask for. The interval is 0 if they ask for none. */
public record SnapshotTimetable(long intervalMillis, long retentionMillis) {
    public static final String INTERVAL = "snapshot.interval";
    public static final String RETENTION = "snapshot.retention";
    public static final String DEFAULT_RETENTION = "7d";

    /** Nobody has checked that a stored retention in months fits the bucket, so it keeps no more than a week of hourly ones would. */
    private static final int MOST_FOR_MONTHS = 7 * 24;

    public static SnapshotTimetable of(ObjectNode settings) {
        JsonNode own = settings.path("snapshot");
        long interval = Math.max(
                0,
                TimeValues.parseStored(INTERVAL, own.path("interval").asText("0"))
                        .toMillis());
        String text = own.path("retention").asText(DEFAULT_RETENTION);
        long retention = TimeValues.parseStoredRetention(RETENTION, text).toMillis();
        if (interval > 0 && TimeValues.isInMonths(text) && retention / interval > MOST_FOR_MONTHS)
            retention = Math.max(
                    interval * MOST_FOR_MONTHS,
                    TimeValues.parseStored(RETENTION, text).toMillis());
        return new SnapshotTimetable(interval, retention);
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
