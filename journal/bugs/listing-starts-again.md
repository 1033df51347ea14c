# A job that lost a primary listed all its matches again

**Found by** the author of jobs, by reasoning.

**How it showed.** Any failover or move during a listing began it anew for every shard, so a huge job might never write.

**Cause.** Pages follow the order of one checkpoint's documents, which only that primary holds.

**Fix.** The runner notes the sequence numbers of each page (`ShardListing`), and asks only that shard for the rest. For a reindex, a match that was written meanwhile comes back under a new number. Those wait in `RewrittenMatches`, and are compared by id with the stored list. The first version let an update take such matches, since a request's own listing had never needed its `FirstChoice`.

**What remains.** A listing starts again if its runner is lost, at feature level 1, or if a node has no room for the numbers.

**Cost.** One to three bytes of the runner's heap for each match while it lists, and 16 times that on a primary while it chooses again. One more kind of request, at feature level 2.

**Test.** `LargeJobsTest.aListingGoesOnAfterAFailover`.
