# Facets in one trip to memory, and what did not help a shard of 31M

Counting was 30% of a search-box search [on 31M listings](one-pass-search.md#on-31m-listings), and we wanted 0.3 ms of the mix. **It went from about 1.0 to 0.6 ms in the rig, so that is missed.**
We also tried three things that were expected to gain much: category order, fewer segments, and keeping more for repeats.

Figures are CPU ms from `bench/search-box-rig --items 31000000` with a heap of 8 GB, 30% repeats, and 62 updates for each 400 searches of the mix. Each is the second of two equal phases, **run once**, on a virtual Ice Lake
with 20 to 40 runnable threads on 32 cores. The same code moved by a fifth between moments. A part's time is its share of a profile times the search's time. The machine has no performance counters, so cache misses are inferred.

## The roofline

Three quarters of all counted matches belong to searches that have over 100,000, which is still only one listing in 100 to 300. A loop in C read one word each from 500 MB:

| ns a match | 2,000 matches | 20,000 | 200,000 |
|---|---|---|---|
| Huge pages | 19 | 15 | 13 |
| The same by vector gathers; with prefetches | 22; 19 | 15; 13 | 13; 14 |
| Pages of 4 KB | 75 | 77 | 37 |

A step on a count in the first cache takes 1 ns, and a match takes six to ten. So with one trip a match costs about 25 ns. The mix has 13,000 a search, of which kept counts spare a third: 0.2 ms, before any fixed cost.
But keywords took two rows and the price a column, which made 2.6 trips.

## What each change gains

Faceted searches alone, which are 38% of the mix. The first and third rows gave the same checksum of answers.

| ms a faceted search | All counting | Reading rows | Numbers | Steps on counts | Beside that, `in_stock` |
|---|---|---|---|---|---|
| Before | 2.69 | 0.94 | 0.66 | 0.34 | 0.23 |
| Less work around the counts, and booleans from the last checkpoint | 2.15 | 0.81 | 0.53 | 0.32 | 0.003 |
| **And one row of 128 bits, with the price** | **1.62** | 0.56 | 0.19 | 0.30 | 0.004 |
| *3M listings of real product text, after 200,000 updates:* before | 0.69 | 0.17 | 0.14 | 0.07 | 0.06 |
| After both, with the same checksum | 0.55 | 0.16 | 0.05 | 0.08 | 0.003 |

The standard traffic is unchanged. On `bench/thin` with 4M listings and no repeats, side by side, facets with words took 13.3 and 16.6 ms before, and 13.2 and 16.7 after. Those without took 5.2 and 6.2, and then 5.2 and 6.4.
With a heap of 600 MB on 4M listings, a faceted search took 2.63 ms against 2.47 before, with the new code for matching as well. The model found none wrong of 600 answers there, and of 1,500 on real product text.
Nested facets were tested for their answers, and not timed.

**Around the counts.** Hash tables, and listing and copying counts for each tier of segments, were a fifth. An array now begins after a twenty-fourth as many steps as there are terms, and not a half. Its best terms are found in one scan.
A kept count is a list and not a table. Tiers are measured from the largest segment, since a fixed boundary at 1M documents had cut this shard in two.

**The price in the row.** [We had left it out](facet-rows.md#rows) because an amendment would copy rows. It need not: the row keeps the old code and gets a bit, in place, which sends every reader to its own checkpoint's column.
Bits are only ever set, so all checkpoints share the rows. A segment whose every price is amended costs what it did before, and 2 ns more.
Keywords of up to 25 bits in all keep their short row, which the standard traffic reads by vectors. Rows stay within 64 bits once columns take a quarter of the heap. On this shard they take 500 MB in place of 380.

**Booleans.** The first search after each refresh decoded both terms of `in_stock` from the files, and laid every amendment over them: 33 ms a refresh, and growing with the shard's age. Now it copies the last bits, in segments where one changed.

**Empty slots.** Half of the slots for tags and colours are empty, and each step on the one count for those waited for the last. They now take sixteen spare counts in turn. In a loop by itself, four slots of tags took these ns a match:

| As before | Listing the full slots first | Two slots in a loop | **Spare counts** |
|---|---|---|---|
| 5.3 | 7.2 | 5.2 | **3.4** |

In the mix the steps went from 3.0% of a search to 2.9%, which is within the noise. Counting a field of four terms in a register took 1.1 ns against 1.7, and was not built.

**Marking.** The caches of this shard pass 35% of the heap, so G1 marked all the time: 7% of the process. Where the young generation is small, marking now begins at up to 60%, and took 2%. Caches that fill their five eighths would bring it back.

Of the 0.6 ms that are left, 0.24 is the one trip, at about 27 ns and not 15. Steps are 0.11, numbers 0.04, new arrays 0.03, choosing buckets 0.04 and corrections 0.02.

Two wrong answers never left our hands, since `CountingTest` caught both at once. A kept count lost its list once its corrections became an array. And a batch read its rows for one number before the next number had set its bits.

## Category order

| The mix, side by side | First phase | Second | Reading rows |
|---|---|---|---|
| By seller | 7.96 | 4.60 | 0.27 |
| By category | 7.59 | 4.61 | 0.14 |
| *Before these rows, and before filters were noted beside postings:* by seller; by category | 9.37; 7.56 | | |

The order gained a fifth while searches read many places for a match, and we cannot measure a gain now. So no index got one by default. [In fewer and larger segments it does gain](large-shards.md).

## Fewer segments

The rig's `--merge-to 15` merged the eleven smallest of a load's 25 segments, which hold 7M listings. That took 185 s of CPU with the start of the process, or up to 15% of what loading them does.

| Segments from the load, beside the small ones of updates | First phase | Second | Starting scans, % | G1's marking, % of the process |
|---|---|---|---|---|
| 25 | 7.45 | 3.73 | 13.8 | 7.2 |
| 15 | 7.09 | 3.80 | 13.4 | 4.2 |

We had expected 40 µs a segment, or a tenth. What looked like the cost of entering a segment is mostly the first use of a term, which follows its postings. A run of hours, where that is over, might show a gain.
[A patch](patches/merge-short-documents-more.patch) merges short documents more often, since their updates have bytes to spare: a load's piles once more, into 2 to 3 GB, and small segments at the least rent. It passes its unit tests and never ran on a real load.

## Repeats

| ms, by the total of hits | Under 1,000 | To 10,000 | To 100,000 | More | All |
|---|---|---|---|---|---|
| With facets: the first time; again | 3.6; 1.9 | 5.4; 3.0 | 9.2; 4.1 | 26; 5.0 | |
| Without, where totals stop at 10,000 | 2.3; 1.4 | 3.3; 2.2 | 5.5; 3.2 | | |
| The mix | | | | | 4.5; 2.3 |

**So a repeat costs half, and is not nearly free.** Counting is the least of it. With three quarters repeating, ranking was 36% of a search, listing 27%, fetching 9% and correcting counts 1%.

Weighed by their matches, 35% of the large counts were found kept, 47% were of a new query, 17% of a known query with other facets, and 1% had been evicted. None was too old to correct. So more room would gain nothing in the first minutes,
and keeping each facet apart 0.05 ms at most.

## Huge pages and the collector

| The mix, in two pairs on the same four cores | A search | Reading rows |
|---|---|---|
| G1 on huge pages, which is what a heap of up to 8 GB gets | 3.74; 4.03 | 0.25; 0.27 |
| ZGC, which a larger one gets, in the first pair | **4.95** | 0.44 |
| G1 without huge pages, in the second | 4.68 | 0.47 |

**So a full-size node's searches cost a third more than these figures**, and about half of that is the size of pages. ZGC's heap is shared memory, which gets huge pages only if the host's `shmem_enabled` allows it.
A node now asks for them where it does. This machine does not, so that was never run.

## Next

1. Keep each request's last sort key or score, start the next ranking just below it, and rank again if the page comes out short. That is exact with no log of changes. By estimate it gains 0.06 ms of the mix, and keeping the finalists too twice that.
2. Time ZGC with huge pages, and G1's pauses with a heap of 24 GB under this traffic. Full-size nodes have more to gain there than from anything else here.
3. With 62 updates a second and no searches, a node took 47 ms a second compiling, 37 in its fibers and the S3 client, 11 patrolling files, 8 flushing, 5 applying writes and 5 as the controller. That was two minutes after a load. None of it was changed.
