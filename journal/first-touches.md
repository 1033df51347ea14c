# What a search waits for

A search of a 31M shard as one of 400 should cost 1.0 ms, and cost 1.2 to 1.65. The engine is two thirds of that. **This work took about 5% off the engine, where a quarter was needed.** It also tried a shared floor and batches, and ran three real shards in one process.

## Method

A rig replayed 2,667 recorded searches and 62 updates for each refresh, against one shard in six large segments, and compared every answer with the first build's. It is in [this patch](patches/floor-and-batches.patch).
The machine was a virtual Zen 5 under a load average of 30 to 150, and the same build took 0.86 to 1.57 ms from one moment to another.

So **builds ran side by side on the same four cores, and waited for each other at each refresh.** Sides whose change did nothing then agreed within 1%. Each comparison was run once. Figures of different tables cannot be compared.

## Where the time goes

No method has over 6% of the process. So we timed each search, and asked why a repeat that does next to nothing takes 0.3 ms.

| Median µs of a search thread | A kept list | A kept page | The same with kept counts |
|---|---|---|---|
| As it comes | 225 | 245 | 386 |
| Just after another search of its shape, which warms the code | 201 | 219 | 356 |
| Just after itself, which warms its data and branches too (another run) | 61 | 75 | 152 |

**We had guessed cold code, which is a tenth. Most is the first touch of the search's own data.** That is about 150 µs, or 500 to 700 misses that wait for each other.

| Share of the engine | Searches | What limits them |
|---|---|---|
| 17% | The cheaper half, under 0.43 ms | Those misses, and 60 µs of instructions |
| 36% | The next two fifths | Look-ups of scattered documents, and making notes that are seldom used again |
| 47% | The dearest tenth | Rows and look-ups in bulk: 20 ns a match for browsing, and 40 for a word |

Here a read that waits takes 300 ns, and independent ones 10 to 17. The study's floor of 0.3 ms allowed 200 reads that wait. With the 600 that we see it is about 0.4, and the engine takes 0.6 on a quiet machine.
Closing that needs all segments and terms to be walked in step, which no part of the engine is written for. [Fetching one kind of object ahead](switched-by-lot.md) had gained nothing.

## What changed

| % of the process before | Before | After | Change |
|---|---|---|---|
| Breaking ties by a keyword | 3.7 | 1.9 | `PackedTexts` has the keywords in slots by their ordinals. The file took three misses and a block of LZ4 for each hit. It takes 280 MB for a shard's SKUs |
| Listing without notes; loading postings | 5.1; 2.6 | 3.6; 1.8 | A list of up to 96 is an array. It had a directory of 560 bytes, and five objects |
| Looking documents up in lists | 5.3 | 5.4 with the arrays | One loop for any order in place of two, which guesses the vector in a long bucket. **No gain**, but less code |
| Choosing and writing buckets | 2.7 | 2.1 | Terms are fetched together under one lock, and a short list is sorted with no queue |
| The engine; the whole process, ms | 0.668; 0.922 | 0.633; 0.884 | |

Later, a search came to find each word once for each shard and not up to four times, and to rewrite its scoring clause once. That was not timed by itself. Finding words was 2 to 3% and rewriting 2%.
[Essential words](essential-words.md) has the work on ranking.

## What gained nothing

| Idea | ms of the process, without and with |
|---|---|
| Prefetching further ahead of allocation, and for writing | 1.29; 1.30 |
| Huge pages for the JVM's own memory, by `MADV_COLLAPSE` | 1.29; 1.28. The engine gained 2%. It needs the addresses of the JVM's classes |
| Making notes 2.5 times sooner | 1.57; 1.56 |
| Making them three times later, with the cache of results off | 0.88; 0.91 |
| Listing at most 2,048 matches to rank, since the total's limit is only 100 | 1.57; 1.58 |

A search allocates 165 KB in the engine, and no site has over 7% of that.

## A shared floor, and batches

Both are in the patch, on the shard's side.

| ms | As it is | Given a floor | In batches |
|---|---|---|---|
| The process | 1.535 | 1.441 | 1.554 |
| The engine | 1.024 | 0.927 | 1.028 |

**The floor** was the shard's own best hit, known from an earlier run, so it cost nothing to find. The scan began with it, and long lists were not made. It gains 6%, of which 1.5 is the one hit that this benchmark fetches and a real node mostly does not.
Facets visit every match whatever the floor. Only totals' limits and the best hit could be checked, and 103 of 133,000 searches did not report that hit, for a reason that we did not look into.
A node's five shards already share a page, which leaves less to gain, and finding a floor takes a round of calls. It stays a patch.

**Batches** held searches for 50 ms, and ran those with the same first word or category one after another on one thread. So they share the processor's caches, but not a scan. Those are the searches whose lists are in the last cache anyway.

## Three shards in one process

The rig opened the same shard three times, each with its own caches and updates, and a heap of 12.5 GB. One run, on four cores, after 120,000 searches.

| | |
|---|---|
| CPU for each shard: the process; the engine | 0.88 ms; 0.68. One shard took 1.35; 0.91 some minutes before |
| Anonymous memory | 23.4 GB, with caches still growing. Twice that and 60 GB of files are 107 GB |
| Young pauses, after the first marking | 15 to 20 ms on four threads, as with one shard |
| Young pauses, before it | 30 to 113 ms, of which three quarters were in the kernel |

Compiling, ties, buckets and the request are paid once for a call, so a full node pays less for each shard than `bench/real-shard` shows. Equal shards flatter that somewhat: ties fill the page sooner.

**The long pauses were page faults.** Until the old generation first reaches its full size, each pause promotes 60 MB into memory that was never touched. On this host that costs 4 ms a megabyte, far more than clearing it does.
`-XX:+AlwaysPreTouch` should end them. We did not try it, or make it the default: it would add seconds to a restart, and take the whole heap from the page cache at once. [A later entry](where-a-search-goes.md#pauses-while-the-heap-fills) ends them another way.

## What stands in the way of shorter pauses

A young pause on one shard is 50 ms of the collector's threads: 21 to scan 17,000 cards, and 27 to copy 28 MB, of which 12 are the bits that each checkpoint copies. A mixed one is up to 54 ms on three threads.
Arrays for rare terms should have left far fewer than the million blocks that a warm shard had, but the pauses did not change by more than they vary. Turning the cache of results off did not change them either.
Kept answers and terms' entries are still in the heap. Answers could be a log of bytes outside it, with no Caffeine. That was not built.

## On real nodes

Commit `ed745173`, which has much other work too, ran beside release 0.5.0 on a 32-core machine of their own. Each node had seven cores and a copy of the index that the release had loaded. The heavy mix ran on other cores meanwhile.
`bench/real-shard -- --warm-up 120s --duration 25s --envelope 8s --checks 60` answered every search at the real rate, and none of 373 checked answers was wrong.

| | `ed745173`, heap of 4.5 GB | 0.5.0, heap of 8 GB |
|---|---|---|
| CPU ms a search | **1.19; 1.20; 1.21** | 1.92; 1.94; 1.99 |
| The same search of an empty index | 0.36; 0.36; 0.34 | 0.52; 0.41; 0.38 |
| On a full node, by the script's estimate | 0.90; 0.91; 0.94 | 1.51; 1.61; 1.68 |
| p99, ms | 15; 14; 16 | 22; 22; 22 |
| Anonymous memory, GB | 9.8 to 9.9 | 10.3 to 10.5 |

So 1.0 ms is missed, and met only by the estimate. The heavy mix on 400,000 listings took 3.2, 2.6 and 2.5 ms against OpenSearch's 15.4, 12.7 and 14.3, which is 0.178 and misses the sixth. At random instants it was 0.36.

**Two kinds of traffic look dearer than in the release, and we did not find why.**

| | Now | 0.5.0 |
|---|---|---|
| The standard traffic on 14 cores: the nodes' cores | 7.99; 6.29; 5.48 | 6.29; 5.35; 4.70 |
| Its routed p99, ms | 50; 17; 8.1 | 20; 11; 5.5 |
| Nested offers at a low rate, on a busy machine, without the compiler: ms a search | 2.93; 2.58; 2.97 | 2.47; 2.41; 2.74 |
| Vectors with no filter, likewise but with the compiler | 2.74; 3.13; 3.13 | 2.96; 2.86; 3.04 |

The standard turns ran beside the load of 31M listings, and grew cheaper throughout. The new build always went first, and is 8 to 9% above the mean of the turns on either side of it.
Only the new build's offers had been changed in place. Its matching was cheaper, 2 points went to unpacking sources, and the rest was spread over everything, system calls included.
