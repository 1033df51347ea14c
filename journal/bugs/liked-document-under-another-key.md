# A point in time read a liked document live under another routing key

**Found by** a lead from a review of the fixes to views.

**How it showed.** A `more_like_this` whose `routing` led to the document's shard, but was not its own key, gave other hits in one point in time after the document was edited.

**Cause.** A live search takes the key to choose a shard. In a point in time it was compared with each hit's own key, so nothing was found and the live search followed.

**Fix.** `HeldPart` chooses the key's shard.

**Cost.** None. Fewer shards are asked.

**Test.** `OneViewTest.aPointInTimeHoldsALikedDocumentUnderEveryKeyOfItsShard`.
