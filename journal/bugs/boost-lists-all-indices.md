# A boost for `_all` listed every team's indices

**Found by** an independent test of keys and the audit log.

**How it showed.** The key's own task showed its body as the node had rewritten it, with a boost for each index of the cluster.

**Cause.** `_all` was expanded with no scope.

**Fix.** It now means the indices that are searched, as `*` does.

**Cost.** None.

**Test.** `AccessIT.aBoostNamesOnlyTheIndicesThatAreSearched`.
