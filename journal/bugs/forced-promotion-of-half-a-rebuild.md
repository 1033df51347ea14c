# A forced promotion kept 84 of 3,000 documents and called that complete

**Found by** an independent test of regions.

**How it showed.** A rebuild's switch crossed a slow link before its copies did. The target was then promoted. A snapshot at the follower also took a half-filled target.

**Cause.** The follower asked the catalog whether the target was whole, and not its shards. Snapshots knew only of their own cluster's rebuilds.

**Fix.** A promotion, a snapshot and a clone compare each shard with the switch's last copy. The source can be promoted instead: it gets the aliases back, and its `complete_until` is from before the switch. `Rebuild.isFilling` covers both regions.

**Cost.** None.

**Test.** `MirrorTest.aSwitchThatHasCrossedBeforeItsCopiesIsUndoneByAPromotion` and `model/region-rebuild.pml`.
