# Short listings: work that need not be done

## Problem

[The last round](loads-and-the-cache.md) left short listings at 0.66, 0.85 and 0.72 of OpenSearch's CPU for loading, reindexing and changing text, and at 1.25 to 1.38 times its rate. The targets are 0.6 and 1.5.

## Where the time went

These are µs a listing in profiles of the whole process, every thread included, from the start of a feed of 400,000 until 12 s after its last merge. Each is the second round after the warm-up, on four cores that the client and the store shared.
The floors are [the earlier estimates](cheaper-loads.md#the-floor). *After* was taken while the tokenizer [below](#what-failed) was still in, and on a machine that was about 6% faster, going by the steps that did not change.

| Step | Floor | Load: before; after | Reindex | Change |
|---|---|---|---|---|
| HTTP and the answer, or a job's listing, reads and routing | 1.3 | 4.2; 3.1 | 8.7; 5.6 | 4.2; 3.1 |
| Parsing, deciding and finding the id | 2 | 8.8; 6.5 | 9.0; 7.3 | 15.8; 11.1 |
| Adding to a draft or to Lucene, and the shard's turn | 1 | 10.4; 7.5 | 9.1; 7.6 | 10.9; 8.6 |
| Packing the log | 1.8 | 2.8; 2.6 | 2.4; 2.2 | 2.9; 2.6 |
| Flushing, with packing sources | 3.8 | 11.8; 9.2 | 10.9; 8.2 | 14.2; 11.4 |
| Merging | 3 | 13.1; 9.9 | 12.6; 10.6 | **21.3**; 8.1 |
| Requests to the store, fibers and timers | 1 | 8.3; 7.3 | 9.4; 8.1 | 9.1; 7.0 |
| The collector | 0 | 3.7; 2.7 | 5.2; 3.6 | 4.7; 3.5 |
| The compilers | 0 | 4.4; 3.8 | 2.3; 3.5 | 2.4; 2.7 |
| In all, with the rest | 14 | 69.5; 54.4 | 71.9; 58.3 | 88.3; 60.3 |

In the first round the compilers took 14 µs of a load. An idle node uses 0.03 of a core, which is over 2 µs of each of these figures.

## What each change gained

Each is judged by the part of the profile that it touches, so under half a µs means little.

| Change | Where it shows | Before; after |
|---|---|---|
| **A load leaves alone the segments that it is replacing** | Merging, in a change | 21.3; 7.1 |
| **The log may be 48 MB on four cores,** not 36 | Thousands loaded a second, five rounds in turn | 30, 45, 47, 52, 51; 36, 50, 51, 55, 57 |
| Drafts begin with the write that shows a load, not at the next refresh | Lucene's own buffer and its flush, in a load | 3.0; 1.2 |
| While ids come in their segment's order, the next document is tried before a search | A reindex's reads | 4.2; 2.3 |
| A load that changes texts compares only one old source in sixteen | Finding the id, in a change | 6.7; 5.0 |
| An encoder keeps its full pieces and joins them once. Packing a source reuses its buffer | The collector, in a load. This came with the tokenizer | 3.7; 2.9 |
| A flush reads sixteen sources ahead | Its stored fields, with that buffer | 3.6; 2.4 to 2.8 |
| A small table stands before three maps by field name | Those lookups | 1.25; 0.55 |
| A document's keywords read their slots together | Numbering them | 1.6; 1.3 |

In one thread with nothing else to do, the last three together gained nothing: parsing, adding and flushing took 13.1 to 16.0 µs before, and 12.3 to 16.2 after.

### Segments that are being replaced

A pile was rewritten once 60% of it was deleted, and what came of that again at 35%. So a feed of every listing copied about as many old documents as it brought, all of which were about to go.

| Option | Verdict |
|---|---|
| A higher share for each segment | It only moves the first rewrite, and bounds the disk worse |
| Leave a segment that will be empty soon at its present pace | Not built. A real shard takes ten minutes to replace, and the policy has no clock |
| **Leave them all while at most 55% of the shard is deleted** | Built. One full replacement ends at 50%, and its old segments are then dropped for nothing |

The price is that a shard may take 2.2 times its live size during a load, and its searches pass over those documents. A disk that is short still has them reclaimed. A thin load may last all day, and keeps the old rule.

### What bounds the rate

We sampled the rate and the idle time twice a second, and logged each wait.

- **The log filled between two checkpoints.** A load brings 25 MB a second, a checkpoint comes each second and takes half of one, and a busy shard had 31 MB. It stood still for 0.2 to 0.4 s, two or three times in a load.
  The limit was 9 MB for each of four to eight cores, and is now 12 for each of three to six. So no node has more for a core than one of three had, and the largest is as before.
  `bench/stalled-load` then resumed writes 2.4 to 5.2 s after each of four kills, with three such nodes on four cores in all, and lost none of 524,500 writes. Publishing at three eighths of the limit would also have done, for smaller flushes and a third more requests.
- **While piles are merged the cores are full,** and the rate is 35,000 to 50,000. Between merges it is 60,000 to 80,000, with a fifth of the cores idle: twelve bulks are too few for a log that takes about 100 ms.
- **A reindex leaves a third of the cores idle.** It spends 1.3 s on its record, its list and its first small rounds. Then a round of 24,000 takes about 400 ms, of which 150 are the last wait for the log, saving where the next round's writes go, and sending them.
  Saving that while the round before is still under way would fill part of the gap. We left it, since a round that meets an alias's switch is placed again.

## Measured

`bench/feeds --heap 3g -- --short 400000 --long 100000 --merge-wait 12s`, at `727577f2`, in turn on the same four cores of a busy machine. No answer was wrong.

| | OpenSearch 3.5, µs | Sluice, µs | OpenSearch, thousands a second | Sluice | By medians: CPU; rate |
|---|---|---|---|---|---|
| Load, short | 83; 85; 89 | 57; 58; 60 | 44; 43; 41 | 58; 57; 51 | **0.68; 1.31** |
| Reindex, short | 72; 68; 74 | 68; 66; 54 | 33; 35; 32 | 40; 40; 47 | **0.92; 1.21** |
| Change, short | 99; 103; 95 | 60; 62; 59 | 38; 39; 43 | 57; 55; 55 | **0.61; 1.41** |
| Load, long | 459; 427; 471 | 220; 190; 207 | 10.1; 10.1; 9.9 | 16.4; 17.2; 17.1 | 0.45; 1.69 |
| Reindex, long | 462; 379; 354 | 167; 216; 209 | 5.7; 6.9; 6.9 | 17.2; 12.2; 13.0 | 0.55; 1.89 |
| Change, long | 502; 576; 520 | 242; 243; 213 | 9.4; 7.2; 8.7 | 15.9; 16.4; 16.6 | 0.47; 1.88 |

**Short listings still miss all six figures.** OpenSearch is faster on this machine than on the last round's, so the two tables do not compare. Here `0130ae7b` had 0.87, 1.03 and 0.74 of its CPU and 1.12, 1.27 and 1.34 times its rate, in two rounds under the profiler.

`1c14410a` then took turns with both, while the test suite ran on the same cores. Its rates mean little, since a load's threads yield to such work. **A load and a reindex gained nothing there that shows in the medians.**

| µs; thousands a second | OpenSearch | `0130ae7b` | `1c14410a` |
|---|---|---|---|
| Load | 100, 89, 78; 37, 36, 42 | 67, 63, 57; 37, 43, 39 | 67, 63, 53; 49, 33, 64 |
| Reindex | 72, 73, 66; 32, 28, 29 | 76, 65, 63; 31, 34, 39 | 66, 68, 53; 39, 25, 50 |
| Change | 114, 106, 97; 33, 36, 37 | 83, 80, 77; 40, 33, 43 | 68, 66, 70; 37, 32, 31 |

So the gain that is certain is in changing text, which also uploads 850 bytes for a listing in place of 1,220. For the other two it is between nothing and a tenth or so.

Four million were loaded at 64,400 a second for 54 µs each, and changed at 53,200 for 71. That was one run under the profiler, with the tokenizer, and with no OpenSearch beside it.

## What failed

- **A tokenizer of our own for plain JSON** ([plain-json-tokens.patch](patches/plain-json-tokens.patch)), with Jackson for the rest. It agreed with Jackson on 60,000 damaged texts. Alone, a listing took 3.9, 4.0 and 3.8 µs with it and 4.4, 3.8 and 3.9 without, and made 15% less garbage. In the node it saved perhaps 0.5 µs there and as much in a bulk's action lines.
  We had expected 2, but most of parsing is making the fields. It was also a second way to read JSON, so we took it out.
- **Columns with no lists of documents while each has one value** ([dense-runs.patch](patches/dense-runs.patch)). It made 5% less garbage, and took 12.4 to 15.0 µs against 12.3 to 16.2.
- **The JVM's usual inlining.** Three loads took 105, 89 and 70 µs, against 102, 77 and 65 with our flags.
- **Lower levels of zstd,** timed alone. A slot of 500 short listings takes 1.9 µs each at level 3 and 1.5 at level 2, in the same bytes. Long ones take 10.2 and 7.8, for 2.6% more. A source takes 3.6 µs at level 3 and 2.8 at level 1, for 4.7% more. A load already uploads more than its target allows, so we kept both.
- A later first pile, or merges that yield to the feed, would raise the rate of a short load by moving its merges past its end. A long one would gain nothing, so we built neither.

## What stands in the way

A listing still makes over 20 KB of garbage, and no step is a fifth of the whole. A reindex is a load with 4 µs more, while OpenSearch's is cheaper than its load. To reach 0.6 there it must lose a third.
What is left to take is what is done twice: a source is packed for the log and for the segment, and terms and columns are written by a flush and again by a merge. Either needs a new format. A node also encodes and decodes what it sends to itself, which is 1 µs of a load and over 2 of a reindex.
