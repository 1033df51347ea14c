# Two controllers stayed in office when one could not write its beat

**Found by** a reading of the code in an independent test of membership, and shown on real processes.

**How it showed.** A node was cut off with the coordinator, and the majority's controller had lost the store. Both stayed in office, and a shard was in its 28th term after 40 s.

**Cause.** The [beat](two-controllers.md) is the only way by which they learn of each other, and it goes through the store.

**Fix.** The nodes of a controller that does not hold the roll read it themselves. Once they have found a later epoch there for 8 s they say so, and a controller that the coordinator does not back leaves. Leaving at the first such reading would give the shards to one node after any short outage of the majority's store.

**Cost.** The majority is not ready until the partition heals.

**Test.** `ElectionTest.aControllerThatAloneCannotWriteTheRollPassesTheOfficeOn` and `ElectionFaultsTest`.
