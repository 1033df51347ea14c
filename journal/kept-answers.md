# Keeping answers, and not their ingredients

At the real rate, a repeated search of a 31M shard cost 89% of a first one: 1,338 µs against 1,508. The caches of match lists and of counts kept up to 1 MB and about 35 KB for a search, so a repeat seldom found its entry.
One cache now keeps [three small parts](../docs/internals/searching.md#kept-answers) of each answer, and replaces both. **A repeat now costs about 55% of a first search, and the mix about 15% less.** We had hoped for a repeat to be nearly free, and it is not.

## Method

A rig in one process replayed 266,700 recorded searches of the search box, as one shard of 400 gets them, with 62 updates and a refresh for each 2,667. That is 100 s of a replica's life. It ran on four cores of a virtual Zen 5 machine, whose other
28 were busy with other work. The same build moved by a quarter between moments, so figures come from one run's profile, or from lots within one run. The hits, totals and facets of every search were compared with the old build's, and none differed.
The rig is [a patch](patches/replay-rig.patch).

## How much can be shared

Before any code, we asked of the recorded searches which had been seen before, under each key. The shares are of the cost, in the last 30 s.

| The same | With facets, 54% of the cost | Without, 46% |
|---|---|---|
| Body | 28% | 28% |
| Query, sort and `post_filter` | 38% | 40% |
| Query, first sort key and `post_filter` | 39% | **48%** |
| Query and set of facets | **34%** | |
| Query, and each facet by itself | 37% | |
| Query | 49% | 50% |

So the key is what a search matches, and a page is named by its first sort key alone. Later pages make up most of the difference from the body. Our guess had been 60 to 70%, since large categories are browsed so often. But countries, prices and colours split them.

## The design, and what it was chosen over

| Question | Choice | Why not otherwise |
|---|---|---|
| One entry for each shard, or for a call? | For the call | A node adds its shards up before it cuts a facet. With a head for each shard, a term that is in one head and not in another has no known count. A merge now costs the whole call one fresh search |
| Which segments? | Those with a 256th of their shard | Nothing can be taken out of a sum once its segment is gone, and smaller ones are merged too soon |
| The key | The compiled conditions as bytes, about 160 | Lucene's queries are many objects, and far larger. The request's text would miss `now`, new synonyms and a fuzzy word's spellings |
| Few matches | The list itself, up to 512 | Among few matches most terms tie at one or two, so no margin is left |
| A facet's margin | Every term above three quarters of the last shown count, and a bound for the rest | A fixed number of terms has no margin where counts are even |
| Terms | Their ids, with a weak reference to the dictionary | Strings would have to be made for terms that are never shown. The weak reference also replaced a sweep of the cache for each dropped dictionary |
| Finalists | Documents only, and any changed match is added whatever its key | Kept scores would be of different checkpoints. A superset needs no second ranking to stay right |
| Scores | A floor 0.5% below the last finalist, and a bound on how far statistics can have raised any score | The page's last score usually lies on a plateau, so the floor must be below a whole level |

A part takes 240 bytes as a list, 420 as a page and 1,280 as buckets, on average. Of 30,653 pages that were found, 820 did not reach far enough. None of 9,993 counts had spent its margin, and 18 of 37,700 rankings had too many ties to keep. These are of 50 s, so an hour may show more.

## What each part gains

Each query drew a lot that turned parts off, in one run. Figures are the time of its searches against that of the same searches on the old build, over that of the lot with all parts on. They are of three interleaved thirds of 50 s. They include the wait for a thread, so they understate.

| Without | More time |
|---|---|
| `cache.pages` | 15, 9 and 10% |
| `cache.counts` | 13, 13 and 13% |
| `cache.listings` | 5, 0 and 3% |
| All three | 14, 18 and 18% |

The rows do not add up, since each lot has other heavy queries. Keeping costs a first search 2 to 3%.

| Other traffic, old and new side by side, once | Before | After | |
|---|---|---|---|
| Half of the text as OR and a fifth under `function_score`, CPU ms | 3.48 | 2.58 | With [vectors](counting-by-vectors.md), and caches outside the heap |
| `bench/thin` on 3M standard listings, CPU ms | 1.08 | 1.06 | Facets with words took 3.5 and 3.8 |
| Routed standard searches, cores | 0.86 | 0.85 | One build, with the three parts off and on |

`cache.finalists` stays. It serves `hits.top_scores`, which makes no page of this kind.

## Why a repeat is not free

We replayed 21,000 searches again and again, so that nearly all were found. One took 0.55 ms. A search's code and data have left the processor's caches by the next, and this machine keeps a read from passing a write whose place is unknown.

| Part of it | % |
|---|---|
| Parsing, gathering, threads and writing the answer | 20 |
| Compiling the query, and finding its terms | 12 |
| Reading the page's sort values | 11 |
| Searches too cheap to keep, and misses | 13 |
| Correcting, and the small segments | 12 |
| Scoring finalists | 4 |
| Turning counts into buckets | 6 |
| Fetching; the collector and the compiler; the rest | 2; 8; 12 |

Only the sort values were one piece of work. `query.ties` merges the segments by their ordinals, which took them from 5.5% of the mix to 4.3. What is left is decoding a block of the dictionary for each hit. A cache of those texts might take 2% more.
We did not build it, since a full node reads one page of them for five shards.

## Mistakes

- **A quarter of fuzzy repeats missed.** Lucene gives a word's spellings in another order at each checkpoint. No answer was wrong, so only counting the misses showed it. Members of a condition are now named in the order of their hashes.
- A count that was made from the files, while a node was cold, stayed in strings for good. It looked each up at every use, for 1.7% of a repeat.
- The first limit on corrections was half of the search's postings. But a long list has notes, and by estimate a change costs as much as 16 of its postings.

## Measured, and not built

| Idea | What it could gain |
|---|---|
| Counts shared among searches with the same words or category, and other filters | Those searches are 19% of the cost. No sum serves another price range, and a copy of each list's rows would take gigabytes. We made [counting cheaper](counting-by-vectors.md) instead |
| Keeping each facet apart | 3 points of the faceted searches' cost in the first table, or 6 where a `post_filter` narrows them. That is about 2% of the mix, for five times the entries. It may be worth more where shoppers refine one search step by step |
| Keeping the matches of several words without their filters | Words that had come twice before, with other filters, are 5% of the cost |
| Finalists of a word or category without its filters | Such searches without facets are 9% of the cost, and would still pay half |
| A floor shared among nodes | By lot, pages of 9 hits took 3% less than whole pages, and pages of 2 took 6.5% less. A node's five shards already share a collector, so each is near the first, and a floor gives about 3.5%. It costs a round of calls, or [asking a fifth of broad searches twice](fixed-costs.md#asking-each-node-for-less-than-a-page). The total's limit is shared already |
| Batching searches that read the same lists | A search had a word or category in common with one of the last 2 ms for 1.3% of the cost, of the last 10 ms for 6.7%, and of the last 50 ms for 26%. Their filters differ, so only part of that is shared |

## Choosing a replica

We dealt the same searches out to three replicas, and counted those whose page and facets were known there. That is a count and not a timing, and each replica had a third of a real one's traffic.

| A replica is chosen by | Found | Words and categories that each reads | The busiest, over the mean |
|---|---|---|---|
| Load alone, or the client's zone | 23% | 23,700 | 1.01 |
| The body, as before | 35% | 21,100 | 1.01 |
| **The query** | **42%** | 20,600 | 1.02 |
| The words | 42% | 19,700 | 1.05 |

The query is as good as the words for answers, and needs no guess at which clause holds them. Waits still weigh the lots.

Choosing by zone would lose half of those answers. It could not keep all calls at home either, since a group's three replicas are in only two zones. But most calls are a relay's, and the gatherer is free to choose those. It now puts together the groups whose chosen replicas share a zone.
With 75 groups, **7.5% of relays' calls then cross zones, where two thirds did by chance**, and no search goes to another replica.

By the messages' formats, a call and its answer take about 2.3 KB, and a relay's 8.5. So a search sends about 65 KB across zones in place of 150. That is an estimate: no bytes were counted on a cluster. What is left is mostly each group's facets, which a relay passes on unmerged.
