# Gets from a copy

## Problem

Every get went to the primary, and waited there for the log's next slot, which shows that the primary has not been replaced. That took 95 ms where
OpenSearch takes 2.7, and 32 clients got 308 a second against its 8,181. `realtime=false` changed only which state was read. So product pages also
failed in an outage of the store, while searches went on under `search.default_max_staleness`.

## The floor

A get needs a seek in each segment's ids, one block of stored fields, and an HTTP exchange. Only the last takes more than some tens of microseconds. So
what matters is to add little to the HTTP exchange, and to keep every rule that searches have.

## Options

| | For | Against |
|---|---|---|
| A search with an `ids` query | No new message, so it works during an upgrade | An id can be in two shards under two routing keys, so a multi-get needs a search for each shard. Each hit is written as JSON and parsed again. Gets would count as searches in the statistics, the slow log and the warm-up |
| A call of its own, with its own choice of copy | The shortest path | The choice, hedges, silent nodes, tokens, ages and the last check before an answer leaves would all be written twice |
| A search whose shards each name ids | All of those rules come from the gatherer. One call for each node | A node of the last release would answer it with no documents, so it needs feature level 3 |

We built the third, and did not time the others. `ShardRef` has the ids, and `DocumentLookup` reads them on a search thread, since a cold page must not block a
network thread.

A multi-get fails by entry, which a search does only with partial results. But a search for partial results does not wait for a copy that is about to come, as that of a new index
is. So a multi-get first asks for all shards with partial results, and then for each missing one alone.

The default get, and a `terms` lookup, are unchanged. They see every acknowledged write.

## The check

`sluice check` sends one such get or multi-get beside each default get, with tokens and `max_staleness`. An answer names no checkpoint. So each rule for searches is turned
into the least sequence number that the copy must have had, and the document must be as of that number or a later one. That cannot show that a copy never goes backward, or
that one shard's entries come from one checkpoint. Both rest on code that searches share.

## Measured

One node with a 1 GB heap, the store and the clients shared three cores of a busy machine. Each cell has three alternated rounds of
`bench/feeds --size quick --store-latency none -- --parts pages --short 20000`, all with `realtime=false`.

| | Before | After | OpenSearch 3.5 |
|---|---|---|---|
| One client's get, p50 in ms | 99.8, 100.0, 100.2 | 0.96, 0.46, 0.82 | 0.59, 0.48, 1.46 |
| Gets a second from 32 clients | 321, 322, 321 | 6,977, 11,310, 8,288 | 6,846, 8,746, 9,119 |
| CPU for each of those, ms | 1.60, 1.25, 0.84 | 0.15, 0.11, 0.14 | 0.22, 0.16, 0.15 |
| A multi-get of 50, p50 in ms | 98.0, 99.0, 99.1 | 3.5, 1.9, 2.5 | 4.4, 3.9, 3.6 |

On the standard store the node made under one request for each thousand of those gets, which are its usual reads of the head and the catalog.
