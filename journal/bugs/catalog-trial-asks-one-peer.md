# A node that could not write the catalog stayed primary if the one peer that it asked could not either

**Found by** an independent test of [the fix for one such node](catalog-fails-for-one-node.md).

**How it showed.** Three of four nodes could not write the catalog. In two runs of three, writes that add a field got 503 for 90 s.

**Cause.** One peer was asked at random, and its failure cleared the node for as long as that write lasted.

**Fix.** A peer's failure clears nobody. The trials go on, and ask every peer once before they ask one again. More trials give chance more room, so the peer's write must be admitted three times in a row, and nothing else blames a node for the catalog. In three runs the first write was saved, after 6, 14 and 19 s.

**Cost.** The primary may pass through each failing node that has a copy, for 5 s or more each. While the catalog fails for all, a change causes about seven trials in its 30 s.

**Test.** `WriteTrialsTest.theCatalogCountsIfAnyPeerCanWriteIt`.
