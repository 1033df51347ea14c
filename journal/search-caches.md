# What a search can reuse

This is the design of 0.1.0. [counting.md](counting.md) and [best-hits.md](best-hits.md) say what is kept beside it for large shards.

Every shard changes every second, and a thousand queries make up half the searches. A cache that a refresh empties still helps the
most popular ones, and anything else must be kept for each segment.

| Kept | Key | Outlasts a refresh | Share of the heap |
|---|---|---|---|
| Parsed bodies | The bytes | Yes | 1/128 |
| Compiled requests | Body, index, mapping version | Yes | 1/64 |
| Matches of frequent filters (Lucene's cache) | Segment, query | Yes | 1/24 |
| Decoded terms of facet fields | Segment, field | Yes | 1/64 |
| Whole results, with their rendered hits | Body, shards | No | 1/32 |

A search takes its views and judges their freshness before it looks in the result cache, and uses an entry only if the checkpoints
are the same. So a cached answer needs no rule of its own for staleness, tokens or going backward. The checkpoints are in the value
and not the key. In the key, they would make a popular search look new to Caffeine's admission policy every second, and leave dead
entries behind. A request that reads `now` is never kept.

Each segment's best hits are not kept. BM25's statistics change with every checkpoint, so an old segment's scores and even their
order change too. For sorts by field it would be sound, with spare hits to cover deletes. It has not been tried. Keeping each
segment's term look-ups was, and gained nothing.

Terms are counted by each segment's own ordinals, straight into one map for the node. Shard-wide ordinals would have to be rebuilt
every second.

Bodies, plans and results are kept only for a body that has come twice. [search-bottlenecks.md](search-bottlenecks.md) says why, and where the
time goes.
