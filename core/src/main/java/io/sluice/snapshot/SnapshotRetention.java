package io.sluice.snapshot;

import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.IndexOrigin;
import io.sluice.catalog.RetentionHolds;
import io.sluice.catalog.ScheduledSnapshot;
import io.sluice.catalog.SnapshotEntry.State;
import io.sluice.catalog.SnapshotTimetable;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Expiry;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Decides which scheduled snapshots go. Thread-safe, since changes of the catalog are worked out on other threads. */
final class SnapshotRetention {
    /** The time that an operator has, at least, to notice that an index was deleted by mistake. */
    private static final Duration AFTER_DELETION = Duration.ofDays(7);

    /** Each stage of a snapshot's life is timed from its own start. */
    private record Stage(String uuid, State state, boolean outlivesIndex) {
        static Stage of(ScheduledSnapshot snapshot) {
            return new Stage(snapshot.entry().uuid(), snapshot.entry().state(), snapshot.outlivesIndex());
        }
    }

    private final Expiry<Stage> expiry;
    private final long retryMillis;

    SnapshotRetention(Clock clock, long graceMillis) {
        this.expiry = new Expiry<>(clock, Expiry.GRACES_PER_TRIAL * graceMillis);
        this.retryMillis = graceMillis;
    }

    synchronized void watch(Catalog catalog) {
        expiry.watch(ScheduledSnapshot.in(catalog).stream().map(Stage::of).toList());
    }

    synchronized long watchedMillis(ScheduledSnapshot snapshot) {
        return expiry.watchedMillis(Stage.of(snapshot));
    }

    synchronized String metadataFor(IndexMetadata index, Catalog catalog) {
        return ScheduledSnapshot.metadataFor(index, catalog, expiry.latestNow());
    }

    /** Without those that have expired, and those that have failed and are to be tried again. */
    synchronized Catalog pruned(Catalog stored) {
        Catalog catalog = ScheduledSnapshot.withPresentRetentions(stored);
        RetentionHolds holds = catalog.holds();
        Set<String> haveNewer = new HashSet<>();
        Set<String> succeeded = withSavedSuccessors(catalog);
        for (ScheduledSnapshot snapshot : ScheduledSnapshot.in(catalog).reversed()) {
            if (snapshot.is(State.FAILED) && watchedMillis(snapshot) >= retryMillis)
                holds = holds.without(snapshot.entry());
            if (!snapshot.is(State.SUCCESS)) continue;
            IndexMetadata index = catalog.byUuid(snapshot.indexUuid());
            boolean isLast = haveNewer.add(snapshot.indexUuid());
            long since = expiry.mendedStamp(Stage.of(snapshot), snapshot.sinceMillis());
            if (since != snapshot.sinceMillis()) {
                holds = snapshot.retainedFrom(holds, since);
                continue;
            }
            if (isLast && index != null && mayHaveSchedule(index)) continue;
            if (isLast && index == null && !snapshot.outlivesIndex())
                holds = snapshot.outlivingIndex(
                        holds,
                        Math.max(since, expiry.latestNow()),
                        Math.max(snapshot.retentionMillis(), AFTER_DELETION.toMillis()));
            else if (snapshot.outlivesIndex()
                    && succeeded.contains(snapshot.indexUuid())
                    && snapshot.retentionIfReplacedMillis() < snapshot.retentionMillis())
                holds = snapshot.outlivingIndex(holds, snapshot.sinceMillis(), snapshot.retentionIfReplacedMillis());
            else if (expiry.isOlder(Stage.of(snapshot), snapshot.sinceMillis(), snapshot.retentionMillis()))
                holds = holds.without(snapshot.entry());
        }
        return catalog.with(holds);
    }

    /**
     * The uuid of each index that a rebuild has replaced with one that has a good snapshot of its own. Deleting such an index is no
     * mistake but the last step of an erasure, so its last snapshot needs no days beyond its own retention.
     */
    private static Set<String> withSavedSuccessors(Catalog catalog) {
        Set<String> uuids = new HashSet<>();
        for (ScheduledSnapshot snapshot : ScheduledSnapshot.in(catalog)) {
            IndexMetadata index = catalog.byUuid(snapshot.indexUuid());
            if (!snapshot.is(State.SUCCESS)
                    || index == null
                    || index.definition().damage() != null) continue;
            IndexOrigin origin = index.origin();
            if (origin.switchPoint() != null && !origin.branched()) uuids.add(origin.sourceUuid());
        }
        return uuids;
    }

    private static boolean mayHaveSchedule(IndexMetadata index) {
        return index.definition().damage() != null
                || SnapshotTimetable.of(index.settings()).intervalMillis() > 0;
    }
}
