# Facets for the search box: rows, and the cold start

[The first design](counting.md) was tuned on searches with millions of matches and 2,000 brands. Shoppers' searches have a median of a few dozen matches, a mean of thousands, tens of
thousands of brands, and five or six facets. [docs/internals/counting.md](../docs/internals/counting.md) describes the result.

Figures are CPU time from `bench/search-box-rig --kinds text_facets,browse_facets`, on a virtual Ice Lake with 32 cores and 35 to 65 runnable threads. Variants ran side by side, **once each**
unless a row says otherwise. The same code differs by about 5% so, and by up to twice between moments, so compare only within a table. Nothing here was run on a real shard of 31M.

## The cold start

One match in a segment decoded and interned its whole dictionary. A column was packed only after searches had read as many values as the segment has documents, which narrow searches
take thousands of requests to do. The search that passed the mark packed it, others waited, and two idle minutes dropped it.

| Now | Why |
|---|---|
| A term is decoded when a match has it | The file's cost then follows the matches. We kept the cache, because `terms` under another bucket meets the same terms again and again |
| The first read has the field packed, on another thread | Waiting for a mark only makes sense when memory is short, so that rule now applies for two minutes after an eviction, and to a column that an amendment spoiled |
| A merged segment is packed while it is warmed | It uses the shard's recipes, so it needs no setting |
| No expiry | An entry goes when its segment closes, or the ledger needs the room |

| ms a faceted search. This step includes the rows | Before | After |
|---|---|---|
| 1M listings in 32 shards: the first 300 searches | 54.6 | 28.3 |
| The next 1,200 | 30.9 | 13.9 |
| 4M in one shard: the first 750 | 12.5 | 12.6 |
| Warm, two phases of 3,000 | 4.72, 4.23 | 4.37, 3.82 |

The rig has no warm-up, so its first phase is mostly code that is not yet compiled. On the large shard the dictionaries were too large to be decoded whole even before, and the packing is counted in the searches' time.

**What is left.** Packing the mix's keywords and numbers took 2.0 and 2.5 s of CPU for 4M listings in two runs, so about 17 s for 31M. Three fifths is keywords. It is spread over Lucene's iterators, with no hot spot:
fields of several values and numbers are each read twice. **A restarted node or a new copy therefore does not arrive ready.** It serves from the files until its packers are done. A shard of 31M
stays within twice its warm CPU over the first minute only if its searches take over 17 s of it anyway.

## Rows

A scattered match costs one trip to memory for each place that is read of it. Brand, category, condition, colours and price were six places, since a field of several values had its starts and its ids apart.

Keywords now share a row of up to 64 bits. A field of several values gets as many slots as nearly all documents need, so that counting it has no branch: three of 5 bits for colours. A last bit marks a document whose
further values are in a list. The rig's four usual fields take about 45 bits, and tags a second row. A batch reads each row once for all its facets.

A small program gave the roofline, over 31M documents with those five facets and nothing else:

| ns a match | 500 matches | 10,000 | 10,000 in runs of 8 | 300,000 | 300,000 in runs of 8 | 3M |
|---|---|---|---|---|---|---|
| A column for each field, colours in slots | 264 | 247 | 161 | 130 | 112 | 33 |
| **Rows of keywords, and a column of prices** | 137 | 128 | 68 | 80 | 61 | 26 |
| The price in the row too | 101 | 65 | 39 | 49 | 41 | 25 |
| The same in pages of 8 KB, which amendments could copy | 114 | 65 | 56 | 49 | 42 | 26 |
| *A second run, when memory was less busy:* | | | | | | |
| **Rows of keywords, and a column of prices** | 67 | 58 | 34 | 48 | 33 | 21 |
| Touching each line once before reading | 82 | 69 | 29 | 52 | 28 | 30 |
| Rows in one `long[]` | 55 | 45 | 29 | 38 | 27 | 21 |
| And prices in one `int[]` | 42 | 33 | 22 | 30 | 21 | 22 |

So on this machine the floor is about 20 ns of counting and 10 to 35 ns for each trip, and not the 5 to 15 ns that we had hoped for. At those rates, 25,000 matches of a faceted text search on 31M listings take about 1 ms,
and the 110,000 of a browsed category 3 to 5 ms, unless the index is sorted or the count is kept.

**The price is not in the row.** That was timed only in the small program. A price is amended, so its row would be copied with it: 256 KB for each changed page as pages are now, or smaller pages for all.
Ranges and sorts would still want the narrow column, so prices would be held twice, and 45 bits leave only 19. In the rig at 4M, reading prices is 4.5% of browsing with facets, which bounds the gain there. On 31M it should be a third of the counting.

## What each change gives

µs in facets alone: binding, counting and choosing buckets, with the matching of searches too broad to list. Each figure is the mean of 2,000 warm searches, by a clock put around those steps.

| | 4M in one shard | The same, sorted by category | 1M in 32 shards |
|---|---|---|---|
| Rows | 634, 604, 597 | | 751, 783, 799 |
| And ties cut by first bytes, and one check for sibling filters | 583, 559, 594 | | 692, 735, 716 |
| **And hash tables for longer, and fewer notes of use** | **559, 522, 560** | **515, 502, 477** | **640, 607, 646** |
| The last, with a row for each field | 681, 629, 643 | 598, 570, 544 | |

Against the old columns, counting keywords fell from 12.8% of a faceted search at 4M to 6.4%, by profile. The two changes in each of the middle rows were not timed apart.

- **Ties.** With few matches most brands have one document, and all that tied for the last place became strings and buckets. The dictionary now keeps each term's first eight bytes as a number, and only terms that can win on those are decoded. Terms that share their first eight bytes gain nothing.
- **Tables.** An array of 50,000 counts was made from 1,000 matches on, and scanned three or four times. A table now serves until it has taken half as many steps as there are terms, or holds a sixth of them.
- **Notes of use.** Caffeine records each read. A search of 32 shards made several hundred, and now records one in 32.

On `bench/thin` with 1M standard listings and no repeats, two short turns could not tell the old columns from rows: 6.3 and 6.0 ms against 6.8 and 5.8 for facets with words, and 2.7 and 2.6 against 2.9 and 2.6 without.
A longer turn of the whole mix gave 1.67 against 1.59, and text, which reads no rows, differed as much. Routed searches were not timed.

Every answer of the rig was checked against its model on 32 shards from cold, at 4M with OR queries after 20,000 updates, and on real words: 4,125 in all, and none wrong.

## The profile now

Browsing with facets at 4M takes 2.1 ms for a mean of 5,500 matches.

| % of the search threads | |
|---|---|
| Listing the matches | 20 |
| Reading rows | 8 |
| Reading prices | 4.5 |
| Hash tables; arrays of counts | 3; 2.5 |
| Adding up tiers, and copying a count to keep it | 2.3 |
| Choosing and writing buckets | 3.8 |

On 32 small shards facets take 0.6 ms for 840 matches, nearly all of it fixed: binding for each shard, and finding rows for each segment.

## Repeats

We left kept counts as they were. Lists of up to 16,384 matches are counted afresh, so a repeat is **not** nearly free:

| µs a whole search, at 4M, before lists of matches were kept | Under 200 matches | To 2,048 | To 16,000 | More |
|---|---|---|---|---|
| First time | 1,575 | 2,186 | 3,347 | 8,682 |
| Again | 1,311 | 2,015 | 2,997 | 4,522 |

Counting is a small part of the first two columns. Keeping counts from about 4,000 matches on would save a repeat some 0.7 ms, and cost each first search the tiers' 0.1 to 0.2. With a third repeating that is near a draw, so we did not build it.

## Wrong guesses

- We expected counting to be most of a faceted search. At 4M it was 17%, and matching twice that.
- We expected the ties to be a large cost. They and the shared filter together gave 4 to 8% of the facets' time.
- We expected that touching lines first would put more reads under way. It helped only where matches come in runs.
- Not waiting for columns mixed counts from files and from rows more often, which showed [an old wrong answer](bugs/unwanted-term-corrected.md).

## Next

1. Arrive ready after a restart: store a shard's recipes, and run them before it serves. Or ship rows of ordinals with a merged segment, which [did not pay](shipped-columns.md) for two fields but may for ten.
2. Time all this on 31M, where the cost for each match decides. Then try rows in one `long[]` (a sixth of the counting, for two fifths more memory), and the price beside them.
3. Count fields of a few terms by vectors. Four of the six steps for a match mostly add to the same few counters, and each waits for the last.
4. Bind once for all shards where no filter, script or clock is involved: about 4% on 32 shards. A kept count must still learn that the clock was read.
5. A heap of over 8 GB runs ZGC, for which `bin/sluice` asks for no huge pages. Scattered reads may pay for that. It was not measured.
