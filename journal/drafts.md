# Drafts: a load's own buffers

## Problem

A short listing took about 100 µs to load, and [the target](early-slots.md#the-roofline) allows well under 81. Lucene's buffer and its flush were 37% of the profile.
It keeps a compressed list for each term. Since our segments are sorted, a flush decodes and sorts every list, and writes the sources twice. Writes also waited while several threads' buffers were flushed.

## Options

| Option | Verdict |
|---|---|
| Hold documents until the refresh, and give them to Lucene in order | Not built. It acknowledges documents that Lucene may refuse |
| Leave Lucene the ids, and have the codec supply the other fields | Not built. A codec cannot tell which buffer it is flushing |
| **Append to flat arrays, sort once by counting, and hand the result to `addIndexes`** | Built, for shards that are being loaded |

A second way to index is a risk, so a draft takes only what cannot surprise Lucene. Each field must be in a segment already, with exactly the same parts. New fields, vectors, places, features and anything that throws go to Lucene, which gives the usual error.
`SegmentDraftTest` compares every posting, norm, column, point and stored value with Lucene's own segment.

`addIndexes` applies all deletes before it adds a segment. So a draft's replacements are deleted at its flush, and spare the new documents. A flush sets the drafts aside in an instant, and the load goes on. Only deletes and documents for Lucene wait for it.

## What each change gained

The machine was so busy that one build's CPU varied by a fifth. So these are multiples of the time for parsing in the same profile, which did not change. Each is one profile of 15 s.

| | Before | Drafts | With no objects for each document |
|---|---|---|---|
| Adding a document | 2.9 | 1.7 | 1.55 |
| Flushing, without packing the sources | 2.45 | 1.3 | 1.25 |
| The collector | 0.2 | 0.9 | 0.6 |

We had expected a third of Lucene's cost, and got over half. The first version kept ten small objects for each document, and the collector's copying took back almost a third of the gain.

`bench/load --items 500000 --seed 1` loads standard listings. This is one run each on four cores, with early slots too:

| | A second | µs each | Log, bytes each | Uploaded over the index |
|---|---|---|---|---|
| `c3482065` | 6,334 | 582 | 765 | 2.54 |
| `c164a7e8c` | 9,098 | 417 | 765 | 2.46 |

[The figures for short listings](early-slots.md#measured) are with the log's.

**Merging each column once.** Doc values were 31 to 47% of a load's merges, since Lucene's writer draws each column from a queue of all segments up to four times. `RecordedColumn` packs the first pass in the heap. We did not time it by itself.

## A mistake

A draft holds 16,384 documents, and we raised the limit for lean postings to that for every flush. Segments that no load had made lost their skip data, and thirteen tests of a search's memory failed. Only drafts have the higher limit now.

## What is left

The profile is flat: merges 19%, adding 14%, parsing and looking for ids 12%, flushing 11%, the compiler 10%, zstd 7%, the S3 client and fibers 7%, HTTP 7%, and the collector 5%.
A tokenizer for ASCII might save 1.5%, and each segment's least and greatest id 1%. We built neither.
