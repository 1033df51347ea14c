# A second outage of the store stopped searches early

**Found by** an independent test of the core. The fix was checked only in the simulator.

**How it showed.** In an outage that began 9 s after another, searches got `cluster_block_exception` after 6.5 s and not 10.

**Cause.** The read of the catalog or the roll that ended the first outage counted from its first try, so it was born old.

**Fix.** Both count from the try that was answered, as [proofs](low-cap-refuses.md) do.

**Cost.** None.

**Test.** `BucketCatalogTest.aReadIsDatedFromTheTryThatWasAnswered`, `StoredRollTest.aReadIsDatedFromTheTriesThatWereAnswered`.
