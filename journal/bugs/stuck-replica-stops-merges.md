# A lone replica that could not fetch stopped all merges, and then all writes

**Found by** an independent test of the core.

**How it showed.** Another program filled the disk of a shard's only replica. Merged segments piled up beside their sources until the healthy primary's disk was full too, and it refused writes for good.

**Cause.** No merge may go ahead unchecked. The primary checked it itself only if no replica was listed, and a stuck replica was left behind only beside a ready one.

**Fix.** The primary reads the object back whenever no replica is ready and none is getting nearer. A replica whose disk is exhausted is not waited for. See [waiting for replicas](../waiting-for-replicas.md).

**Cost.** A lone replica that serves but cannot fetch a merge now goes stale after a minute, where it used to go on serving the old segments.

**Tests.** `StuckWorkTest.aLoneReplicaThatCannotFetchHoldsAMergeBackOnlyForAWhile`, and `MergeWaitTest`.
