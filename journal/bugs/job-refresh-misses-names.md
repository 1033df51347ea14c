# A job's refresh returned before the other nodes knew its names

**Found by** an independent test with one silent link between two nodes.

**How it showed.** `_reindex?refresh=true` answered 200, and a search of the alias on another node answered 200 without the write. The alias had just moved, or the job had just created the index.

**Cause.** A refresh has two halves: the copies get the writes, and [the nodes get the names](refresh-ahead-of-names.md) that lead there. `WriteRouter.refresh` only began the second, and left the wait to its caller. `_refresh` waited, and the jobs did not.

**Fix.** `WriteRouter.refresh` waits for both, and the method for the second half alone is gone. Adding the wait to the jobs would have left the same trap for the next caller.

**The same kind.** A job that had lost one of its indices, or a short one whose alias had changed, reported that before it refreshed. Its other writes then stayed unseen, where a bulk refreshes the items that succeeded. It now refreshes first.

**Cost.** None, unless the index's names are new and some node has not confirmed them.

**Test.** `JobOptionsTest.aRefreshWaitsUntilEveryNodesNamesLeadToTheWrites`.
