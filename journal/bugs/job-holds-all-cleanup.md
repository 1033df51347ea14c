# One snapshot or restore held up the cleanup of every index

**Found by** the work on [a stuck snapshot](stuck-snapshot-stops-schedules.md).

**How it showed.** While any snapshot, restore, clone or rewind ran, for up to ten minutes, no index's files were deleted.

**Cause.** The catalog did not say which indices a job may read.

**Fix.** A job keeps only the objects of its indices, and of those that they borrow from. A snapshot's entry names them already. Other jobs list their uuids in their id, which needs no new format. A job that an earlier release began still keeps everything.

**What stays.** If a snapshot's record and its list of pins are [both damaged](damaged-snapshot-keeps-garbage.md), cleanup still keeps every shard's files, and health names both keys. Nothing then says what the snapshot needs, and a guess could ruin it. Putting either back, or deleting the snapshot, ends that.

**Cost.** None.

**Test.** `HistoryFaultsTest.aJobThatIsStuckHoldsUpOnlyTheCleanupOfItsOwnIndices`. `SnapshotSimulationTest` checks that nothing pinned is deleted.
