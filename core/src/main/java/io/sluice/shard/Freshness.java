package io.sluice.shard;

import io.sluice.runtime.SafetyTimes;
import java.time.Duration;

/**
 * An instant at which a copy was shown to be current: its checkpoint was the latest, and lacked no acknowledged write whose refresh
 * was due.
 */
@FunctionalInterface
public interface Freshness {
    /** A copy refuses searches once that instant is older than this. */
    long LIMIT_MILLIS = SafetyTimes.PROOF_LEASE;

    /** The age of a copy that may lack a write, and cannot tell since when. A search can ask for a longer one. */
    long UNKNOWN_AGE_MILLIS = Duration.ofDays(10_000).toMillis();

    /** However rarely an index refreshes, a takeover should not have more log than this to read. */
    long LONGEST_REFRESH_MILLIS = 30_000;

    /** With an interval up to this, the next refresh comes as soon as one that another region could call for. */
    long BRISK_REFRESH_MILLIS = 2_000;

    /** The time since that instant, by whichever clock shows more. It never shrinks from call to call. */
    long ageMillis();

    /** How long after its acknowledgment a write is due, given {@link ShardHost#refreshIntervalMillis}. */
    static long dueAfterMillis(long refreshIntervalMillis) {
        return refreshIntervalMillis <= 0
                ? LONGEST_REFRESH_MILLIS
                : Math.min(refreshIntervalMillis, LONGEST_REFRESH_MILLIS);
    }

    /** Whether that age is {@link #UNKNOWN_AGE_MILLIS}, give or take a refresh interval. */
    static boolean isUnknown(long ageMillis) {
        return ageMillis > UNKNOWN_AGE_MILLIS / 2;
    }
}
