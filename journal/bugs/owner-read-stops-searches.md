# One unreadable owner record stopped the searches of a writer's other shards

**Found by** an independent test of the core.

**How it showed.** Every copy that followed the writer refused searches after 10 s.

**Cause.** The next read of a head waited for all the reads of owner records that the last had led to.

**Fix.** Each such read has a fiber that nothing waits for, and a copy has at most one.

**Cost.** None.

**Test.** `StuckWorkTest.anOwnerRecordThatCannotBeReadStopsNoOtherShardsSearches`.
