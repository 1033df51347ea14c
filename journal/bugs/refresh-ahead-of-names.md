# A refreshed write could be missed through a new alias or index

**Found by** an independent test of tokens, whose write also had `refresh=true`.

**How it showed.** A node paused while it created an index, and told nobody. Another acknowledged a write there with `refresh=true`, and a third left the index out of `logs-*` for up to 10 s.

**Cause.** A refresh waited for the shard's copies, but not for the nodes that choose the shards. An index or a moved alias takes writes as soon as it is stored, before all nodes have heard of it. Likewise `_refresh` of a pattern or alias went by its own node's list.

**Fix.** Before it answers, a refresh has its node tell the others of the catalog, if indices or aliases have changed in the last 30 s (`NewNames`). It waits out an absent node's lease, as a change does. `_refresh` reads the catalog first unless it names only indices. Telling the others in the background would only have made the race shorter.

One case was left: a node that the controller vouches for, but which cannot be reached by the writing node or cannot read the catalog, was given up after 3 s. [A later fix](refresh-gives-up-on-a-live-node.md) waits for it.

**Cost.** One call to every node, once for each such change and each node that takes a refresh. That first refresh takes 1.5 to 2 s longer while a node is absent, and 3 s longer if one has just fallen silent. `_refresh` of a pattern or alias costs a read of the store, and gets a 503 on a node that has lost it.

**Test.** `BucketCatalogTest.aRefreshPassesOnAnUntoldIndexAndWaitsOnceForAnAbsentNode`, `WriteRouterTest.aWriteIsVisibleOnlyOnceTheOtherNodesKnowItsNames` and `aRefreshOfAPatternGoesByTheLatestCatalog`.
