# A primary whose disk hung kept its shard

**Found by** an independent record of the core under faults.

**How it showed.** Calls on one node's files blocked, while its process and network stayed well. After 700 s its shard's writes still got 429, beside two healthy replicas.

**Cause.** A primary gives up its shard only on an exception. A flush that never returns throws none, and the controller did not act on a primary that cannot publish.

**Fix.** Each node makes and deletes a small file once a second. After ten seconds with no answer it reports that, and the controller treats it as it does a writer that is cut off. Successors seal its log, which needs nothing of it. No message changed.

A forfeit would not do, since it first stops the primary, which waits for the same disk. Nor would a limit on the time to publish: a large flush, or a slow store, would then move a shard to a node that does no better.

**What remains.** A disk that hangs only for some files, or only for reads, is not noticed. Under a controller of 0.4.0 the node only counts as slow.

**Cost.** Four system calls a second, unsynced. A disk that stalls for over 10 s and then recovers costs a failover.

**Test.** `FailoverTest.aWriterWhoseDiskHangsIsReplacedWithoutItsHelp` and `DiskPulseTest`.
