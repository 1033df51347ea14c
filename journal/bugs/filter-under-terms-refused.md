# A long filter under a `terms` aggregation got a 413, which 0.2.0 answered

**Found by** an independent test of the clients.

**How it showed.** `terms` on a brand, with a `filter` of 30,000 ids inside, was refused on 10 shards and a heap of 1 GB.

**Cause.** [An earlier fix](aggregations-bound-uncounted.md) claimed each shard's sub-aggregations, since they may wait for the best terms. Here that was 38 MB a shard, though waiting is only a way to save work.

**Fix.** Only 32 MB of bindings are kept. Further shards make theirs again for each segment, once the best terms are known.

We first let those shards run their sub-aggregations at once. An independent test then got a 400 for too many buckets, since 20,000 sellers each had theirs.

**Cost.** Such a request binds once more for each segment.

**Test.** `SearchMemoryTest.oneUnderOtherTermsIsKeptAndClaimedForOnlySomeShards`, which replaces a case that required the claim for every shard, and `termsThatAreDroppedGetNoBucketsBesideALongFilter`.
