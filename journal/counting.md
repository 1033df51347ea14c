# Counting every match of a large shard

A fifth of whole-catalog searches have facets. On 31M listings they took 375 ms of CPU with words and 86 without, which was over half of
what the whole mix cost and nine times its target. [docs/internals/counting.md](../docs/internals/counting.md) describes the result.

Figures are thread CPU from `bench/thin`, on 32 virtual EPYC cores with AVX-512 and two or three runnable threads for each. Variants ran side by side.
The same code differs by about 10% between such runs. One run on an idle machine of the same kind was no faster.

## The roofline

The shard has 34.4M documents with its deleted ones. A facet with words matches about 4M, and one without 0.7M.

| What | Floor |
|---|---|
| Brand, category and price, at 11, 6 and 19 bits: 154 MB. From 2% of documents up, reading all of it is the quickest way | 12 ms, at the 13 GB/s that one core gets |
| Two counters for each match, at 0.6 ns | 5 ms with words, 1 without |
| Sum, ends and four bounds for each price, eight at a time | 4 ms, 1 |
| Postings into bits, and the live docs | 6 ms, 2 |
| **Together, if nothing overlaps** | **27 ms, 16** |
| **Reached**, without hits | **33 ms, 18** |

What is left is bytes, so only fewer bytes or not counting at all would help much. Kept counts are the second.

## What each change gives

Facets alone, with no repeats and no hits. Each row takes one thing out of the final design.

| Mean ms | With words | Without | p99 with words |
|---|---|---|---|
| The release, with the same 6 GB heap | 375 | 86 | 1,830 |
| **All** | **33** | **18** | **75** |
| No columns: bit windows alone, with values from the files ¹ | 462 | 130 | 2,360 |
| Sums and bounds without vectors | 44 | 20 | 121 |
| Each match's code read singly, and no window unpacked by vectors | 40 | 17 | 108 |
| Sparse matches read without streaming their page first | 32 | 27 | 71 |
| No bits for the favorite range ² | 32 | 19 | 73 |
| The price read again for its second facet | 33 | 18 | 78 |
| All, with 256-bit vectors | 51 | 19 | 152 |
| All, with a 1.5 GB heap that holds half the columns ³ | 168 | 65 | 1,660 |

1. The release had columns of its own, of 8 and 2 bytes. We did not time bit windows against Lucene's iterators alone.
2. Before windows were unpacked by vectors, handing `stock > 0` over as bits took 80 ms to 74. The second reading of the price also mattered only then, and does for the files.
3. 242 and 73 before numbers from the files were read a batch at a time.

With the standard repeats for 500 s, kept counts take the two from 38 and 21 ms, hits included, to 25 and 4.7, and to 18 and 3.8 in a second run as the machine grew idle.
Four fifths of the counting that is left is for searches that miss.

| The whole mix, with [best hits](best-hits.md), ms | Release | Now | Target |
|---|---|---|---|
| No repeats | 70 | 9.9 | 11 |
| The standard repeats, in those two runs | Not run | 5.9, 4.1 | 5 |

| Facets with hits, ms | Before | After | With repeats |
|---|---|---|---|
| Long-tailed catalog of 8M: 50,000 brands, 3,000 categories, several tags | 228 and 57 | 10 and 5.4 | 7.9 and 4.0 |
| 62,500 standard listings | 1.7 to 2.1 and 0.43 to 0.53 | 1.1 to 1.2 and 0.30 to 0.33 | |

On that small shard, text, sorts and look-ups were within 12% of the release, sorts on either side of it. A search of one seller without facets took 5 to 7 µs more, of 30 to 45.

## Columns

**Codes, not a dictionary of numbers.** A price is its cents above the least, found by trying decimal scales until all values round-trip. A sorted
dictionary would take 16 bits for 19, but an amendment brings values that it lacks, and appending them breaks the order that ranges need.
With plain codes an amendment is one write into a copied page, and a value that does not fit just has the column packed again.

**Ids for the node, not ordinals for the segment.** Adding up 50,000 brands over 25 segments by their strings would cost more than counting them. A field's dictionary only grows,
so no refresh renumbers it, all segments count into one array, and only the terms that can reach the top become strings.

**On the heap.** We had planned to leave it. In a loop over 20-bit codes, native memory was 2 to 40% slower than byte arrays, and asking for huge pages changed nothing in the rig.
Arrays without pointers cost the collector little, and it frees the pages that amendments replace with no counting of references.

**Each replica packs its own.** We timed both halves on the 31M shard, but did not build a format that ships columns.

| | Bytes | Packing, CPU | Receiving over loopback, checking and mapping, CPU |
|---|---|---|---|
| The four fields in use | 188 MB | 2.0 s | 0.1 s |
| Ten fields that could be | 688 MB | 7.3 s | 0.4 s |

A primary cannot know which fields will be counted, so it would pack all: 7.3 s and three times 0.4, against three times 2.0. Shipping would also add to every merge and upload, could not
hold a node's own ids, and would need amendments copied over it anyway. What it would buy is a new copy's first 40 or so facets, which now come from the files.

## Kept counts

**Correct by counting.** The documents that changed are counted twice by the ordinary code, on a reader of their old values and on the view, and the two results
are subtracted and added. So no query or aggregation has a second implementation. An end of `stats` cannot be subtracted, so it
knows how many values are on it, and the count is redone when the last goes. Sums keep what rounding drops, and tests compare them with exact ones.

**An undo log, not old positions.** The first plan kept each count's `Position`. But that pins every page of amendments replaced since, by our estimate up to 2 MB
for each second of age. `ChangeLog` keeps only the old rows, and a count keeps two numbers.

**For tiers, not segments.** A count for each segment survives every merge, but takes 25 times the memory and the adding. One for each shard is lost
whenever tiny segments merge. Segments within a factor of 16 share one.

**The key is the query as written, and as rewritten.** The second is needed, since a fuzzy word means other terms as the shard changes. The first is not: without it, a range that
excludes nothing would vanish from the key. But that is how the benchmark makes searches that never repeat, and its figure would then be of repeats.

## Idle cores

One call of five such shards on four busy cores, 2.5 facets and 200 routed searches a second, without updates. Two alternating rounds of 20 s each:

| ms | Facet p50 | Facet p90 | Routed p99 |
|---|---|---|---|
| One thread | 157, 124 | 399, 257 | 13.5, 9.0 |
| With helpers | 76, 71 | 130, 134 | 9.8, 9.0 |

A search asks for help after 3 ms, so it needs no estimate of its cost. A helper takes one segment at a time, and leaves when anything waits.

## The compiler dropped a lock

Facets searched from four threads at once, with the lowered thresholds, were wrong in three of twenty runs, by up to 78%, and the wrong count was kept.
A trace showed two threads taking the same chore from a `synchronized` method, so that a tier was added up while another chore still ran.
The crew reaches its helpers only through a method reference. On Temurin 25.0.3, a loop of crews alone gave:

| The method that lends the crew out | Result |
|---|---|
| Left to the compiler | No fault in 890,000 crews |
| Not inlined | Two threads in the locked method, in each of four runs |
| Not inlined, with `-XX:-EliminateLocks` | No fault in 900,000 |
| Not inlined, with `-XX:-EstimateArgEscape` | No fault in 2.6 million |

So the estimate of what a call does with its arguments seems to overlook a lambda that captures one. Any other lock could go the same way, so `bin/sluice` turns the estimate off. Its cost was not measured.
The crew now uses a concurrent queue, which is shorter, and is right in a JVM that lacks the flag.

## Wrong guesses, and what was not built

- We expected 2% of the documents to cost far less than all of them. Scattered reads took twice as long as streaming the whole column, and a loop that only touched each match first did not help.
- We expected gathering to be bound by memory. From 10% up it was bound by its dozen instructions for each match, whatever the width.
- Every tier's buckets first counted against one search's limit together, which could refuse an aggregation that the release answered.
- One row for all of a search's fields was 20 to 25% quicker than streamed columns in a small loop. It needs a copy for each set of fields, so we left it.
- A copy of the columns in the order of each category might take facets without words to about 7 ms, for two and a half times the memory. Not tried.
- Not measured: how slow the vector loops are in a new process until they are compiled.
