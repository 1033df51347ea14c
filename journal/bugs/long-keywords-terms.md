# `min_doc_count: 0` over long keywords ended a node

**Found by** an independent stress test.

**How it showed.** 40 `terms` aggregations on 2,000 keywords of 20 KB ran a node with 1 GB out of memory.

**Cause.** Every key of the shard was kept as a string and charged 160 bytes.

**Fix.** A key is charged for its length too, once.

**Cost.** None.

**Test.** `LargeReadsIT.theKeysOfEmptyBucketsAreCountedByTheirLength`.
