package io.sluice.rest.admin.cat;

import io.sluice.catalog.SnapshotEntry;

/** {@code _cat/snapshots}. */
final class SnapshotTable {
    static final Table<SnapshotEntry> SNAPSHOTS = new Table<SnapshotEntry>()
            .show("id snapshot", "its name", SnapshotEntry::name)
            .show("status s", "IN_PROGRESS, SUCCESS, PARTIAL or FAILED", SnapshotEntry::shownState)
            .show("start_epoch ste", "when it began, in seconds since 1970", entry -> entry.startMillis() / 1000)
            .show("start_time sti", "the same, in UTC", entry -> Cells.timeOfDay(entry.startMillis()))
            .show("end_epoch ete", "when it ended, or 0", entry -> entry.endMillis() / 1000)
            .show("end_time eti", "the same, in UTC", entry -> Cells.timeOfDay(entry.endMillis()))
            .show(
                    "duration dur",
                    "how long it took",
                    entry -> Cells.millis(Math.max(0, entry.endMillis() - entry.startMillis())))
            .show("indices i", "how many it has", entry -> entry.indices().size())
            .show("successful_shards ss", "all or none", entry -> entry.shardsIf(SnapshotEntry.State.SUCCESS))
            .show("failed_shards fs", "all or none", entry -> entry.shardsIf(SnapshotEntry.State.FAILED))
            .show("total_shards ts", "of all its indices", SnapshotEntry::shards)
            .offer("reason r", "why it failed, or what it lacks", SnapshotEntry::failure);

    private SnapshotTable() {}
}
