# A feed with a wrong date format ended a node, and again at each start

**Found by** an independent test of the core, which sent bulks with 95% bad items to the indices of 160 shops.

**How it showed.** The node ran out of its 512 MB heap, and so did each restart with no traffic.

**Cause.** A batch's receipt held up to 300 characters for each failed item, and is in the shard's manifest. No account counted it. It expired in the primary after a minute, but that was not worth a checkpoint, so a quiet shard's last manifest kept it for good, in every copy's heap.

**Fix.**

- A receipt keeps only its first 2,000 characters of reasons. Every status and type stays, and old receipts are cut as they are read.
- Dropping over 4 KB of receipts is worth a checkpoint.
- The account `writes.receipts` counts them, in the primary and in its last manifest. Batches get a 429 while it is full, and those of over 16 writes from three quarters.

We weighed compressing the writer's state. It would need a new format, would not help below that level, and reasons that quote random values would defeat it.

**Cost.** If a batch's answer is lost, as in a failover, its later failures get a general reason. Each batch updates one more account. A replica's manifests are still not counted, but hold at most a sixteenth of the heap of each writer that it follows, for about a minute.

**Test.** `ReceiptsTest`.
