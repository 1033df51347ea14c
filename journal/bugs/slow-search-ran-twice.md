# A slow search ran twice if a fast shard published meanwhile

**Found by** a review of [the earlier fix](slow-search-outlasts-its-hold.md).

**How it showed.** A search of about 4 s took 7 to 10 s while another of its shards was being written. One that needed over half of its timeout could then never answer.

**Cause.** A node holds the view that found its hits for 3 s, and the fetch came later than that.

**Fix.** While it waits for other nodes, the gatherer or relay renews those holds every 2 s, with a fetch of no hits. So a view is held only for a search that is still running, as on the slow node itself.

We first renewed from a timer on the common pool. That broke `BusyClusterTest`, whose simulation has one thread, so the sweep over open calls does it now. The simulation then showed that a renewal each second cost an overloaded cluster 5% of its whole-catalog searches. They are now half as frequent, and do not queue on the node.

**Cost.** A call to each node that has answered for every 2 s that it waits.

**Test.** `SlowSearchTest.hitsThatWereFoundLongBeforeOthersAreFetchedWithoutASecondSearch`.
