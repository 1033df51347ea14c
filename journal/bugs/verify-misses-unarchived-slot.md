# `verify` missed a lost log slot that only a history needed

**Found by** an independent test of the operator's tools.

**How it showed.** All nodes died, and the store lost a slot of the last minute. `verify` found no damage, and a rewind then failed for a gap.

**Cause.** It read each open log from where its checkpoints end. A history needs it from where its chapters end.

**Fix.** It also reads the slots that the head lists as not yet in a chapter.

**Cost.** About 600 more reads for each busy writer whose shards keep a history.

**Test.** `BucketCheckTest.findsALostSlotThatOnlyAHistoryNeeds`.
