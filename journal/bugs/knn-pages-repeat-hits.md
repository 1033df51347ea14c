# The pages of one vector query repeated hits

**Found by** an independent test of searches against OpenSearch.

**How it showed.** With `k` 100 on two shards, five pages of ten repeated a hit for 60 queries of 100, and never showed others.

**Cause.** Each shard got a [quota](../vector-structure.md#many-shards) by the size of the page, and searched only as deep as that needs. The search is approximate, so each page was cut from another list.

**Fix.** The quota is gone, and each shard finds `k`. It cannot be made right: the same list needs the same depth, and the depth was all that it saved. A node still accepts the option from a gatherer of 0.4.0, and ignores it.

**Cost.** The journal's figures for one segment were 830 to 930 µs for 100 neighbours, and 350 to 400 with a quota of 10. So a lone `knn` with a large `k` and a small page on several shards takes over twice the processor time for its neighbours. We did not time it again. A `k` near the page's size avoids that.

**Test.** `KnnSearchTest.pagesCutOneListOfHits`. It needs a real merge, since it passed on flushed segments.
