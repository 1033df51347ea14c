# Where a search of a real shard goes

A search of a 31M shard as one of 400 should cost 1.0 ms of the process's CPU, and cost 1.2. **That is still missed.** This entry sets each part beside its limit. It has four small changes that gain about 2% together, and one that would gain 6% and stays a patch.

## Method

One node had a shard that release 0.5.0 had loaded, in seven large segments and about eleven small ones. It ran on five cores of a busy virtual Zen 5, at the real rate for each core, with 52 updates a second.
The profile is 77,000 samples of the whole process at commit `0130ae7b`, two minutes after its start. A search took 1.20 ms then.

| A loop in C, over 1 GB of huge pages | |
|---|---|
| A read that waits for the last | 293 ns |
| Independent reads; with the processor's prefetch instruction | 6.4 ns; 5.0 |
| Reading in order | 27 GB/s |
| The first touch of memory that the host has not backed yet | 3.2 ms a megabyte |

## Each part beside its limit

The times are measured. **The limits are estimates**, from those speeds and from the work that [earlier](matching-by-lines.md#what-the-work-is) [entries](passing-calls.md#the-floor) counted. They are for this design, with every independent read overlapped.

| Part | % | µs | Limit, µs | What the limit allows |
|---|---|---|---|---|
| The kernel: sockets, and waking three threads | 11.9 | 143 | 60 | One wake-up, one read and one send |
| HTTP, resolving, gathering, accounts and writing the answer | 11.8 | 142 | 30 | About 100,000 instructions |
| Parsing the body, and compiling its query | 7.0 | 84 | 15 | 700 bytes, with warm code |
| Finding terms, spellings and kept answers | 6.7 | 80 | 15 | Six terms, each nine reads that wait |
| Reading leading postings and their notes | 9.5 | 114 | 25 | 113,000 postings of 2.5 bytes, and 50 reads that wait |
| Looking documents up in other clauses | 8.4 | 101 | 90 | 14,000 lines far apart |
| Making notes, and decoding postings | 4.3 | 52 | 30 | 11,000 postings. It falls as a node ages |
| Scoring and ranking | 7.4 | 89 | 40 | 3,000 documents, with two lines each |
| Reading facets' rows | 4.8 | 58 | 45 | About 7,000 lines |
| Counting them | 5.2 | 62 | 20 | 3 ns a match |
| Choosing, sorting and writing buckets | 3.6 | 43 | 10 | 50 buckets on average |
| Keeping answers, and correcting them | 4.1 | 49 | 15 | 2,000 changes for a repeat |
| Finishing the page, and fetching one hit | 4.8 | 58 | 15 | 150 lines, and 20 reads that wait |
| The rest of the engine | 2.5 | 30 | 10 | |
| The collector; the compilers | 1.4; 2.6 | 48 | 15 | The collector took 6.6% of 18 s with a marking cycle |
| Updates, refreshes and timers | 4.0 | 48 | 20 | This node is also the shard's writer |
| **All** | | **1,200** | **455** | |

**The parts that move data in bulk are near their limits.** Look-ups and rows would gain at most a fifth from a prefetch instruction, which Java lacks.
The gap is in code that runs once for a search, or once for each of its segments, at three to six times its limit. It is spread over hundreds of methods, and outside the bulk none of ours has 1%. So 0.2 ms is forty changes like those below.

## What each change gains

Every 10 ms the node drew anew which changes were on, and it timed each search inside the engine. The figures are of 290,000 searches with a mean of 765 µs, with one standard error. The second column counts no search for over 1 ms, and so shows less and is surer.

| Change | µs, counting up to 5 ms | Up to 1 ms | |
|---|---|---|---|
| The ordinals of a keyword that breaks ties are packed by document. That takes 3 bytes a listing | −8.6 ± 4.5 | **−6.8 ± 1.3** | Kept |
| A term's notes are fetched for all segments at once (`TermFetch`) | −5.1 ± 2.2 | **−3.6 ± 1.0** | Kept |
| Its postings likewise | −5.6 ± 3.5 | **−3.1 ± 1.2** | Kept |
| What it has in each segment is read in one loop | −7.8 ± 5.2 | −2.1 ± 1.7 | Kept, as it is one line |
| Its impacts are fetched for all segments | +0.4 ± 3.6 | +1.2 ± 1.4 | Dropped |
| A step of a scan [touches all its notes first](patches/fetch-notes-together.patch) | +7.1 ± 3.8 | 0.0 ± 1.0 | Dropped |

Fetching terms [had shown nothing](switched-by-lot.md#what-failed-and-wrong-guesses) when a search took 3.3 ms: −13 ± 13 µs. The gain was there, below the error. We had hoped for 25 µs from it, and got about half.

Four more changes were not timed apart. Nine streams became loops, a favourite range is checked by vectors, notes are named by one object for each term, and buckets keep the order in which a node sent them.
Compiling fell from 5.0 to 4.7% of the process, look-ups from 8.4 to 7.9, and buckets from 3.6 to 3.4, in one profile each and without the marking.

One of those loops first compared the number of a query's exclusions with that of its clauses. Lucene keeps exclusions in a set, so `-boot -boot` matched nothing. `QueryCompilerTest` caught that before it was merged.

## Searching on the network thread

The largest single gap is the waking of threads. [This patch](patches/search-in-place.patch) runs a search on the thread that read it, which spares two wake-ups of three. It was on or off by lot for each of 440 quarters of a second.

| µs of the process | Mean | Median |
|---|---|---|
| On a search thread | 1,199 ± 14 | 1,162 |
| In place | 1,119 ± 13 | 1,099 |

So it gains 5 to 7%, and still misses. **It stays a patch**, since a slow search or a read of the disk then stops every connection of its loop, and the scheduler cannot pause it.
Ending that needs another thread to take the loop over, which Netty cannot do. A full node would gain a fifth as much for each shard, since one call serves five.

## The JVM's flags

Four nodes ran side by side on six cores. **That was too many:** in four minutes each answered only 90,000 searches, and none got warm. So only the first column says much. It is one run.

| ms a search | The first 170 s | The next 50 |
|---|---|---|
| As it is | 3.24 | 1.72 |
| The JDK's full inlining | **5.03** | 1.84 |
| Profiles of arguments' types, and classes aligned to 64 bytes and not 1 KB | 3.33 | 1.70 |

## Pauses while the heap fills

Until a large heap had first filled, some young pauses took 30 to 113 ms. A node already touched the old generation's next pages, but only a thirty-second of the heap ahead, and every 2 s. While caches fill, one pause promotes 100 to 290 MB.

| One start each, under the real rate | Young pauses over 50 ms |
|---|---|
| As it was | 131, 94 and 69 ms, nine tenths of it in the kernel |
| After each pause, it touches four times what that pause added | 74 ms |
| **Four times the most that any pause has added** | None |

The second missed one pause because 550 MB of large arrays, soon dead, had pushed the free regions up. The last start also replayed past searches first, which the others had none of. The collector's own notice has replaced the timer.

The cost depends on whether the host has backed the pages before, so single starts can mislead. In one pair side by side, neither build's pauses spent over 50 ms of CPU in the kernel. In another, the old build's spent up to 320 ms and the new one's 40.
Their longest young pauses took 108 and 55 ms, on six full cores. In the three starts [below](#together), the longest took 23, 28 and 32 ms, and mixed ones up to 46.

`-XX:+AlwaysPreTouch` was not taken. With 4.5 GB it took 0.1 s where the host had just backed those pages, and at 3.2 ms a megabyte it takes 15 s of CPU where the host has not. And an idle JVM then holds 4.9 GB in place of 64 MB, which a machine with many small nodes cannot spare.

## The first minute

| One start each, CPU ms a search | The first minute | Warm | |
|---|---|---|---|
| With past searches to replay | 1.85 | 1.13 | Half of the time in place, as above |
| The same for a lone node | 2.12 | 1.45 | |
| With none: before; after | 2.48; 2.52 | 1.20; 1.17 | One search failed in each |

So a restart is within twice the warm CPU, and a node with nothing to replay is just over. In 15 s of that minute the compilers took 12 to 21%, decoding postings 6%, and clearing new pages 4%.
Met by the full rate at once, such a node keeps a few of its first, slow searches waiting for over 10 s. We did not mend that.

## Together

Commit `d14ad354`, which has other work too, ran beside release 0.5.0 with `bench/real-shard -- --warm-up 120s --duration 25s --envelope 8s --checks 60`. Each node had six cores, and a copy of the same listings.
The test suite ran on other cores, with a load average of 55 to 85. No search failed, and none of 345 checked answers was wrong.

| | `d14ad354`, heap of 4.5 GB | 0.5.0, heap of 8 GB |
|---|---|---|
| CPU ms a search | **1.17; 1.19; 1.21** | 2.17; 2.18; 2.24 |
| The same search of an empty index | 0.44; 0.34; 0.42 | 0.50; 0.37; 0.42 |
| On a full node, by the script's estimate | 0.81; 0.92; 0.87 | 1.76; 1.88; 1.90 |
| Share of the real rate | 99 to 100% | 89 to 90% |
| p99, ms | 15; 16; 18 | 47; 46; 45 |

The release was 13% dearer than [on a quieter machine](first-touches.md#on-real-nodes), so these figures cannot be set against those. Two pairs did run side by side with `0130ae7b`, once each, on the same six cores at under half the rate.

| CPU ms a search | `0130ae7b` | After |
|---|---|---|
| The usual mix, with `d14ad354` | 1.25 | 1.22 |
| Three in ten by any word, and three in ten boosted, with `8c260446` | 2.32 | 2.22 |

A lone node, which also fetches, took 1.49 and 1.48 ms on five cores with `8b4f3d64`, against a target of 1.3. One run of `d14ad354` took 1.30, but reached only 90% of the real rate, so **we do not count the target as met**.
Fetching is 12% of such a node, and a third of that is unpacking.
