# A node that had not joined acknowledged changes that it told to nobody

**Found by** an independent check of clients' records.

**How it showed.** An alias swap and a write block sent to a starting node were acknowledged, and the others wrote into the blocked index for up to 10 s.

**Cause.** Its layout was empty, and all of no nodes had confirmed.

**Fix.** An empty audience acknowledges nothing, so the call waits until the node has joined or its `timeout` ends. A layout that is only old has the same flaw, as it leaves out a node that has just joined. So a node confirms only to a sender that counts the same nodes as live.

**Cost.** A change that meets a join or a failure is told again after 500 ms.

**Test.** `BucketCatalogTest.aChangeIsAcknowledgedOnlyByANodeThatKnowsEveryLiveOne` and `MembersIT`.
