# Notes beside postings

A search-box search on 31M listings should cost 2 ms, which leaves about 0.6 for finding, scoring and ranking its matches. After [one pass](one-pass-search.md) that part took nearly half of the process.
**This work took about a third off it, and missed the 0.6 by far:** it is still two thirds of a search that takes 4 ms on a crowded machine.

Figures are CPU ms a search from `bench/search-box-rig`, with updates and no repeats. The machine had 15 to 110 runnable threads on 32 cores, and the median text search of 4M listings, with 27 matches, took 0.8 ms on it.
Builds that a row compares ran side by side, **once each**, unless it says otherwise. Every pair of the rig had the same checksums of hits, totals and facets. Nothing here was timed on real processes, beside OpenSearch, with nested offers or for routed searches.

## The profile before

Percent of the search threads on 31M listings in 25 segments.

| | % | Why |
|---|---|---|
| Listing matches | 33 | A scattered read for each leading posting and each of country, stock, deletes and price |
| Scoring | 8 | Every match was scored, by finding it again in each word's list |
| Misspelled words | 7 | With a heap of 7 GB or less, their vocabularies also pushed each other out and were read again, which this table leaves out. Such a search then took 100 to 200 ms |
| Sort values | 5 | A scattered read for each match |

## The roofline

A small Java program on huge pages, over 31M documents with uniform postings.

| ns to test a posting against bits | 20,000 postings | 100,000 | 500,000 |
|---|---|---|---|
| One of two much-used filters: in a loop; by vector gathers | 7.7; 4.3 | 4.2; 2.1 | 2.2; 1.4 |
| One of sixty | 21; 11 | 9.6; 5.1 | 2.1; 1.5 |

| ns to find a posting in another list | 20,000 in 400,000 | 20,000 in 100,000 | 100,000 in 100,000 |
|---|---|---|---|
| From the last find, as before | 23 | 9.4 | 9.6 |
| A block of 32 at a time | 15 | 6.0 | 4.0 |
| **Two-byte postings with a directory** | 8.5 | 4.4 | 5.5 |

The mix has 116,000 leading postings and 33,000 matches. At two or three tests a posting and 15 ns a match, the best of these loops still come to over 1 ms. So the reads had to go, and not get quicker.

## The design

1. **A list is two bytes a posting** (`PostingList`), with a directory entry for every 6 to 12. A look-up is one vector comparison that does not wait for the last.
2. **A term that leads keeps notes in the order of its postings** (`PostingNotes`). For a filter that is a bit each: a term, a few terms, a phrase, a nested clause or being live. For a field of numbers it is a byte each (`Grades`),
   which serves any range and either order of a sort. `NotedLead` combines them 64 postings at a time, and looks up only the documents whose grade straddles the end of a range. A note is made once searches have spent about as much without it.
3. **Notes are never corrected.** Each such term has one more bit a posting, set when its document is deleted or amended (`Touched`), and those documents are looked up. Bits are only ever set, so searches at different checkpoints share them with no copy.
   Once the look-ups have cost as much as the notes did, the notes are dropped.
4. **The bar is a condition** (`Ranking`, `Contenders`). Once a page is full, its last score or value becomes a condition that is scanned in the query's place: "the title has this word with a short enough text, or has both words", or
   "the price's grade is at most this". A `field_value_factor` becomes a least value of its field. Ties and later pages stay with `Finalists` and Lucene's collector. The total is counted apart, up to its limit.
5. **Model codes are held apart from words** (`Vocabulary`). A term with three digits is over two edits from any word without one, and such terms are most of a large catalog's. Words that the largest segment has are compared only there.
6. **Norms are held** (`HeldNorms`), and lists of over 131,072 postings are decoded off the search's thread.

## What it gains

| | Before | After |
|---|---|---|
| 31M, a heap of 6 GB, searches 24,000 to 36,000: misspelled words | 218 | 15 |
| The same: all others, in searches 12,000 to 24,000; 24,000 to 36,000 ¹ | 4.8; 6.1 | 4.3; 3.8 |
| The same by profile: this part, against the facets, fetching and planning beside it | 3.5 times | 2.2 times |
| 3M listings of real product text, three in ten by any word and three in ten boosted ² | 3.24; 3.16 | 2.83; 2.68 |
| 4M after 20,000 updates, with a heap of only 600 MB ³ | 2.88 | 2.96 |
| 4M with AVX2 alone: the mean; the median | 1.81; 1.24 | 1.65; 1.33 |
| `bench/thin`, 4M standard listings: text; sorts; facets with words; without; the mix ² | 2.60; 1.04; 9.5; 4.0; 2.92 | 2.63; 0.69; 10.1; 3.5; 2.85 |

1. The old build fell behind, so the two met these searches at different moments.
2. Before the last two rows of the next table. The standard text's median rose from 1.3 to 1.7.
3. The whole process took 5.4 and 6.4. We then found that a vocabulary too large to hold was read again and again, and fixed that, but did not time it again.

## Each by itself

| Change | Gain |
|---|---|
| Notes and contenders, on 31M: the mix | 4.57 to 4.17 |
| The same: later pages; browsing; with facets; text; sorted text | −29%; −19%; −10%; −5%; +4% |
| The same in category order: the mix | 6.29 to 3.90. But misspelled words, which gained nothing above, differed by 30%, so most of this may be the machine |
| The directory | Timed only in the small program above |
| Codes apart: a misspelled search, in runs at different moments with 7 and 8 GB | 98 to 20 |
| Comparing a word once | From 3% of the search threads to under 1%, by profile |
| Held norms: making impacts | From about 2% to 1.3%, by profiles at different points of a run |
| A later page by score among very many matches goes by contenders, and not to Lucene | 4.5 to 3.2 on real text, timed with the first pages sent that way too |
| A boosted search asks more of the field where its words score little | About 5%, which is within the noise |

## What failed, and wrong guesses

- **We expected notes to take nine tenths off listing. They took about a quarter.** Reading them is as cheap as planned, at 1.6% of the process. But the traffic's tail is long: after 40,000 searches, sifting by clauses that have no note yet
  was 7.7%, making notes 4.9%, and finding and decoding terms 7.5%. A copy that takes thousands of searches a second gets further along that tail than these runs did, if its heap holds the notes. We did not see that state.
- **Memory seems to end the gain.** Finding and decoding terms took 3.5% with a heap of 8 GB and 7.7% with 6 GB, so there the cache was probably full. Of 700,000 held lists most are short ones, as of a misspelled word's neighbours, and
  a short list's directory, at 4 bytes for each 65,536 documents, is larger than its postings were. It was also counted twice in these runs, and no longer is.
- **Contenders do not replace the [passes](best-hits.md).** With every search of plain words sent that way, real text by any word went from 4.4 to 3.8, but the standard traffic's text cost about a tenth more. So the passes stay for first pages where over an eighth of a shard may match,
  and for terms that are not in memory. This is one route's extension, and no route was deleted.
- Vector gathers halve a test against bits, which would be 4% of this part. We left them out, since the Vector API is very slow until it is compiled.
- **The start is dearer.** The first 300 searches of a process took 29 ms for 25 on real text, and on 31M, at different moments, 94 for 65. A node's replay of searches should cover that, which we did not check.

## Tests

`BusyTermsTest` lets a few terms lead hundreds of searches through deletes and amendments, with points in time searched out of their order, and compares two pages of each with plain Lucene. We broke the code in seven ways, and it caught each:
notes used at an older checkpoint, amendments or deletes not marked, a bar one norm too high, a grade taken for sure, and a missing value overlooked in a sort or a function. `PostingListTest` covers lists of many chunks.

## Next

1. Give short lists no directory, and do not hold a misspelled word's neighbours at their first use. Such a search still costs four times the mean, for 50 terms a word in each segment.
2. Run 500,000 searches with a heap that holds every note, to see where this design ends.
3. Make the notes for the commonest filters when a list is decoded, or ahead for a merged segment. Today a merge drops them all.
4. A phrase's positions are still read twice, and Lucene's collector opens each sort field in every segment that has a finalist, which is 3% of the process.
