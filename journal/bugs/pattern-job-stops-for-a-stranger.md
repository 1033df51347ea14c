# A job on a pattern stopped because an unrelated index was rebuilt and deleted

**Found by** an independent test of stored state.

**How it showed.** A deletion on `items*` failed halfway once `items-fr-1` had been created, rebuilt and deleted beside its index.

**Cause.** The job follows a target back through the indices that it was made from. Where that ended at a deleted one, [it assumed the worst](job-fails-after-old-index-deleted.md).

**Fix.** From feature level 4, a target's origin names the first index of its line of rebuilds. A target of another line cannot have replaced the job's index.

**Cost.** A tagged field. A line with a rebuild from below level 4 has no known start, and is judged as before.

**Test.** `SwitchesInARowTest.aJobGoesOnWhenAStrangerUnderItsPatternIsRebuiltAndDeleted`.
