# A follower answered from an index that its alias had left

**Found by** an independent test of regions.

**How it showed.** The follower's controller lost its route to the leader. The other nodes answered 200 from the old index, 30 s after a switch, with a lag of under a second.

**Cause.** Proofs were of shards, and nothing bounded the age of the copied catalog.

**Fix.** Each node with an importer reads the leader's catalog, and its proofs are no younger than the last read that its own catalog agreed with. It takes a change over itself if the controller has not within 4 s.

**Cost.** One more request a second to the leader's store from each such node. The lag that a follower reports is up to a second more.

**Test.** `RegionRecoveryTest.aFollowerThatCannotReadTheLeadersCatalogRefuses`.
