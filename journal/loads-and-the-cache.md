# Loads, and what they wait for in memory

## Problem

[Cheaper loads](cheaper-loads.md) left short listings at 0.85 to 0.90 of OpenSearch's CPU, and long ones at 0.66 to 0.73. The target is 0.6, at 1.5 times its rate. That entry's floor still holds: 14 µs for a short listing, and 62 for a long one.

A profile by lines showed the same thing in most steps. One load of an array took 25 to 35 ns, even where the array had 200 KB. On a shared machine a core's cache does not stay its own, so the cost is in waits for memory that do not overlap.

## A leak came first

The collector took 7 µs of a short listing in the first load, and 53 of a long one a few minutes later. A histogram showed two million answers to gets, which were 1.5 GB.
All reads shared one `HoldLimit`, and each had hung itself on that limit's last call, which never comes. So every default get stayed in the heap, and so did every document that a reindex read. No release had it. Part of the old figures was this leak.

## What each change gained

These are µs a listing in profiles of a crowded machine, so a tenth either way means nothing.

| Change | Where it shows | Before; after |
|---|---|---|
| **A write is drafted as it is decided**, sixteen at a time, and gets its number in its turn | Adding a short listing | 9.8; 5.2 |
| Its Lucene documents are counted by the thread that parsed it | The same listing, in the shard's turn | 0.8; 0 |
| **A merge decodes each input ahead**, maps a batch of doc ids in one loop, and sorts a term's postings by radix | Merging a short listing's postings | 8.6; 4.8 |
| A merge notes once which segment each document comes from, and keeps a column as a flat array | Merging its doc values | 5.5; 2.7 |
| A keyword's postings and a number's points share the array of its doc values, and terms are sorted by radix | Flushing it | 8.1; 5.8 |
| Edge n-grams and shingles are cut from ASCII words, with no analyzer | A long listing spent 7.7 there | Not timed alone |

The first row came with that sharing and with a splitter of ASCII that has no branch for each character. In one thread, with no other core between parsing and adding, those two gave 7.0; 5.4.
The merge's rows are of one load each, which may have merged a listing a different number of times. Side by side in one thread, merging twice, a short listing took 20.2; 14.2 and a long one **97; 92**. A long listing's merge is over half Lucene's own writer.

A custom analyzer with only the standard tokenizer, `lowercase` and `asciifolding` now takes the standard one's shortcut too. A text of over 1,024 characters had been analyzed twice under it. No benchmark has such a field.

### Drafting ahead

| Option | Verdict |
|---|---|
| One draft for each shard, divided among threads by field | Not built. On four cores a flush has about 10,000 short listings already. It would matter with many threads on one shard |
| Flatten a document's fields into one array as it is parsed | Not built. It adds a pass, and the array still changes cores |
| **Add it to a draft at once, and confirm it later** | Built |

A batch is decided before it is known to fit the log, and a flush may come between. So a pending block is left out of the segment unless it is confirmed, and a write whose draft was flushed is indexed again. That is at most one batch for each flush.

## Measured

`bench/feeds --heap 3g -- --short 400000 --long 100000 --merge-wait 12s`, at the commit "Measure a source's strings eight bytes at a time". Both took turns on the same four cores of a crowded machine, which the client and the store shared. No answer was wrong.

| | OpenSearch 3.5, µs | Sluice, µs | By medians: CPU; rate | On cores of their own, at once |
|---|---|---|---|---|
| Load, short | 113; 99; 101 | 79; 67; 66 | **0.66; 1.34** | 0.68; 1.41 |
| Reindex, short | 87; 80; 86 | 81; 66; 73 | **0.85; 1.38** | 0.82; 1.68 |
| Change, short | 137; 135; 125 | 97; 99; 94 | **0.72; 1.25** | 0.61; 1.48 |
| Load, long | 616; 579; 561 | 261; 289; 293 | 0.50; 1.68 | 0.60; 1.27 |
| Reindex, long | 477; 487; 486 | 277; 253; 243 | 0.52; 2.07 | 0.59; 1.82 |
| Change, long | 633; 644; 686 | 329; 324; 321 | 0.50; 1.75 | 0.56; 1.62 |

The last column is from another machine, on which two more clusters were being fed meanwhile.

**Long listings meet the target, but for one rate on that machine. Short ones miss it.**

Against release 0.5.0, `304a5b24` finished two rounds while the machine ran the whole test suite, at a load average of 100 to 150. **A load of short listings gained only a tenth there.**

| | The release, µs | `304a5b24`, µs | The release, a second | `304a5b24`, a second |
|---|---|---|---|---|
| Load, short | 94; 88 | 81; 82 | 33,582; 34,149 | 38,483; 33,783 |
| Change, short | 149; 168 | 112; 108 | 23,130; 19,659 | 31,261; 28,268 |
| Load, long | 572; 567 | 349; 306 | 5,927; 5,880 | 9,461; 10,914 |
| Change, long | 768; 738 | 383; 303 | 4,471; 4,979 | 9,753; 11,969 |

One shard took 4.8M short listings at 50,600 a second on those four cores, for 71 µs each with its merges. That was one run. Looking for ids was 2.1 µs of it and merging 15, so size changes little.

## Wrong guesses

- **Decoding ahead gained nothing at first.** The look in the map of doc ids stayed inside the decoding loop, where each wait held up the next. It was a fifth of that merge's postings until it had a loop of its own. The [windowed merge](cheaper-loads.md#what-failed) probably failed for the same reason.
- We took 1,000 bytes uploaded for a short listing to mean two merges. It is one: a shard packs no source until it has 100,000 documents.
- We had blamed the rate on waits for the log. The four cores are 85 to 95% busy, and the rate halves while a pile is merged.

## What stands in the way

[The next round](short-listings.md) took up the first two of these.

The profile of the large load is flat: merging 15 µs, deciding 10, adding 9, flushing 9, zstd 6, HTTP 4, the collector 3, the compiler 2, uploads 2.

- **A small load is partly its start.** In the fifth load of a process the compiler still took 4 µs of a short listing, and Lucene's own buffer 2 to 4, before the shard counted as loaded.
- **Reindexing finds each match again by its id**, which with the job's own work is 7 µs. Reading by doc id needs a view that is held, and a check that the match has not changed.
- **A source is packed twice,** for the log and for the segment. Once would need the dictionary in the bucket before the log.
- A later first pile would raise the rate of a short load and save no CPU. We left it, since [larger merges are spaced out](parallel-load.md#piles) once a load has met the store's cap.
