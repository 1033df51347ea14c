# What a search costs besides its matches

Half of a search box's searches match under 100 listings, so fixed costs lead on all but the largest shards. We profiled one real node under `sluice bench search-box`, with 62 updates a second and 30% repeats.
It shared four cores of a busy machine with its store and the generator. **Every figure is from a single run.**

| % of the process, before | 1M in 32 shards, 300 a second: 4.4 ms each | 4M in 2 shards, 600 a second: 2.7 ms each |
|---|---|---|
| Matching, ranking and facets | 44 | 43 |
| Of those, compiling conditions for each shard | 16 | 6 |
| Fetching and rendering hits | 4 | 7 |
| Compiling the query, opening the shards | 4.5 | 4 |
| The rest of the search threads: reducing, answering, sleeping | 6 | 10 |
| Network threads, parsing included | 12 | 14 |
| Compilers | 8 | 8 |
| Collector | 8 | 5 |

The floor for a request is about 0.15 ms, and on 4M we spent about 1 ms. No method of that has over 1.7% of the process, as [search-path.md](search-path.md) also found.

## One entry for a term in all shards

On 32 shards, the cache of terms had 712,000 entries and was full at 1 GB. A search looked each term up once for each shard, which was 10% of the process, and copied its array whenever the checkpoint had changed.

Now a segment has a `Seat` while it is open, and a term has one array for all of an index's shards on the node. What lies in a seat names the seat, so a number that is used again cannot show a closed segment's postings.
A search finds each term once (`Glossary`). We did not build one index in memory for all small shards: scores need each shard's statistics, and amendments each segment's.

## Fetching

- A fetch carried the whole body. Its node parsed and compiled that again, and took it for a repeat, so it also kept the body. A fetch now carries only the options that say what a hit shows, unless highlights, explanations, scripts, collapsing or inner hits need more.
- A thread keeps one JSON generator for its hits, and a source filter is compiled once for a search. Filtering had cost more than half of what reading did.
- A search's options no longer record their values, which only mappings read.

None of these was timed by itself. By the profile, the last two can gain 3% at most.

## Asking each node for less than a page

[patches/less-than-a-page.patch](patches/less-than-a-page.patch) asks each node for twice its even share of the page and six hits more. A node whose last hit makes the page is asked again, at the same checkpoints and without facets.
The patch has never been compiled. We measured what it could gain on 4M listings in 2 shards, and **left it out.**

| Question | Method | Answer |
|---|---|---|
| What does a node save? | Searches with no sources that count to 500, as one of 75 nodes gets them. Whole pages and 7 hits took turns, on a busy machine | 1,629, 1,324, 1,499, 1,472 and 1,289 µs against 1,525, 1,349, 1,356, 1,258 and 1,199, so 7% |
| How often is a node asked again? | The 718 of 3,000 first pages that had 1,000 matches, with their sellers dealt out to 75 nodes | 21%. With half a page from each node it was 3%, and with listings dealt out by id none |

A seller's listings lie together, so a fifth of broad searches would wait in a second queue, and fail if that is full, to save 7%. We did not measure a real node's 155M listings, where a higher bar may skip more.

Nodes share no floor either. It would have to come from an earlier round of calls, which every search would wait for. The limit on the total has been shared since [whole-catalog.md](whole-catalog.md).

## Afterwards, on 32 shards

This build also has the new postings, facet rows and scheduler, so the gain is not these changes' alone. A test suite ran on all cores during its turns, and the turns did not alternate. The model found none of 237 answers wrong.

| | CPU, ms a search | p50; p99, ms |
|---|---|---|
| 300 a second, before, in the second minute | 4.41 | 4.7; 52 |
| After, in the second minute, beside a build as well, with 2% refused | 4.15 | 35; 575 |
| After, in the sixth minute | 3.94 | 3.8; 47 |
| 50 a second, after | 9.2 | 9.7; 42 |
| 50 a second, OpenSearch 3.5 in its fourth minute | 46.0 | 21; 159 |

That is a fifth of OpenSearch's CPU, where the target is a sixth, and each kind took 0.15 to 0.31. Sluice had by then answered three times as many searches, so it was the warmer. The cache of terms held 585 MB.

## Left to do

- Time a search over several nodes.
- The bounds of a `range` facet are parsed again for each shard, and a lone node encodes its facets only to decode them.
- [long-texts-apart.md](long-texts-apart.md) has what is left of a routed search. Its smaller changes hardly reach the search box: on 4M listings, side by side on a busy machine, it took 2.88, 2.82 and 2.72 ms against 2.92, 2.92 and 2.71.
