# A refresh waited up to 33 s after any new index or alias

This bug is fixed except in the cases under *What remains*.

**Found by** a check of the promises against [the fix that caused it](refresh-gives-up-on-a-live-node.md).

**How it showed.** Just after an alias was added, a write with `refresh=true` took 32.4 s on a node whose calls to one live node were lost. Just after an index was created, it took 12.8 s if a node with a replica was paused. The promise is 10 s.

**Cause.** A refresh tells the other nodes of new names. It did so whichever index had them, only after it had waited for the copies, and only over its own link to each node.

**Fix.** `NewNames` dates the names of each index, and a refresh of other indices tells nobody. The telling starts with the request, so the two waits for a silent node overlap. At feature level 2, a node that could not tell all the others asks up to three nodes to do it, and takes a confirmation of its own catalog's version or a later one. The two writes now take 3.2 and 10.5 s.

**What remains.** A refresh of an index can still wait until 30 s after its names changed, or after the node started. That happens if no node that is asked can get every live node to confirm: there is no controller, or a node has missed the change and cannot read the store. At feature level 1, one broken link is enough. An earlier 200 could be followed by a search that misses the write, since a node may use its catalog for 30 s. Cutting that to 10 s would not bind a node of 0.4.0.

**Cost.** While a live node is untold, each new try costs up to four calls to every node instead of one. A map entry for each index.

**Test.** `BucketCatalogTest.aRefreshReachesALiveNodeThroughAnother` and `onlyAnIndexWhoseOwnNamesHaveChangedNeedsThemSpread`; `WriteRouterTest.aRefreshOfAnIndexWithOldNamesTellsNobody` and `namesAreSpreadWhileTheCopiesAreAwaited`. `BucketCatalogTest.aRefreshWaitsUntilALiveNodeIsToldOrItsCatalogIsTooOld` shows what remains.
