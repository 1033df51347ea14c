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

## The second profile

A quarter of the full load: one writer with 100 shards of 1,000 listings, three replica nodes, 6,250 updates/s, on 12 vCPUs of a busy machine. async-profiler, all four processes, 65 s after the traffic began:

| Share | Work |
|---|---|
| 20% | Merges |
| 18% | Applying writes |
| 13% | Flushes |
| 9% | The collector |
| 8% | The compiler |
| 5% | Replicas' writing and opening of files |
| 5% | Unmapping and deleting them, of which 2.6 points were the JVM stopping each thread in turn to close a mapping |

Nothing stood out any more, and allocation was as flat: 1.9 GB/s, with no site over 6%. One 30 s run for each row:

| Change | Nodes' cores | Freshness p99, ms | Acknowledgment p99, ms | Stored, MB/s | Requests/s |
|---|---|---|---|---|---|
| `09dc3a2` | 8.1 | 1,400 | 501 | 78 | 68 |
| [Refreshes in phases](refresh-phases.md) | 7.9 | 1,175 | 295 | 77 | 91 |
| No merges for deletes below the floor, and flushes unmapped in eights | 7.0 | 1,233 | 248 | 67 | 81 |
| The same with 4 GB heaps, 120 s of warm-up in place of 60, and no profiler | 5.9 | 1,129 | 249 | 66 | 82 |
| The same with G1 | 5.2 | 1,150 | 244 | 66 | 81 |
| `ece739d` with G1 and transparent huge pages, after 90 s | 4.9 | 1,202 | 243 | 66 | 81 |

- A shard of 1,000 listings passes Lucene's limit of 20% deleted every few seconds, and was rewritten whole each time. We expected ignoring those deletes to halve the bytes. It took off 13%: a flush of 62 listings is itself about twice their size, since nearly every term in it is new.
- G1 takes 12% less CPU. ZGC stays the default for the sake of search tails.
- We took 5.9 cores for a quarter to mean that the whole would fit in 32. It used 29 and never cleared the backlog of its cold start: vCPUs are slower when all are busy, and sixteen JVMs each compile the same code.

## Not tried

Three quarters of updates change a price or a stock count, and each indexes the whole listing again. Postings are 37% of the profile above, so avoiding that is the one large gain left. We weighed three ways, and later built [the second](amendments.md).

| Way | Against it |
|---|---|
| Lucene's doc-values updates | Each flush rewrites the field's whole column in every segment touched, and the fields are also points |
| An overlay of new values on old segments, shipped as deletes are | Points, sorting, sources and every per-segment cache must see it, and merges must carry it over. On 40 million items it helps only if it holds the 400,000 hot ones |
| Indexing at the refresh, so that only an item's last version is indexed | It gains only on tiny shards, moves the work into the freshness budget, and acknowledges documents that Lucene may refuse |
