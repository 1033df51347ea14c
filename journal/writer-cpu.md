# Where a writer's CPU goes

## Problem

400 shards and 1,200 replicas on one 32-core machine could not take 25,000 updates/s. With 16 nodes the cores were full (29 for the nodes), acknowledgments queued for half a minute, and freshness p99 was 1.59 s. With 8 nodes, and so two writers, it took 15,800 a second with a third of the cores idle, and freshness p99 was 4.3 s. Both were `b6017b0`, with 1,000 listings a shard.

## The profile

One writer with 24 shards at 1,500 updates/s, 20 s of JFR samples:

| Share | Work |
|---|---|
| 61% | Merges, of which **38 points were look-ups of norms** |
| 20% | Applying writes, three quarters of it analysis and inversion |
| 9% | Flushes |
| 3% | The S3 client |

We had expected the S3 client and the per-refresh flush to lead. Lucene's postings writer asks for the norm of every posting, with a fresh iterator for every term. When every document has the field that is an array read. When one does not, the norms are stored sparsely and each look-up scans a block from its start. Here the benchmark's marker documents lacked the text fields; in a real catalog any optional field does the same.

## Change

`HeapNormsPostings` reads a field's norms into a byte array before its postings are written. The files are the same. It costs one byte a document during a merge.

## Not tried

Three quarters of updates change a price or a stock count, and each indexes the whole listing again. Doc-values updates would avoid that, but those fields are also points, and replicas would need the updates shipped as deletes are.
