# Sorting segments by routing key

97.5% of searches name one seller, as routing key and as a filter. Years of updates scatter a seller's listings over a
segment, so such a search decodes a block of postings, norms and doc values for nearly every document that it visits.
Sorting by the key puts them side by side. The key's hash serves as well as the key, and merges without term dictionaries.

`ListingShardBenchmark`, no caches, sources compressed one by one, thread CPU. Each pair ran side by side.

| Listings | Sorted | Text, µs | Filter and sort, µs | Facet's query, µs | Whole catalog, µs | Index + flush + merge, ms a refresh |
|---|---|---|---|---|---|---|
| 200,000 | no | 389 | 179 | 244 | 581 | 33.3 |
| 200,000 | **yes** | 303 | 140 | 190 | 473 | 37.2 |
| 700,000 | no | 714 | 318 | 449 | 1,329 | 32.9 |
| 700,000 | **yes** | 554 | 254 | 358 | 1,030 | 37.0 |

Searches take about a fifth less, for 4 ms a second on the primary, nearly all of it in the flush. That pays from about
60 uncached searches a second on a shard, and the standard traffic brings 600. So we sort.

We had guessed at several times faster for routed searches and no change for the others. Both guesses were wrong. Most
of a routed search is the fixed cost of entering each segment (see merge-policy.md). Whole-catalog searches gained as
much, in all five pairs that we ran, and we have not found out why; categories follow sellers in this data, which may
explain some of it.

An index can now [name an order](segment-layout.md#the-order) that comes before the key.

Documents without a routing key keep the order in which they were written. Not measured: a shard larger than memory,
where sorting should help most.
