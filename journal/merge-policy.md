# The merge policy, and where merges run

## Few segments beat cheap merges

A shard flushes some 60 documents every second. We began with a floor of 0.25 MB and ten segments a tier, which keeps
merged bytes low. Adding searches to the benchmark showed the price: each segment costs an uncached search 12 to 27 µs,
however small it is.

`ListingShardBenchmark`, 200,000 listings, `TieredMergePolicy`, thread CPU, 500 refreshes (600 for the last three rows,
which ran later on a busier machine). One large merge inside or outside the run moves the KB by hundreds.

| Floor, MB | Segments a tier | Segments | Routed text, µs | Filter and sort, µs | Merging, ms a refresh | KB shipped a refresh |
|---|---|---|---|---|---|---|
| 0.25 | 10 | 28.0 | 847 | 380 | 10.5 | 529 |
| 2 | 4 | 14.6 | 529 | 232 | 12.6 | 1,360 |
| 2 | 2 | 14.6 | 532 | 229 | 29.6 | 1,366 |
| 16 | 3 | 8.9 | 396 | 178 | 21.7 | 1,039 |
| **16** | **8** | **8.6** | **329** | **152** | **16.3** | **841** |
| 4 | 8 | 14.6 | 520 | 234 | 10.3 | 959 |
| 16 | 8 | 8.6 | 389 | 179 | 19.5 | 918 |
| 64 | 6 | 6.4 | 343 | 157 | 22.8 | 1,013 |

A floor of 16 MB with eight a tier, which is Lucene's default, makes searches 2.5 times cheaper for 6 ms more merging a
second. A higher floor gains little more. The cost is 60% more bytes, and a merged segment over 4 MB, too large for a
pack, about every 26 s on each shard in place of every 50 s with a floor of 4 MB.

## Our own scheduler

A merged segment waits in Lucene's warmer until replication admits it, which can take minutes. Lucene's scheduler stalls
flushes once enough merges are outstanding, and bounds threads for each writer, not for each node. Ours has three lanes a
node, by size, and a held merge gives up its slot. With one slot for small merges on four cores, 25 shards written flat
out showed twice their usual count of mappings, so merges were falling behind; that lane now has half the cores.

- A merge that is not admitted is marked as aborted, and the warmer returns. Any exception from a warmer closes the
  writer, except Lucene's abort exception, which leaves the segment's files behind.
- A writer that fails closes itself, and waits for its queued and held merges. It offers no hook for that, so each merge
  is a subclass that notices being aborted and leaves its queue or its wait.
