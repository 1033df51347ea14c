# Writes that added a field failed for as long as one node could not write the catalog

**Found by** an independent test of the fix for [a failing key](failing-key-deposes-node.md), which caused it.

**How it showed.** The store failed PUTs of `catalog` for the primaries' node only. Each write with a new field got a 503 after 30 s, and the primary never moved. 0.2.0 failed over.

**Cause.** If the like worked on both nodes, the key was taken to fail for all. Nobody tried the key itself.

**Fix.** For the catalog and the definitions, a peer now sends a PUT of that very key with an `If-Match` that cannot hold. If that gets as far as a 412 or 404, the stuck node is to blame. In case the store ignores the condition, the PUT brings the key's own bytes, and goes beside a key that has none.

**Cost.** Two more requests for each such trial. A store that checks the condition before it fails a key for all nodes gets a failover that does not help, as in 0.2.0.

**Test.** `WriteTrialsTest`: `theCatalogCountsIfItFailsForOneNodeOnly`, `aKeyThatFailsForAllIsNoNodesFault`.
