package io.sluice.bench.measure;

import java.util.Locale;

/** What the generator counts. */
public enum Count {
    UPDATES_SENT,
    UPDATES_ACKNOWLEDGED,
    /** With 429. */
    UPDATES_REFUSED,
    UPDATES_FAILED,
    SEARCHES_SENT,
    /** They are in {@link #SEARCHES_SENT} too. */
    SEARCHES_CATALOG_SENT,
    SEARCHES_ANSWERED,
    /** They are in {@link #SEARCHES_ANSWERED} too. */
    SEARCHES_CATALOG_ANSWERED,
    /** Refused, failed or partial. Unlike the difference of sent and answered, it is right for any stretch of a timeline. */
    SEARCHES_CATALOG_UNANSWERED,
    /** With 429. */
    SEARCHES_REFUSED,
    /** With 503. */
    SEARCHES_UNAVAILABLE,
    /** Answered without some shards. */
    SEARCHES_PARTIAL,
    SEARCHES_FAILED,
    /** No connection came free in time, so no node saw them. They are in {@link #SEARCHES_FAILED} too. */
    SEARCHES_UNSENT,
    HITS_CHECKED,
    EXACT_ANSWERS,
    MARKER_POLLS,
    MARKERS_FAILED,
    MARKERS_NEVER_SEEN,
    ABANDONED_COPIES,
    WRONG_ANSWERS,
    AUDITED_COPIES,
    AUDITED_ITEMS,
    UNREADABLE_COPIES,
    FORCE_MERGE_MILLIS;

    String key() {
        return name().toLowerCase(Locale.ROOT);
    }
}
