# A node went on claiming a shard that another had long taken

**Found by** a review of `PartialStoreIT`, which had been changed to wait for green only after its fault.

**How it showed.** The store failed PUTs of owner records for one node. A new shard went to another after 4 s, but health stayed yellow for as long as the fault, and named that write. A test that waited for green passed only if it looked before the write was 3 s old.

**Cause.** A conditional write is sent until its condition decides it. One that always fails never gets that far. So the node kept its role for the shard, and with it its copy.

**Fix.** While a claim keeps failing, the node reads the record after each try. Bytes that are neither the old ones nor its own mean that it has lost, as they do after a 412. A try that lands later fails its condition.

**Cost.** One read for each failed try from the third. A store that is only busy gets none.

**Test.** `FailedPrimaryTest.aClaimThatKeepsFailingEndsOnceAnotherNodeHasTheTerm`. `PartialStoreIT.aNewShardLeavesANodeThatCannotClaimItAndTheOtherPrimariesStay` requires green under the fault again.
