# A node went on claiming a shard that another had long taken

**Found by** a review of `PartialStoreIT`, which had been changed to wait for green only after its fault.

**How it showed.** The store failed PUTs of owner records for one node. A new shard went to another after 4 s, but health stayed yellow for as long as the fault, and named that write. A test that waited for green passed only if it looked before the write was 3 s old.

**Cause.** A conditional write is sent until its condition decides it. One that always fails never gets that far. So the node kept its role for the shard, and with it its copy.

**Fix.** Any conditional write that keeps failing reads its key before each try. If the key has been written, that counts as a 412, and the bytes say who won. If the read fails too, the write goes on.

**Cost.** One read, of at most about 0.5 s, before each try after the third failure. A store that is only busy gets none.

**Test.** `StuckConditionalWriteTest`, `FailedPrimaryTest.aClaimThatKeepsFailingEndsOnceAnotherNodeHasTheTerm`. `PartialStoreIT.aNewShardLeavesANodeThatCannotClaimItAndTheOtherPrimariesStay` requires green under the fault again.
