# An outdated list made the next primary delete the whole history

**Found by** an independent test of the fixes to backups.

**How it showed.** The store refused `shards/S/history`, so the list moved to its spare place and the old one could not be blanked. The spare was then damaged or lost. The next primary deleted every chapter, while health stayed green. So did one that found both keys put back from an earlier term.

**Cause.** A list counted as lost only if neither place had one. One that had missed a term was taken for a leftover from before the retention was taken away, and was emptied.

**Fix.** An outdated list counts as the loss of a later one. The new term keeps its entries, adds a gap that names the other place, and stays in the outdated list's place. Cleanup keeps all of earlier terms until that gap has expired, health names the key, and the lists are joined once it is back. A list is outdated if:

- it has missed a term that published;
- its own term stored chapters with records that neither it nor the log has, as when the list moved within a term;
- it is empty, the other place is not whole, and there are chapters.

**What was considered first.** Treating every damaged spare as a loss misses a spare that is gone, and raises an alarm over a damaged blank. An unlisted chapter alone proves nothing, since a primary can die before it lists one.

**Cost.** One listing of chapters at each failover of a shard with a history, beside its replay. If the store still refuses the outdated list's place, the failover waits until that ends, the other is put back, or the retention is taken away. A real leftover is now kept and named by health too, if the retention returns and the shard fails over before it was cleared.

**Test.** `HistoryFaultsTest.anOutdatedListDoesNotHideTheLossOfTheSpare` and `anOutdatedListInPlaceOfTheLatestServesItsInstantsAndCostsNoChapter`.
