# A slow search ran twice if a fast shard published meanwhile

**Found by** a review of [the earlier fix](slow-search-outlasts-its-hold.md).

**How it showed.** A search of about 4 s took 7 to 10 s while another of its shards was being written. One that needed over half of its timeout could then never answer.

**Cause.** A node holds the view that found its hits for 3 s, and the fetch came later than that.

**Fix.** While it waits for other nodes, the gatherer or relay renews those holds each second, with a fetch of no hits. So a view is held only for a search that is still running, as on the slow node itself.

**Cost.** A timer for each search of two rounds, and a call to each node that has answered for every second that it waits.

**Test.** `SlowSearchTest.hitsThatWereFoundLongBeforeOthersAreFetchedWithoutASecondSearch`.
