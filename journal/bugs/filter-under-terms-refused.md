# A long filter under a `terms` aggregation got a 413, which 0.2.0 answered

**Found by** an independent test of the clients.

**How it showed.** `terms` on a brand, with a `filter` of 30,000 ids inside, was refused on 10 shards and a heap of 1 GB.

**Cause.** [An earlier fix](aggregations-bound-uncounted.md) claimed each shard's sub-aggregations, since they may wait for the best terms. Here that was 38 MB a shard, though waiting is only a way to save work.

**Fix.** They wait only while 32 MB hold them all. Further shards run theirs at once, and keep nothing.

**Cost.** Such a request is slower, and makes buckets for terms that are then dropped.

**Test.** `SearchMemoryTest.oneUnderOtherTermsIsKeptAndClaimedForOnlySomeShards`, which replaces a case that required the claim for every shard.
