package io.sluice.snapshot;

import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.SnapshotTimetable;
import io.sluice.runtime.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The scheduled snapshots that are due and have not succeeded, and which of them health should name. For fibers only. */
final class OverdueSnapshots {
    private static final long AFTER_FAILURE_MILLIS = 10_000;
    private static final long LEAST_PATIENCE_MILLIS = 60_000;

    private static final class Debt {
        final IndexMetadata index;
        final String lastGood;
        final long sinceMillis;

        @Nullable
        String failure;

        Debt(IndexMetadata index, String lastGood, long sinceMillis) {
            this.index = index;
            this.lastGood = lastGood;
            this.sinceMillis = sinceMillis;
        }

        boolean isOverdue(long nowMillis) {
            long interval = SnapshotTimetable.of(index.settings()).intervalMillis();
            return nowMillis - sinceMillis
                    >= (failure != null
                            ? AFTER_FAILURE_MILLIS
                            : Math.clamp(interval, LEAST_PATIENCE_MILLIS, SnapshotJobs.LONGEST_MILLIS));
        }
    }

    private final Clock clock;
    private Map<String, Debt> earlier = Map.of();
    private Map<String, Debt> byIndex = new LinkedHashMap<>();

    OverdueSnapshots(Clock clock) {
        this.clock = clock;
    }

    /** What this round does not find due again is forgotten. */
    void onRound() {
        earlier = byIndex;
        byIndex = new LinkedHashMap<>();
    }

    /** @param lastGood the uuid of the index's last good snapshot, or empty */
    void onDue(IndexMetadata index, String lastGood) {
        Debt known = earlier.get(index.uuid());
        byIndex.put(
                index.uuid(),
                known != null && known.lastGood.equals(lastGood) ? known : new Debt(index, lastGood, clock.millis()));
    }

    void onFailure(IndexMetadata index, String reason) {
        Debt debt = byIndex.get(index.uuid());
        if (debt != null) debt.failure = reason;
    }

    @Nullable
    String problem() {
        List<Debt> overdue = byIndex.values().stream()
                .filter(debt -> debt.isOverdue(clock.millis()))
                .toList();
        if (overdue.isEmpty()) return null;
        Debt first = overdue.getFirst();
        return "the scheduled snapshot of [" + first.index.name() + "] is overdue"
                + (overdue.size() == 1 ? "" : ", and " + (overdue.size() - 1) + " more") + ": "
                + Objects.requireNonNullElse(first.failure, "it is still being taken, or waits for its turn");
    }
}
