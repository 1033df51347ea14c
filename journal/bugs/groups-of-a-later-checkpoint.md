# A collapsed hit's group came from a later checkpoint

**Found by** an independent test of search features.

**How it showed.** While prices changed, 14 hits in 10,158 searches had empty `inner_hits`.

**Cause.** Each group is a search of its own, which asked for at least the hits' state, on any copy.

**Fix.** Nodes hold the views of such a search as they do for a fetch, and each group is pinned to them. If a view or its node is lost, the hits are found again, five times at most. A lease would have done too, but it needs a message to end it, and is refused once scrolls have taken their share of memory.

**Cost.** Groups are no longer spread over a shard's copies, and a replaced checkpoint stays open 3 s longer. No message changed. A node of 0.4.0 holds no view for this, so during an upgrade a publication there makes the search start again, and one whose groups always take longer than the refresh interval gets a 503.

**Test.** `OneViewTest.groupsComeFromTheCheckpointsThatFoundTheHits` and `hitsAreFoundAgainIfTheirCopyCannotGiveTheGroups`.
