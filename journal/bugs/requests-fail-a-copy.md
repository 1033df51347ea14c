# Requests under way made a copy fail to open

**Found by** reading the memory ledger.

**How it showed.** In a test, a copy got "no more are opened" on a node that had room for it as soon as its requests had ended.

**Cause.** The room for segments was what all other accounts left at that moment.

**Fix.** If only requests are in the way, the copy waits for them. No large request is let in meanwhile, since the node is over its line for those. The test of the known issue asked that a copy just take their room, but requests do fill it, so that could end the node.

**Cost.** If they still hold it after 5 s the copy fails as before, and that much later.

**Test.** `CrowdedCopyTest.aCopyWaitsForTheRoomThatRequestsUnderWayHold`, `MemoryLedgerTest.aShardWaitsForTheRoomOfRequestsUnderWayButForNoOther`.
