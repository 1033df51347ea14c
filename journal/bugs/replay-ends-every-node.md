# Acknowledged writes ended each node that replayed them

**Found by** an independent test of the write path.

**How it showed.** Texts of 430 KB in an n-gram field were taken one after another by twelve shards. After a kill, every node that took those shards
ran out of memory, at each start.

**Cause.** All shards replayed at once, on all cores, measured their work in source bytes, and flushed only after 8 MB of it.

**Fix.** A replay meters each document as a write does, but has no limits. One that passes 1 MB waits in `ReplayRoom` until no other such is under way
on the node, and counts against the budget, so that requests are refused in its place. Lucene's buffers are checked after each megabyte that may
have gone into them. That check used to flush one shard and return, which let several threads all pick the same one; it now goes on until the node
is within its limit.

**Cost.** Large documents are replayed one at a time on a node.

**Test.** `WriteMemoryTest.aReplayFlushesEachLargeDocumentBeforeItTakesTheNext`.
