# A forced merge reported success and had merged nothing

**Found by** `BadDiskIT`, which failed in one run of nine. It looked like a race in the test, and was one in the product.

**How it showed.** On a disk without room, `_forcemerge` sometimes answered 200, with all the segments still there.

**Cause.** Lucene's forced merge adopts the merges that are running, waits for them, and plans the rest only when one succeeds. We told failure from success by whether the counts of dropped merges rose during the call. A merge is counted a moment before it ends, so a call that came between the two adopted a dead merge and saw no count rise.

**Fix.** A forced merge reads the counts, and then waits for the merges that are already dropped to end. A merge is now marked before it is counted. That covers a full disk, a failed upload and `only_expunge_deletes`.

**Cost.** None.

**Test.** `ShardWriterTest.aForcedMergeDoesNotCountOnOneThatIsBeingDropped`.
