# Searches that waited for a token starved replication

**Found by** an independent review.

**How it showed.** With 11,000 such searches of 100 shards, a write to another index took 30 s and a healthy writer was deposed.

**Cause.** Each shard of each search started a fiber that polled under the lock of replication, and the search then went on under that lock.

**Fix.** A search waits for one shard at a time, and only for those that are behind. All waits for a shard share one fiber (`SeqNoWaits`), and the searches go on from a worker thread. The missing names of one bulk or multi-get, which each took a fiber and a thread, now share one read of the catalog.

**Cost.** None measured.

**Test.** `SeqNoWaitsTest`, `IndexResolverTest.theMissingNamesOfOneRequestShareARead`.
