# One pass for a search box

A shopper's search names no seller, so it reaches every shard, and the target is a tenth of the release's CPU. [best-hits.md](best-hits.md) had made searches cheap that match very much,
by skipping. A search box's seldom do: on 4M listings half match under 100, and the mean is about 2,500. There was nothing to skip, and we paid for preparing to.

Figures are CPU ms a search from `bench/search-box-rig`, with updates running and no repeats unless stated. The machine had more runnable threads than cores, and the same run varied by a third.
So the builds that a row compares ran side by side on three cores, and only their ratios mean much. Runs of a few thousand searches end before the JIT compiler does.

## The profile before

Percent of the search threads on 4M listings in one shard, where the mix took 4.0 ms.

| | % | Why |
|---|---|---|
| Copying and checking blocks of the files | 30 | Part of the rows below. Since cured for busy bytes, by itself |
| Filling windows of bits | 22 | Each clause cleared, filled and counted 4 KB for every 32,768 documents, however few matched |
| Checking a country in doc values | 17 | A scattered read for each candidate |
| Passes for the best scores | 16 | They read postings again for each pair of words, and the total then read them once more |
| Lucene's collectors | 10 | The keyword that breaks ties was looked up for every document that led for a while |

On 1M listings in 32 shards the mix took 12.7 ms. Text took three times what browsing did, and a misspelled search 142 ms.

## The design

1. **Postings are held in memory** (`HeldDocs`): as bits if a document in 64 has the term, and else as a list. A term is decoded once searches have spent as much on its file as that takes. This one rule
   gives broad filters as bits, common words as bits, and rare words with nothing to open.
2. **Frequency and norm lie beside each posting** (`HeldImpacts`), in two bytes. We chose that over a field's norms in memory, where each score would still need its block of frequencies and a cache miss.
3. **The rarest clause leads** (`Scan`). It lists 2,048 documents, and the other clauses sift that array, the rarest first, then ranges, then a phrase's positions. A segment that lacks a required term costs one read.
   Windows remain for when every clause is common.
4. **One list serves hits, total, post filter and facets** (`Shortlist`). It is simply begun, and given up once its first 2,048 matches promise more than 4,096 and one document in 256, or twice that with facets.
   Only then do the passes and walks of best-hits.md run. Document frequencies could not decide this beforehand, since a query's words are far from independent.
5. **Lucene's collector sees only finalists** (`Finalists`): those whose first sort key can still be on the page at the end. Ties, later keys and paging thus keep their one implementation.
6. **A field's terms are held too** (`Vocabulary`). A Bloom filter rules a term out of a small segment. A misspelled word's neighbours are found by comparing lengths and sets of letters, and then by Myers's
   bit-parallel distance, with no automaton.
7. **The list is kept** (`KeptListings`). A later page or a repeat asks only about the documents that the segment's change log names.
8. **Where passes cannot skip, every match is scored in the same pass**, if they are under an eighth of the shard. That is so for a later page by score, and for thousands of equal scores under a tie-breaker.

It replaced the old shortlist, which only a filter could lead, `ValueBar`, the check of keywords in doc values, and the lists that only totals kept.

## What it gains

The parent commit already checks busy bytes once, and counts facets from rows. Totals, facets and hits were equal in every pair.

| No repeats; 30% repeats | Parent | Now |
|---|---|---|
| 4M in one shard, three pairs | 4.64; 3.77 | 2.33; 2.06 |
| | 5.02; 3.93 | 2.23; 2.03 |
| | 4.59; 4.10 | 1.71; 1.72 |
| 8M in one shard | 6.83; 5.10 | 2.83; 2.24 |
| 1M in 32 shards, no repeats: with updates; without | 15.7; 14.6 | 3.3; 4.0 |
| 500,000 listings of real product text, a fifth by any word and a fifth boosted | 2.63; 2.83 | 1.77; 1.44 |
| `bench/thin`, 2M standard listings: whole-catalog; routed | 1.30; 0.45 | 1.11; 0.34 |

In `bench/thin` a look-up by id, which hardly changed, moved by 15% too. So that row shows only that the standard traffic is no dearer.

## Each by itself

One part was switched off, beside a run with all of them.

| Without | 4M in one shard | 1M in 32 shards |
|---|---|---|
| Held postings, for matching | +42% | +11% |
| Held frequencies and norms | +2% | |
| The one list | +26% | +34% |
| Finalists | +15% | |
| Vocabularies | | +86% |
| Kept lists, on 8M: the mix with repeats; its later pages | +1%; +16% | |

Frequencies and norms show nothing in 6,000 searches. Reading them in is 3% of that profile and scoring from them 2%, so they can pay only in a longer run. Steps 3 and 8 were not timed alone.

## The roofline

The work that grows with the shard is bound by cache misses, of which a core overlaps about ten. We take 2 ns for a leading posting and each clause that sifts it, 10 ns to rank a match, and 15 ns to count its facets.
Leading postings are taken as five times the matches, with two clauses. A request's parsing, fetching and rendering take 0.3 ms. These floors are estimates.

| 8M listings | Share of searches | Mean matches | Floor | Measured, before steps 7 and 8 |
|---|---|---|---|---|
| Hits, under 100 matches | 27% | 16 | 0.35 | 1.4 |
| Hits, 100 to 2,000 | 18% | 640 | 0.4 | 2.0 |
| Hits, 2,000 to 10,000 | 9% | 5,100 | 0.5 | 2.7 |
| Hits, more | 9% | | 1 | 4.7 |
| Facets, under 100 | 19% | 15 | 0.35 | 2.2 |
| Facets, 100 to 2,000 | 11% | 620 | 0.4 | 3.1 |
| Facets, 2,000 to 40,000 | 7% | 10,400 | 0.8 | 5.4 |
| Facets, more | 1% | 103,000 | 5 | 15 |

That is three to eight times the floor, on shared cores with the compiler still at work. Searches with under 2,000 matches are over half of the CPU: on this catalog what is left is mostly fixed costs.

The profile on 8M is flat. Listing took 20%, scoring 5, reading sort values 3, the collector 3, expanding misspellings 2, walks 2, fetching 7, compiling the query 4 and counting facets, before they had rows, 24.

## What failed, and wrong guesses

- We expected intersections to be the cost, and had planned to cache the conjunction of a country and "in stock". All tests of bits together are 3 to 4% of a search, so that was not built.
- We planned one dictionary for all small segments. With the Bloom filters, look-ups are 10% of a search of 32 shards.
- Splitting a small `terms` filter into terms took it out of the claims on memory, which `SearchMemoryTest` caught. A search now splits 96 terms in a shard, and leaves the rest to Lucene.
- For an empty fuzzy word Lucene allows no edit, which `NeighboursTest` showed. That word, and one of over 64 characters, are left to Lucene.
- Searches for *any* word gained least: 8.1 ms became 5.9 on 4M, with `function_score` on three in ten. Many pass the list's limit, and the passes still read the files.
- We expected kept lists to make repeats nearly free. Listing is only a fifth of a search, and a repeat still scores, counts and fetches.
- A phrase that began with a stop word [failed](bugs/phrase-after-a-stop-word.md).

## Tests

`RandomSearchTest` sends a search box's shapes through deletes, amendments, paging and post filters, with and without the lowered thresholds, and compares with plain Lucene bit for bit.
`NeighboursTest` compares 1,000 fuzzy words with Lucene's choice. `KeptTotalsTest` failed when we made a kept list ignore amendments.
The rig checked every answer against its brute-force model, on 32 shards and on real product text.

## On 31M listings

[Real processes](search-box-benchmark.md#earlier-figures-of-040) took 0.39 of the release's CPU at 80 searches a second, and 6.2 ms a search at 400. The target is 2 ms, and the floor 0.6 to 1.8. The shard was in the order of routing keys, in 39 segments.
This is a 20 s profile of the whole node at 400 a second, in percent.

| Where | % | Mostly |
|---|---|---|
| Listing matches | 28 | `HeldDocs.siftByBits` 6.5, `seek` 3.8, `MatchBatch.add` 3.4, `Packed.keep` 2.7 |
| Counting facets | 30 | `Packed.gather` 8 with sort values, `fetched` 2.9, `countSlot` 2.1 |
| The rest of a shard's search | 17 | Sort values 3.6, misspellings 2 |
| Outside it | 25 | Fetching, HTTP, updates and compilers |

Unlike on 8M, scattered reads lead. So category order, which gained nothing on 4M, is the first thing to time here.

The first minute is no better than the release's for its slowest searches, and some outlast the 10 s for which their copy was known to be fresh. A restarted node packs rows and holds postings only once they are asked for, and all at once. We did not profile that minute.

## Next

1. Make a restarted node and a new copy arrive ready, and time category order on 31M. The list's limit and the share up to which all matches are scored are reasoned, and not tuned.
2. A merged segment arrives with nothing held. Its terms are read from the file until they are due again, and the search that decodes a term of millions waits for that. `LiveSegment.keepReady` could do it ahead.
3. A misspelled search costs four to five times the mean, for the up to 50 terms that each word stands for. Their statistics could come from the vocabulary, so that only the rarest word's are looked up.
4. A phrase's positions are read to match and again to score. `function_score` reads its values from the files, and the passes their postings.
5. On 32 shards, compiling conditions for each shard is a tenth of a search, mostly a cache look-up for each term in each shard.
6. Shards on different nodes share no floor and no count.
