# A search that can never fit is told to try again

**Found by** a developer, while testing [the claims for clauses](wide-clauses-end-node.md). It is open, and older than those.

**How it showed.** 26,000 `terms` filters on an idle node of 1 GB get a 429, where a 413 is promised. The node is unharmed.

**Cause.** By reading: the gatherer and the search of the shards have separate claims on one node. `MemoryClaim.add` gives a 413 only if other claims hold under a sixteenth of the budget, and the gatherer's for so large a body is more.

**Fix.** None was tried. The two claims would have to be known as one request's. A higher threshold would give a 413 to searches that a retry would serve.

**Test.** `known-issues/oversized-search-told-to-retry.py`.
