# Loading one shard on every core

## The problem

A shard applied one document at a time. Release 0.1.0 loaded 3,300 listings/s on 2.5 of 12 cores, and uploaded 4.5 times the index, since
tiers of eight rewrite a load three or four times. Replay had the same limit, and so decided how short the log must be.

## The roofline

A listing costs about 450 µs of CPU in all, one merge included, so 12 cores allow 26,000 a second.

Bytes are harder. With sources packed, a listing takes 1,680 bytes in a merged segment, and 826 in the compressed log. Each must be uploaded in the log and
in a flush, and flushes of a second are far too many to search, so once more in a merge. That is 0.49 + 1 + 1 = 2.49 times the index if a small segment
were as compact as a large one, which it is not. The target of 2.5 was set for an index of 2,720 bytes a listing.

## Threads

| Option | Verdict |
|---|---|
| Several batches at once, with a lock for each id | Sequence numbers are stored in the documents, the log must have them in order, and a capture must fall between batches. All three would need new machinery |
| **One batch at a time, on several threads** | Deciding is parallel for the first write of each id. Lucene then gets runs of those in parallel, with the sequence numbers that they will have. The old loop follows in order, and only takes notes |

Lucene can still refuse a document, which would leave a gap in the numbers. The documents after it are then indexed again with the right ones, under the
same lock, so no capture sees the first try. `ParallelLoadTest` demands the outcomes, checkpoints and replay of a shard with one thread.

Each thread fills a segment of its own, and tiny segments are three times their size. So a shard gets a second thread only after 8 MB in five seconds,
and one more for each further 8 MB. The standard traffic never gets there.

**Flushing.** Lucene flushes the threads' buffers one after another. `flushNextBuffer` from other threads does it side by side, but its source shows
a trap: if no buffer is queued it takes the largest *new* one, and a capture under way would then include documents from after its cut. So the buffers are flushed
before the capture starts, while writes wait. Every core is busy flushing then anyway.

**Replay** deals the writes to threads by id, which keeps each item's order and needs no runs.

## Merging

| Option | Verdict |
|---|---|
| Merge a refresh's segments before uploading them | Not built. One thread would have to merge as fast as twelve index |
| Merge twice on the disk and upload once | Lucene cannot merge a segment again that a reader has not been given |
| Publish seldom, in large segments that are never merged | The log's limit makes them 50 MB at most: 130 segments for 4M listings |
| **Leave small segments until 480 MB or 250 have piled up, and merge those at once** | A load is merged once. Up to 24 such segments are then left alone, or the tiers would merge them all again as the load ends |

The price is 300 to 550 segments during a load, which every search of that shard and every new id's lookup visits.

## Measured

`bench/load`, with the node on 12 cores of a machine that had 50 to 100 runnable threads on 24. Rates there are a floor; CPU and bytes are reliable.

| | Listings | A second | Cores | CPU each, µs | Log | Flushes and merges | Uploaded over the index |
|---|---|---|---|---|---|---|---|
| One thread, tiers; log already compressed | 300,000 | 4,388 | 2.6 | 601 | 826 B | 4,936 B | 3.39 |
| Every core, one pass | 600,000 | 12,180 | 5.2 | 470 | 826 B | 3,909 B | 2.82 |
| The same, on a busier machine | 800,000 | 8,298 | 3.7 | 476 | 823 B | 4,042 B | 2.89 |
| That, with half the threads | 800,000 | 6,829 | 2.9 | 444 | 823 B | 3,910 B | 2.81 |

The threads give the rate, and the merge policy the bytes and the CPU; we did not run either without the other. The tiers' bytes grow with the load, and the
first row is a small one. We expected half the threads, with segments twice as large, to save far more than 3% of the bytes. They do not, so we kept all.

An upload is now about 4,750 bytes a listing where the release's was 12,200. That is 1.75 times the release's index, and 2.8 times today's.

| 96 MB of log for one shard, two alternating runs | Replay, s | From the kill until writes resume, s |
|---|---|---|
| One thread | 11.1, 12.2 | 15.4, 16.4 |
| Every core | 4.5, 4.4 | 6.8, 7.8 |

## Piles

Three things were still wrong. At 4M listings a load ran at 9,043 a second and uploaded 2.8 times its index. It left 25 segments, since 250 flushes came to only 300 MB.
And sixteen small shards that were loaded together went on uploading for minutes.

| `bench/load`, with the changes so far | Machine | Listings | A second | CPU each, µs | Log; flushes and merges | Over the index | Segments |
|---|---|---|---|---|---|---|---|
| [Lean postings](small-segments.md#the-formats) in flushes of up to 2,048, and our merge | Busy, 7 cores | 600,000 | 9,979 | 485 | 818; 3,656 B | 2.65 | 3 |
| Filters of ids, lean flushes of any size, a dictionary in more of them, piles of up to 960 MB | Quiet, beside two other loads | 4M | 13,084 | 489 | 792; 3,499 B | 2.54 | 10 |
| One dictionary for all flushes, and the log of a load at zstd's level 5 | Quiet, beside one other run | 1.5M | 14,867 | 432 | 764; 3,522 B | 2.50 | 6 |

Seeking each new id in every flush was 14% of the profile, and would have doubled with the piles. Each small segment now has a Bloom filter on its writer. Level 5 takes 21 µs for a listing in place of 12, and saves 29 bytes.
Inverting is now the largest part, at over a third. The node uses only half of its cores, and we did not find out whether the log's limit or the generator holds it back.

**The long tail of small shards** had two causes, and we found the second only after making it worse.

| Five shards of 62,500 on four nodes, under a cap of 40 requests/s, on a busy machine | MB uploaded when the updates end; 50 s later | Uploads end after |
|---|---|---|
| Before | 2,591; 2,906 | 15 s |
| The new schedule, with piles of twice the shard from 48 MB | 2,793; 3,348 | over 50 s |
| A slow feed counts as a load while it fills its shard, and the first three piles are 60 MB | 1,964; 2,081 | 5 s |

Each shard got just under the 5 MB a second that counted as a load, so its listings were merged three times. With only that mended, sixteen shards on twelve quiet nodes uploaded 6.8 GB where the release uploaded 10.1, but were still at it a minute after.
A load meets the store's cap, and after a burst of 503s the requests of merges over 64 MB are spaced out for minutes. We had blamed the merges' CPU. Piles now stay under that size until a load is three times as large.

That run loaded in 50 s against the release's 36, on 24 cores. We think that the limit on the log is why: it has each writer publish five times a second, which takes the whole cap. The release had no such limit, and no bound on a takeover.

## Short listings

The search box's listings are a few hundred bytes, and the target for them is 1.5 times OpenSearch's rate for no more CPU. We expected idle cores, as above. But a node that was told of six processors used about 5.5,
at 163 µs a listing where OpenSearch took 153. On equal, full cores the target therefore needs about 100 µs.

`bench/search-box -- --shards 2 --load-only`, one profile each on a busy machine: 2M listings before, and 3M after.

| Share of the node's CPU, % | Before | After | Change |
|---|---|---|---|
| Parsing | 11.7 | 8.5 | The usual timestamp is read by the places of its digits. The JDK's parser copies a map at each optional part |
| Looking for the id | 6.7 | 3.2 | Merged segments get a Bloom filter too, made by their merge |
| Inverting | 21 | 24 | |
| Flushing | 17 | 20 | |
| Merging | 12 | 11 | |
| Compressing the log | 5.5 | 7.0 | |
| CPU for a listing, µs | 163 | 142 | Part of this is the longer run, which spreads the compilers' work |

What is left is flat, and mostly Lucene's. Not tried:

- **A lower level for the log** might save 3%, and would add bytes where the target of 2.5 times the index is already missed.
- **Flushes without the index's sort** would save about 5%. Lucene needs every segment in the writer's order.
- **Cutting a full log slot early.** Twelve bulks of 1,000 in flight, each waiting about 280 ms for its slot, would explain why 13 cores gave only 42,000 a second. It costs requests. We [built it later](early-slots.md), and [buffers of our own](drafts.md) too.
