# A thousand deletes in each of a thousand shards ended a node

**Found by** an independent test of the core, with a `gc_deletes` of a day and a heap of 256 MB.

**How it showed.** The node ran out of heap while its ledger counted 26 MB.

**Cause.** A shard keeps its newest delete markers as objects until they come to 16 KiB encoded. That is 130 KB of heap, which no account counted.

**Fix.** The account `writes.markers` counts them. While it holds over 1/32 of the heap, a shard moves 32 or more to a file after each batch and before each checkpoint, so a takeover does too. Nothing is refused. When over 4 KB of them have expired, a quiet shard also publishes, so that its copies let go of them.

A lower limit for every shard was simpler, but would give all clusters more small files for the sake of those with thousands of shards.

**Cost.** More small files of markers on such a node. Each shard may still keep 31 markers, or about 5 KB, past the limit.

**Test.** `DeleteMarkersTest`.
