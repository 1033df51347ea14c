# Cheaper loads

## Problem

Loading, reindexing and changing text took about as much CPU as in OpenSearch. The target is 0.6 of its CPU and 1.5 times its rate, for short listings and for those with descriptions.

## The floor

A short listing is 382 bytes, with 13 words and 18 other values. A long one is 1,670 bytes, with 241 tokens, prefixes and pairs included.
The floors are estimates, but for zstd's, which `zstd -b3` measured on the same listings. Beside them are µs in a profile of the node, after the changes below.

| Step | How we counted | Short: floor; now | Long: floor; now |
|---|---|---|---|
| HTTP, routing and the shard's turn | 2 ns a byte, and 0.5 µs | 1.3; 5 | 4; 7 |
| Parsing and finding the id | 3 ns a byte, and 50 ns a value | 2; 7 | 6; 20 |
| Analysis and inversion | 2 ns a byte of text, and 20 ns a token or value | 1; 10 | 8; 56 |
| Packing the log and the source | Twice, at 210 or 150 MB/s | 3.6; 6 | 22; 25 |
| Flushing | 20 ns a token, 100 a value | 2; 7 | 7; 40 |
| Merging once | The same, and half as much again | 3; 14 | 10; 66 |
| Uploads | 1 ns a byte | 1; 3 | 5; 15 |
| The collector and the compiler | | 0; 9 | 0; 40 |
| In all, with the rest | | 14; 64 | 62; 278 |

So we are 4.5 times the floor, and no step is over a quarter. The long ones' excess is mostly paid for each term of each flush: a second's listings share few words, and each is hashed, sorted, written, and then found again by the merge.

## What each change gained

These are shares of one profile before and one after, on a busy machine, so a tenth either way means nothing. The first profile lost a third of its samples, so the rows for deleting, comparing and splitting understate the cost before.

| Change | Where it shows | µs before; after |
|---|---|---|
| **Drafts take places.** One `geo_point` had sent the whole listing to Lucene's buffer. It came in one step with the first ASCII splitter and the next five rows | A long listing, all of the node | 546; 340 |
| The log of a load at zstd's level 3, not 5 | A long listing, by `zstd -b` | 30; 11, for 3.8% more log and 0.6% more bytes in all |
| Terms of up to 12 bytes lie in their slot of a draft's table | Not timed alone | |
| A replaced document is deleted by its place. Lucene sought its id in every segment, with no filter | Changing a short listing | 4.6; 0.9 |
| Deletes may reach 35% during a load, not 20% | Bytes to change a short listing; a long one | 1,570; 1,050 and 10,000; 6,000 |
| A source whose first difference is in a text is not compared member by member | Changing a short listing | 2.0; 0.1 |
| ASCII text is split without the standard analyzer | A long listing | 13.6; 6.5 |
| A batch of 64 tokens reads its slots first, so that the cache misses overlap | A long listing | 28; 17 |
| A flush gathers a field's terms in order before it writes them | A long listing | 27.5; 19 |
| A completion whose tokens follow each other needs no automaton | A long listing | 13.8; 5.5 |
| A short text that was measured keeps its tokens | A long listing | 6.3; 0 |
| A merge's inputs sink from their places in the heap of terms | Merging a long listing, alone, the median of four | 103; 89, which is within the noise |

**Ids.** A new id was tried against the filter of each of a pile's hundreds of flushes. One more filter for each 250,000 ids rules them out dozens at a time, for 1 MB in the account `writes.ids`. A prototype had cut a load of 7M from 122 µs to 92. We did not time it alone again.

The words are exactly the analyzer's. `AsciiWordsTest` tries every ASCII character between any two kinds, and every run of five kinds. `IndexedTokensTest` compares each shortcut with its analyzer, and `SegmentDraftTest` the segment with Lucene's.

## Measured

One shard of 5M short listings on eight cores of a quiet machine, in turn, by `bench/search-box --rounds 0`:

| | Listings a second | µs each, with merges |
|---|---|---|
| `29d3babb` | 56,922; 66,812; 62,522 | 110; 97; 104 |
| `ecc1654c` | 66,961; 68,344; 71,041 | 91; 89; 84 |

`bench/feeds --heap 3g -- --short 600000 --long 150000`, with each system on the same four cores of a crowded machine. Its load average went from 35 to 75, and the same build's CPU nearly doubled with it. Cells are three rounds.

| µs a listing | OpenSearch 3.5 | `29d3babb` | `ecc1654c` | Over OpenSearch's, by medians: CPU; rate |
|---|---|---|---|---|
| Load, short | 98; 98; 90 | 78; 70; 109 | 80; 72; 86 | 0.82; 1.06 |
| Reindex, short | 87; 90; 84 | 81; 90; 118 | 75; 87; 129 | 1.00; 1.33 |
| Change, short | 124; 138; 99 | 106; 130; 171 | 105; 105; 145 | 0.85; 1.03 |
| Load, long | 452; 445; 512 | 480; 627; 636 | 256; 383; 459 | 0.85; 1.08 |
| Reindex, long | 358; 392; 387 | 474; 589; 695 | 312; 375; 508 | 0.97; 1.24 |
| Change, long | 501; 576; 611 | 748; 917; 1,061 | 435; 501; 748 | 0.87; 1.01 |

**The target is missed.** Long listings take 0.55 to 0.65 of what they did. Short ones gained 15% on the quiet machine, and here nothing that shows. Only the quietest round's long load met the target, at 0.57 and 1.6.
Both of our builds suffered from the crowd far more than OpenSearch did, and we do not know why. A load's threads have a low priority, so other programs may displace them more. This comparison needs a quiet machine.

## What failed

**Merging postings in windows** ([windowed-merge.patch](patches/windowed-merge.patch)). A merge draws each posting from a heap of up to 500 segments, and we blamed that for its cache misses. So we read each segment's postings for 65,536 merged documents at a time, and ordered them by a set of bits.
Alone, a long listing's merge took 109 to 124 µs with it and 113 to 123 without, and a short one's 28 to 33 against 27 to 30. Most terms have one or two postings in a flush, so the cost is in opening them.

## What stands in the way

[A later round](loads-and-the-cache.md) took up the third of these, and the merge.

- **Flushes are small.** One of a second, from each thread, has a few thousand listings. Merging listings from flushes twice as large took a tenth to a sixth less. One draft for all of a shard's threads, divided by field, would give that.
- **The merge decodes what the same process encoded seconds before,** through checked reads. Keeping drafts until their pile would spare that, for a GB of heap.
- **A listing is parsed on one core and indexed on another,** as some fifty objects. Even counting them takes 0.8 µs. Parsing straight into a draft needs its sequence number to be filled in later.
- **The rate is not only CPU.** Twelve bulks in flight, each waiting for the log, kept four cores about 80% busy.
