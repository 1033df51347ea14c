# A split waited for ever for a document that no longer fitted

**Found by** an independent test of splits.

**How it showed.** After `dynamic` had become `strict`, a split answered 200 and never ended. A waiting request also said `acknowledged` if its task had failed.

**Cause.** A split indexes each source again under today's mapping, and ended only once nothing was refused.

**Fix.** After 15 s of refusing a document it deletes its target and fails, with the ids and reasons. So it does if its last step is refused. A waiting request gets that error. A collision counts only once no shard is still copying, since a delete may be on its way.

**What was dropped.** Taking such documents without the fields that do not fit. The log would have to say so for a replay, and the target could then find less than its source does.

**Cost.** OpenSearch splits such an index, since it copies files. Here it takes a `_rebuild` with a looser mapping.

**Test.** `DuringRebuildIT.aSplitThatCannotEndFailsAndNamesTheDocument` and `FeedWatchTest`.
