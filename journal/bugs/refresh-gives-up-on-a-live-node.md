# A refresh succeeded without a live node that it could not tell

**Found by** the author of [the fix before](refresh-ahead-of-names.md), as what remained of it.

**How it showed.** In the simulator, a node could not tell another of a new index. Its refresh succeeded, while the other still went by a catalog without that index.

**Cause.** The refresh made one call to each node, and then waited only for the absent. A node that the controller vouches for loses no lease.

**Fix.** It tells the nodes again until every live one has confirmed, or until no catalog from before the change is young enough to be used. A node whose own change all have confirmed tells nobody again. We chose to wait and not to fail, since the write is saved and the wait has a known end.

**Cost.** In the 30 s after a node has started or learnt of a new index or alias, its refreshes may wait out the rest of that time, while it has no controller or cannot reach a live node.

**Test.** In `BucketCatalogTest`: `aRefreshWaitsUntilALiveNodeIsToldOrItsCatalogIsTooOld` and `aRefreshTellsNobodyOfAChangeThatAllHaveConfirmedToItsNode`.
