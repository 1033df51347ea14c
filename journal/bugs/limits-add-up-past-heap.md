# Uses that were each within their limit ended a node together

**Found by** a review of the design, and then by trying it.

**How it showed.** A node of 512 MB with a full catalog and many wide segments ran out of heap under searches of many indices and large requests.

**Cause.** Each of those had a limit of its own, and the limits came to 195% of the heap.

**Fix.** They are accounts in [one ledger](../memory-ledger.md), whose root refuses at three quarters of the heap.

**Cost.** Such a node has less room for requests, and answers more of them with a 429.

**Test.** `MemoryLedgerTest`, two cases in `CrowdedCopyTest` and one in `SchemasTest`. Eight fail if the root never refuses.
