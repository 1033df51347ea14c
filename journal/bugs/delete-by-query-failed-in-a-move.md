# A planned move failed a `_delete_by_query`

**Found by** a review of [the earlier fix](delete-by-query-near-its-start.md), which had taken this for its cost.

**How it showed.** Under a steady feed, with 23 moves of the primary, 27 of 304 deletions got a 503. A planned move is promised to fail no request.

**Cause.** The new primary could not tell which writes of the last checkpoints were made before a request that was older than itself.

**Fix.** Once it has won its term, it asks the node that had the term before for the ages of its checkpoints. The call's round trip is added on the safe side of each: writes count as later, and publishing as earlier.

**What would not have worked.** Ages in the final checkpoint, since nobody knows how long that lies in the bucket. Or the sender asking the old primary, since it may have the new layout before its first try.

**Cost.** One small call for each change of primary. If the old node cannot answer, as after a crash, the 503 remains. After the fix none of 265 deletions failed in 21 moves, and none of 509 in 5 restarts of the primary's node.

**Test.** `WriteRouterTest.aQueryThatMeetsAMoveChoosesWhatTheOldPrimaryHadPublishedWhenItBegan`, `WriteTimesTest`.
