# Small gains in a shard, timed by lot

A search-box search on 31M listings cost 3.0 to 3.5 ms, and the target is 2. **That is still missed.** We found one real fault, in `function_score`, and otherwise only gains of one or two percent.

All figures are from `bench/search-box-rig --items 31000000 --refresh-every 400`, with a heap of 8 GB, 30% repeats and 25 large segments. They are the CPU of a search, from parsing to its answer.
The machine had 40 to 90 runnable threads on 32 cores, and the same phase of the same code took from 2.8 to 3.9 ms. Nothing here ran on real processes, beside OpenSearch, with nested offers or under the standard traffic.

## How to see one percent

Each change had a switch, set by one bit of a hash of the request. So half of one run's searches had it, all changes were tried at once, and the machine's moods fell on both halves alike.
A search's time was divided by the median of the 500 around it, and compared with the same search's in other runs. Later, two runs with opposite switches ran side by side. The errors below are one standard error.
We looked at about thirty switches, so one or two results of twice their error are chance. The method cannot time a change to what is *kept*, since the other half shares that.

## The profile before

Searches 20,000 to 33,000 of a run. The floor is 0.35 ms for a request, 25 ns for a counted match and 15 for a ranked one, and leaves out finding them.

| Matches | Share of the CPU, % | ms the first time | Again | Floor, about |
|---|---|---|---|---|
| Hits: under 100 | 10 | 2.2 | 1.3 | 0.35 |
| To 10,000 | 21 | 3.6 | 2.1 | 0.4 |
| More | 19 | 5.7 | 3.4 | 0.5 |
| With facets: under 100 | 11 | 3.5 | 1.8 | 0.35 |
| To 10,000 | 16 | 5.3 | 3.0 | 0.45 |
| To 100,000 | 11 | 9.3 | 4.4 | 1.7 |
| More | 12 | 26 | 5.4 | 8 |

| Of the work inside the shard | % |
|---|---|
| Sifting by clauses that have no note | 20 |
| Counting facets | 14 |
| Scores and sort values | 12 |
| Fetching and rendering | 11 |
| Making notes | 8 |
| Finding terms; decoding their postings | 5; 5 |
| Lucene's collector | 5 |
| Compiling the query and its conditions | 7 |

A run of 140,000 searches got no cheaper after its first 40,000. Its heap then held 4.4 GB, so the cache of terms was probably full, and first uses stay.

## What each change gains

| Change | Of the mix, % | Of its own kind, % |
|---|---|---|
| **A boosted search skips.** A count that had to reach zero first was never lowered, and the tests' lowered thresholds start it at zero ¹ | | Several words by OR: about −50. One word: about −35 |
| A boosted match's field is checked before its words are scored ² | −1.4 ± 0.7 | −3.6 ± 2.2 |
| Without grades, the bar's value is checked before the filters ² | −2.6 ± 0.7 | Boosted −6.1 ± 2.2, sorted −1.9 ± 0.7 |
| A range reads scattered codes in one loop, and not page by page | −1.6 ± 0.4 | |
| Known matches are scanned again only from 1,500 in a segment, and not 192; then only from 6,000 ² | −1.8 ± 0.5; −0.7 ± 0.7 | |
| Only lists of 1,024 postings have notes, and not of 256 | −0.5 ± 0.5 | |
| No impacts are read for a word that no match has | −1.1 ± 0.4 | Misspelled −4.6 ± 2.0 |
| A small `terms` filter stays in memory beside a fuzzy word. Rewriting had left it to Lucene | | Misspelled −6.7 ± 1.8, and with such a filter −32 ± 7 |
| An exact phrase is scored from impacts (`ListedPhrase`) | | −16 ± 2.5 |
| Grades are found by vectors, in three steps and not eight | Making them fell from 4.8 to 3.1% of the shard's work, by profile | |
| A clause pays toward its note only for the documents that reach it (`Sifting`) | Making those notes took 3.9%, and then 3.7: nothing | |

1. From separate runs, scaled by the kinds that did not change. The switches of the next two rows were on for part of the searches.
2. With three searches in ten by any word, and three in ten boosted.

The phrase's score was first taken from its *rarest* word. But Lucene counts by the first word's places, and `keyword_repeat` can put that word twice in one. `ListedPhraseTest` has that case.

## All together

Builds that differ only in these changes ran side by side on four cores, each pair with new searches. All 96,000 answers were equal.

| ms a search, before and after | The first 16,000 | The next 16,000 | The whole process in those |
|---|---|---|---|
| The usual mix | 6.19, 6.19 | 3.60, 3.53 | 4.58, 4.46 |
| The same, with another seed | 6.66, 6.49 | 3.75, 3.64 | 4.63, 4.53 |
| Three in ten by any word, and three in ten boosted | 9.52, 8.36 | 6.10, 5.28 | 7.14, 6.17 |

In the last, a boosted word went from 8.9 to 3.8 ms, and several by OR from 39 to 20. In the others, misspelled searches gained 14%, and phrases 6 and 11%.

**So the usual mix gained 2 to 3%, where its parts add up to about 8.** The parts overlap, and a search that does not make a note leaves that to a later one, which the lot counts as a gain.
In one more run side by side, the old limits for scanning again and for notes cost only 0.9% together, and the old way of paying for notes nothing.

## What failed, and wrong guesses

| Tried | Of the mix, % |
|---|---|
| [Reading a term's objects](patches/prefetch-terms.patch) for all segments at once, so that their cache misses overlap. We expected −4 | −0.4 ± 0.4 |
| A bare loop of reads before testing bits, which alone in a small program was a fifth quicker | −0.3 ± 0.4 |
| The same before finding postings in a list | +0.8 ± 0.4 |
| Keeping the listings of segments with 128 leading postings, and correcting more changes | +0.6 ± 0.6 |
| Listing at most 24,000 matches for facets; three times as many as now | +0.9 ± 0.5; −0.3 ± 0.4 |
| No helpers for facets; half the batch; arrays of counts sooner; windows of bits sooner; new bars less often | Each within its error |
| For a boosted OR, tiers by what one word can score | −0.6 ± 0.7 |
| Every boosted search by contenders, and none by passes. We left it out, since the standard traffic's common words were not timed | −1.4 ± 0.7 |

- **[Holding a merged segment's busy terms ahead](patches/merged-terms.patch) showed nothing.** On 4M listings, two fifths of the shard were merged after 30,000 searches (`--phases repeats,repeats,repeats,merge,repeats --merge-to 2`).
  The 4,000 searches before and after took 1.49 and 1.51 ms without it, and 1.43 and 1.46 with it, once each. Columns, norms and vocabularies already arrive ready, and postings are soon decoded. It was not tried on 31M.
- **Generational Shenandoah** gets huge pages where ZGC does not. Side by side with 10 GB, it took 3.1 ms against 4.3 in one phase, and 4.3 against 4.4 in the next; the whole process 4.2 against 5.3, and 6.1 against 5.5.
  A [report of crashes](https://github.com/adoptium/adoptium-support/issues/1386) on JDK 25 was also open, so the collector stays.

## Not built

- **Keeping a repeat's finalists or its bar.** All ranking in repeats was 2.9% of the work in the shard, and their listing 5%. A repeat costs half because parsing, fetching, the collector and rendering do not get cheaper.
  Only keeping whole answers would change that, and every refresh moves the scores.
- **Postings and notes outside the heap.** G1's threads took 2 to 5% of the process here. The gain would be for heaps over 8 GB, where ZGC has no huge pages.

## Next

1. Time G1's pauses with 24 GB on a quiet machine. If they hold, a full-size node gains [a quarter](one-trip-facets.md#huge-pages-and-the-collector), which is more than all of the above.
2. Bound a word's score by the frequencies and lengths that it really has. The bound is twice a usual score, and a boosted OR still costs several times a plain one.
