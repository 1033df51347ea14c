# How sources are stored

Three quarters of updates read a 2 KB source back, and every search fetches ten. Lucene packs sources into 80 KB blocks
and must unpack a dictionary and part of a block for each, which took 260 µs a search: as long as the search itself.

`ListingShardBenchmark`, 200,000 listings, 600 refreshes of 62 updates. Thread CPU on a busy shared machine; runs side by
side differ by about 5%. Sizes include deleted documents and so depend on where the merges stood.

| Stored as | Fetch of 10 hits, µs | 62 lookups, ms | Indexing, ms | Merging, ms a refresh | Shard, MB |
|---|---|---|---|---|---|
| Lucene's default | 261 | 2.4 | 5.6 | 22 | 476 |
| LZ4, each document alone | 72 | 1.1 | 5.9 | 19 | 557 |
| **LZ4 alone, from 4 KB only** | **40** | 0.8 | 5.0 | 14 | 633 |
| Not compressed | 25 | 0.8 | 4.9 | 12 | 654 |

In an earlier run, 16 KB blocks of plain LZ4 fetched no faster than the default (258 µs against 262) and were no smaller.

We chose the third row. It spends a third more disk than the default, and CPU is what the targets count. It is nearly as
fast as no compression, and an index of large documents, where compression pays best, still gets it. The generated words
compress less than real text probably would, so the disk cost may be higher on a real catalog.

The first version compressed every document alone. We expected unpacking 2 KB to be negligible, but it takes about 5 µs,
and a merge of segments with deletes packs each document again.

Binary doc values were rejected unmeasured: each iterator allocates a buffer as long as the segment's largest value, so
one huge document would tax every fetch.

The id, routing key, version, sequence number and term are one stored field before the source, so a get or a hit is one
read. Doc values for sorting by `_id` cost nothing that we could measure (13.8 ms of merging against 13.2).
