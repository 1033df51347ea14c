# What each cache gains

Searches had 14 caches, each added with a measurement of its own day. Later work, above all the [notes beside postings](beside-postings.md), took over the searches
that several of them served, and nobody had timed them again. With [a switch for each](search-planner.md) that became cheap. Three are now deleted.

## Method

Turning a cache off for every other request would halve the traffic that fills it. Running each search twice would let the second find the first's work in every other
cache. So each *variant* had a whole set of caches of its own, in one process and on the same readers. For each second of traffic came 62 updates and a refresh, and then every
variant ran that second's searches, in a shuffled order. Two variants had everything on. Their mean is the base, and each lay within 2.3% of it.

The figures are the search threads' CPU, from parsing to the found hits, with no fetch and no collector. After ± comes the standard error of the seconds' paired differences. Each
figure is one run of 5 to 90 such turns, on four cores of a busy machine. All variants' hits and totals were compared, in 2.7 million pairs, and none differed.
The rig is [a patch](patches/cache-gains-rig.patch). It stands in for the cache of results with a map that lasts one checkpoint.

| Traffic | Shard | Searches for each refresh | Base, µs |
|---|---|---|---|
| Search box, counting to 10,000 as a lone node does, or to 533 as one of many | 12M listings | 2,667 | 792; 763 |
| Search box, at lower rates | 12M | 1,000; 700 | 681; 1,004, since that run was short and not yet warm |
| Standard, whole catalog | 8M, thin | 133 | 1,809 |
| Standard, 97.5% routed | 8M, thin | 2,000 | 346 |

Caches were sized for a heap of 6 GB. A real shard has 31M listings, and was not used.

## More CPU without it, in percent

| Cache | Search box | Standard, whole catalog | Standard, routed | Where it does best | Verdict |
|---|---|---|---|---|---|
| `rows` | 346 ± 18 ¹ | | | Browsing with facets: 825 | Kept |
| `terms`, with the three that hang on it and `norms` | 123 ± 7 ¹ | | | | Kept |
| `postings`, with `notes` | 118 ± 5 ¹ | | | | Kept |
| `columns` | 76 ± 6 ¹ | | | Browsing: 152 | Kept |
| `notes` | 32 ± 2 | | | Browsing: 69 | Kept |
| `vocabularies` | 11 ± 2 | | | Text: 22 | Kept |
| `counts` | 0.7 ± 1.5 | 46 ± 2 | | Standard facets without words: 354 | Kept |
| `results` | −0.5 ± 1.6 | | 20 ± 4 | | Kept |
| `bodies` | 3.3 ± 1.9 | | 12 ± 5 | Routed sorts: 20 ± 2 | Kept |
| `finalists` | −0.8 ± 1.7 | 6.6 ± 1.0 | | Standard text: 13 | Kept |
| `norms` | 2.7 ± 1.6; 0.5 ± 1.3 | | | Text: 5 and 4 | Kept |
| `facet_terms` | 0.8 ± 1.9 | | 0.0 ± 3.0 | Routed `terms` in the order of a metric, with a `cardinality`: 63 ± 3 | Kept |
| `filters` | 0.3 ± 1.6 | | −1.6 ± 2.6 | Routed, excluding 2,000 terms: 10 ± 2 | Kept |
| `listings` | 0.3 ± 1.8; 1.4 ± 1.9 | 1.6 ± 0.7 | −1.8 ± 3.1 | Later pages: 5 to 14 | Kept, after a try without it |
| `totals` | 0.4 ± 1.6 | 1.2 ± 0.8 | | Standard sorts: 2 | **Deleted** |
| `walks` | 1.6 ± 1.7, with 5 hits in 132,000 searches | −0.2 ± 0.7 | | One sort of the whole shard, repeated: from 88 µs to 320 | **Deleted** |
| `plans` | −0.5 ± 1.6 | | −4.7 ± 3.0; sorts alone −3.7 ± 1.9 | Routed, excluding 2,000 terms: 17 ± 3 | **Deleted** |
| Everything: plain Lucene | 966 ± 31 ¹ | | | | |

1. From the short run, whose caches were still filling, so these understate.

## Why these three

None saved 2% of any mix. What their loss costs is in the last column but one, and is the price of about 580 lines and a hundredth of the heap.

- **`walks`** once saved standard sorts 72%. A pruned scan of a category's notes now takes those, and a walk ran for 22 of 19,500 searches. Without its cache, a sort of the whole shard still costs less than an average search.
- **`totals`** answered 39% of the standard whole-catalog searches, but counting 10,000 matches from postings in memory is nearly as quick. It needs a limit of 2,000, which a shard among many seldom gets.
- **`plans`** cost more than it saved on short queries: weighing an entry walks the query, and few entries are used again. With it went the rule that ran a search again if its kept plan turned out to read the clock.
  It paid only for a long list of terms that repeats with the whole body. Keeping the sorted list by itself would serve more of those.

`listings` gains as little by this table, so we [deleted it too](patches/without-listings-cache.patch), and took that back. Without it the standard whole-catalog mix was 3 to 5% slower than the release in three runs, and with it level.
That is twice what the table says. It may cover for `totals`, since each was timed with the other on; we did not time the two off together. It was hit by 23% of search-box searches at the lower rate, which is most repeats, and still saved only 1.4% there: listing is no longer what a repeat spends its time on.

`norms` gains little when warm. We kept it because its work is in building impacts, when a node is cold or short of room, which these runs mostly leave out.

## Wrong guesses

- We expected to delete `finalists`, which the search box hardly uses. But the standard text is an OR of common words, and there it saves 13%.
- We expected `counts` to matter to the search box. It was used by 1,710 of 52,000 counts. Most count a short list, which is never cached.
- We expected `filters` to speed up a prefix in a routed search's `post_filter`. That costs 35 ms with it and without: the cache declines a filter that is far costlier than the rest of the search, and the prefix lists all its matches for a few candidates.

## Before and after

The release and the new code ran side by side as separate processes, with the same searches. Figures are CPU ms for a search of the mix. The search box's checksums of answers and scores were equal in each pair.

| Rig | Release | Now | Without `listings` too |
|---|---|---|---|
| `bench/search-box-rig`, 12M listings, 20,000 searches after as many to warm up | 1.552 | 1.560 | |
| The same, with half of the text as OR and a fifth under `function_score` | 1.974 | 1.901 | |
| As the first, with other searches | 1.592 | | 1.588 |
| `bench/thin`, 8M listings, 80 or 90 seconds of traffic after as many | 1.849 | | 1.934 |
| The same, with a second seed | 2.022 | 1.983 | 2.084 |
| With a third | 1.857 | 1.897 | 1.929 |
