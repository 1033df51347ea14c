# A node that had not heard of a switch hid it from a load

**Found by** a review of the fix for loads that meet a switch.

**How it showed.** With a proxy that answered as such a node does, ids were left under two routing keys.

**Cause.** After deleting by the old index's name, the load asked where the alias led, and the node answered from its own catalog.

**Fix.** `local=false` now has a node read the catalog before it describes an index. The load asks so after its deletes, after a failure, and once it has seen the alias move.

**Cost.** One read of the store for each bulk in which an id has moved. Any client that sends `local=false` for an index, its mapping or its settings gets a 503 while the catalog cannot be read.

**Test.** `LoadIT.aLoadThatMeetsASwitchLeavesOneDocumentForEachId`, `HistoryIT.aLookUpThatMayNotBeLocalNeedsTheBucket`.
