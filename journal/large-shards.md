# Laying out a large shard for its searches

A search-box search on 31M listings cost 3 ms of the whole process. The target is 2 ms, and a tenth of the release's, which is 1.7. [Thirty small changes](switched-by-lot.md) had gained 2 to 3%, so we changed where the listings lie.
**In the rig that took a third off, which would make about 2 ms. The tenth is probably still missed, and so is an eighth of OpenSearch's on shards of 2M.** [docs/performance.md](../docs/performance.md) has the figures of real processes.

Unless a row says otherwise, figures are CPU ms from `bench/search-box-rig --refresh-every 400`, with 30% repeats, for searches 24,000 to 36,000 of a run. The two sides of a row shared four cores of a machine with 20 to 60 runnable threads.
**Each pair ran once.** The rig's digests of their answers were equal in every pair that we compared, which is all but the one for one seller.

## The profile

| % of the rig's samples | 25 segments | 4 | 4, in category order |
|---|---|---|---|
| Listing matches, with finding terms | 20 | 17 | 15 |
| Ranking them | 13 | 12 | 11 |
| Counting facets | 15 | 15 | 12 |
| Of that, reading rows | 5 | 5 | 3 |
| Fetching | 5 | 5 | 4 |
| The search threads, over the thread that makes searches and reads answers, whose work is the same in all | 5.4 times | 4.5 | 4.0 |

No part leads, and most wait for memory: for a term's objects in each segment, and then for a cache line and a page for each match. So only a change that reaches all of them could gain a tenth.
[The floor](switched-by-lot.md#the-profile-before) of the mix is under 1 ms. In the last column, a repeated search with under 100 matches took 0.7 ms against its floor of 0.35.

## What each change gains

| Change | Shard | A search, before; after | The whole process |
|---|---|---|---|
| **4 segments in place of 25** | 31M | 3.63; 2.79 | −22% |
| **That, and category order** | 31M | 3.22; 2.10 | −35% |
| So the order by itself | 31M | Not run side by side | −17% by those two rows. A search gains 10% by the profile's last row |
| The order by itself | 3M of real product text in 2 segments, three in ten by any word and three in ten boosted; searches 18,000 to 27,000 | 1.66; 1.52 | −9%, and every kind of words gained |
| The same, with the usual mix for one seller | | 1.12; 1.13 | +1% |
| **Finding a document from the last find** | 31M in order | 2.70; 2.61 | −3%. That loop fell from 8.8 to 5.7% of the shard's work |

The rig's shards were merged and sorted by a throwaway program. A real load leaves a few more segments, and its first 2.5M documents have no key, so it gains somewhat less.

| 18M listings, loaded by real processes on 16 cores of a quiet machine, once | A second | CPU µs each | Seconds to load; until merged | Segments |
|---|---|---|---|---|
| Joining piles | 61,500 | 170 | 293; 367 | 6 |
| That, and the learned order | 60,800 | 175 | 296; 355 | 7 |

The second then took 1.78 ms a search at 600 a second, with a p99 of 16 ms, and the model found none of 112 answers wrong. In its first 40 s after a restart, 97 searches failed. That was before the restart's new rehearsal, and we do not know whether larger segments make it worse.
A mistake in our script gave the other nodes the same ports, so it has no figure beside it.

## Joining piles

A load merges its flushes once, in [piles](parallel-load.md#piles) of at most 500, which for short listings is 650 MB.

| Option | Verdict |
|---|---|
| Piles four times as large | Not built. 2,000 flushes would wait, and every search and every new id would visit them |
| Merge once searches have paid for it | Not built. The merge costs 690 s of CPU, which 400 searches a second repay in half an hour, and a primary does not know its replicas' searches |
| Merge every load twice | No. Standard listings already upload 2.5 times their index, which is the limit |
| **Merge twice only documents of up to 768 bytes** | Kept. Four uploads of those are within an update's 3 KB |

A join begins during the load, whenever the piles pass half of the largest segment. The tiers never merge such a segment again but for its deletes. Only a load of that size starts one, so an upgrade brings no wave of merges, and an index that is already loaded gains only from `_forcemerge`.
**It costs 22 µs a listing, and one more upload of the index.**

A load's last pile also takes its first, small ones along, up to a third of the load. A shard of 2M should then have two segments and not five. At 40 µs a segment that is up to a tenth of its search, for 5 µs a listing. **Neither was timed.**

## A learned order

[We had built this](segment-layout.md#the-order) and left it out. Now `OrderTrial` tries each keyword on a merged segment of 100,000 documents, in about a second, and counts the bits that the gaps between each word's documents would take.

| Bits, over those of the order by seller | Category | Department | Brand |
|---|---|---|---|
| Invented goods | 0.80 to 0.84 | 0.84 to 0.87 | 0.98 to 1.01 |
| Real product text | 0.59 to 0.62 | 0.83 to 0.86 | 0.78 to 0.81 |

It must reach 0.9. The standard listings' words do not depend on their categories, so they should learn none. We did not time them.

- **Only a shard of 2.5M uses it.** On 4M invented listings the order had gained nothing, and on 3M of real text it gains 9%. The boundary is a guess between those and its cost to a load, which is 3%.
- **A shard whose numbers follow the order of writing learns none.** A log's messages cluster by service, but its searches ask for a range of time. That rule is tested, and was not timed.
- **Ordering sellers by their main category** would keep each in one run. It needs a table of all sellers on the primary, and a search for one seller lost only 1% without it. That was a filter on sellers of 60 listings on average. Earlier code lost a fifth on routed searches, and large sellers were not timed apart.

In order, a word's postings crowd into a few buckets of its directory, and each look-up bisected one. Ascending documents now go on from the vector that had the last.

## Wrong guesses

- **[An earlier try](one-trip-facets.md#category-order) found nothing in either change.** It went from 25 segments to 15 by merging the small ones, and tried the order on 25. In 4 segments a category's run is five times as long, and more lists are long enough for notes. We did not repeat those runs, so this is a guess at why.
- We expected 4 segments to gain 40%.
- Two profiles showed 4% in reading vocabularies, and we took that for a cache that is too small. A third, later in a run, had none: model codes are read once, after some 40,000 searches.

## Leads that stay unbuilt

The shares are of the profile in category order.

| Lead | Reason |
|---|---|
| Repeats nearly free across refreshes | A repeat still costs 0.6 of a first time: 1.45 ms against 2.37. Those that the node recognizes take 10% in the shard: 2.3 ranking, 2.3 listing and correcting lists, 1.2 counting large sets, and 1.8 in the collector and fetching. Exact answers need the corrections, the new segments and new scores, so we estimate 4% for one more cache |
| Facet rows beside a category's postings | Reading rows for browsing is now 0.8% |
| Keeping the matches of the words, apart from the filters | All look-ups of one word in another's list are about 3% |
| Small segments searched as one | Looking terms up in any segment is 1% |
| Denser postings, or outside the heap | The collector's threads take 5 to 8%, and decoding postings under 2% |
| A shared floor, and less than a page from each node | [7% of a node's work, for asking a fifth of broad searches twice](fixed-costs.md#asking-each-node-for-less-than-a-page) |
| Structures that the primary ships | [A replica builds them in 40 ns a listing](segment-layout.md#what-a-primary-ships) |
| G1 for heaps over 8 GB | **Its pauses are still not timed**: those were two of the nodes that our script failed to start. It could gain [a quarter](one-trip-facets.md#huge-pages-and-the-collector) on a full-size node, and is the first thing to do next |
