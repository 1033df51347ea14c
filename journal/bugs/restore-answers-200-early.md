# A waiting restore answered 200 with no shard restored

**Found by** an independent test of the operator's tools.

**How it showed.** Its node was stopped while the shards loaded.

**Cause.** The end of the wait, for any reason, was turned into a 200 from the last health seen.

**Fix.** The answer is a 200 only if every restored index still exists, by its uuid, and all its primaries serve. A stop, a day's wait and a deletion each give a 503 that says which.

**Cost.** None.

**Test.** `HeldUpIT.aRestoreWhoseIndexGoesOrWhoseNodeStopsIsNoSuccess`.
