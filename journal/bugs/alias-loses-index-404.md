# An alias or pattern got a 404 when one index behind it was deleted

**Found by** two independent tests, of recorded histories and of answers.

**How it showed.** Gets and terms lookups through an alias got a 404 at nearly every swap with `remove_index`. So did `_refresh`, `_flush` and `_forcemerge` of a pattern, and a `_delete_by_query` that had deleted 30,000 documents.

**Cause.** Each resolved its names once, and passed on the failure of any shard.

**Fix.** A get looks its name up again. Refreshes and merges go on with the indices that are left, unless the request named the one that went (`Survivors`). `_delete_by_query` starts again while it has deleted nothing, and later passes over the lost index. Its closing refresh can no longer replace its answer. A search that allows partial results, or names its nodes, now also waits for the catalog when its shards have left the layout.

**Cost.** One read of the catalog for a request that loses an index.

**Test.** `ChangingIndicesIT`: `readsAndRefreshesOfAnAliasOrPatternOutlastTheDeletionOfAnIndex`, `deleteByQueryOfAPatternGoesOnWithTheIndicesThatAreLeft`. `OvertakenSearchTest.aPartialSearchWaitsToLearnWhyItsShardsLeftTheLayout`.
