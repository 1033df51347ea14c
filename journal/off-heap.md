# Postings, notes and rows outside the heap

## The problem

A search of a 31M shard as one of 400 cost 2.16 ms on a node as we sized it, and 1.31 with G1 and 8 GB of heap for the shard. Two things made the difference. The cache of terms had 1.5 GB and wants 3.6.
And a full node's heap of 24 GB ran on ZGC, which gets no huge pages on most hosts. Six such shards would need 48 GB of heap, whose pauses nobody had timed.

Figures are of one shard of 31M listings in six large segments, on four cores of a virtual Zen 5 whose other cores were busy. The *rig* replays 2,667 searches and 62 updates for each refresh in one process, and compares
every answer with that of the build before this work. None differed in any run. **The same run drifts by a fifth**, so single figures are rough.

## Who frees a block

Searches on many threads read these arrays with no lock, while the cache evicts, merges close segments, and each checkpoint copies some pages of a column.

| Option | Verdict |
|---|---|
| A heap of 48 GB on G1 | Not built. A search is as quick, but every list is copied in a young pause and again in mixed ones, and the heap needs three eighths more than its caches |
| Count references | Not built. Every use of every list would write to a line that all threads share |
| Epochs: a search pins one, and a block is freed when all that might see it have ended | Not built. Each structure must be retired exactly once, also when a search adds to an entry that was just evicted, or two checkpoints share a page. A miss is a leak, and a double is a wrong answer |
| A shared arena for each slab, as [checked copies](segment-layout.md) have | Not built. Closing one fails the searches that read it, and they would have to start again. Slabs also evict the hot with the cold |
| **The collector finds unreachable blocks** | `Block` is an array as far as its users know. Nothing is freed under a search, and nothing can be forgotten |

The collector runs when the heap is full, and knows nothing of the gigabytes that wait for it. So `OffHeapMemory` asks for a concurrent cycle once blocks in no cache have grown by an eighth of its limit, or when it must refuse one.
Caches fill three quarters. The price is that quarter, and 104 bytes of heap for each block: 106 MB for a shard's million. Processing their references took 0.1 to 1.1 ms of a young pause.

## Where a block goes

`malloc` gives no huge pages without a setting of the C library, and nothing bounds its gaps. Size classes would keep their pages for good when the mix changes, as when a merged segment's rows need 150 MB in one piece.
`Extents` deals out one range of addresses by best fit. The range is twice the limit, and the limit is on the huge pages in use. So a large block finds addresses, gaps are counted, and an empty page goes back to the system at once.

An entry has a part in the heap and a part outside, and Caffeine knows one weight. Two caches that evict from each other could deadlock. `OffHeapCache` weighs the sum, and sets its limit to where the scarcer part would be full.

| A warm shard, MB | Before, with 12 GB of heap | Now, with 4.5 GB |
|---|---|---|
| Terms in the heap | 3,828 | 1,022, of which about 800 are the bits of common terms |
| Postings and notes outside it | | 2,551 |
| Rows and columns | 791 in the heap | 790 outside, and 22 in it |
| Checked copies | 1,845 | 1,705 |

Common terms' bits stayed in the heap. Lucene's bit sets need an array, and they are few, large and lasting, so pauses copy them once.

**Six shards, by multiplying:** 8.3 GB of a 24 GB heap, 20 of the 26 GB that caches may hold outside it, and 10 GB of checked copies. With 60 GB of files and 4 of dropped blocks, that is 118 of 128 GB. No node of that size was run.

## Columns that change

A checkpoint copied each page of a column in which a value had changed: 32,768 codes, or 80 KB for a price. Outside the heap that garbage would have forced a cycle every minute or so. Pages now have 4,096 codes, and a table of their addresses.
In the heap that would have cost a cache miss for each page's length. Unchanged pages lie together in slabs of 64, and a slab is put together again once a quarter of its pages lie apart.

At first we left changed pages wherever they fell. After some minutes of updates that was all of them, and the processor began fetching ahead anew every 10 KB. Reading a facet's numbers took 5.3% of `bench/thin`, where it had taken 2.2, and now takes 3.6.
The price is five times the garbage, which is still less than the large pages made.

## Reading it

A `MemorySegment` for each block would put two more objects between a list and its bytes. All blocks are read through one constant segment, and check their own bounds. The rig could not tell that from arrays.

**We overlooked that such a read is nine calls deep.** Nodes ran with `-XX:MaxInlineLevel=9`, to spare the compiler. Wherever a reading loop was itself inlined, the JDK's smallest methods became calls. A script over 400,000 matches took 20 ms, and 15 with the JDK's usual limit.
That flag is gone. Side by side on two cores each, the compiler took 49 s without it and 48 with it, so it had spared nothing. The search box took 0.97 ms against 1.02, together with the promotion below.

## The collector

One run each, after the move, with a heap of 4.5 GB and 2,667 searches for each refresh.

| | ms a search | The collector's threads, % | Longest pause, ms |
|---|---|---|---|
| **G1 on huge pages** | 1.60; 1.67 | 3.5 | 15 to 25 when young, up to 47 when mixed |
| ZGC | 1.93 | 8.7 | 8 |
| Generational Shenandoah on huge pages | 2.10 | 12.9 | 16 |

We had hoped that ZGC would be level once the large arrays were gone. But a search allocates 250 to 330 KB, which then passes through small pages, and the bits of common terms lie on them too. **So G1 now runs at every size.**

## What a pause is made of

A young pause copied 55 to 75 MB and scanned 26,000 to 29,000 cards, at about 1 µs a card since each is a cache miss. It does not grow with the old generation, but with what each second of searches leaves in caches.

| Cause | Change |
|---|---|
| Every search's result was cached, with its parsed body, though most never come again | Once that cache is half full, it takes only a body that has come before |
| Each refresh wrote "not in this segment" to every term that was searched | A small segment's filter answers that each time |
| The listed matches of recent searches, and arrays for each step of a scan | [Kept answers](kept-answers.md) are far smaller, and scans reuse their arrays |
| Each checkpoint copies the bits of a boolean and of a favourite range, 12 MB in all | None. One thread copies them, while the others follow pointers |

The first two together took a pause to 26 to 43 MB and 16,000 to 20,000 cards. We did not time them apart. On a real node with three cores, at its real rate for each, a pause took 22 to 25 ms every 2.3 s, which is 1% of the time.

Survivors were also copied twice, and the cards that point to them scanned twice. They are now promoted at once, which [we had declined](collector.md#g1-up-to-8-gb-of-heap) for the garbage that it makes old. One pair each, side by side on two cores:

| Promotion | Searches: median pause, ms | Marking cycles | A load of 1M with 1 GB: all pauses, s | Marking cycles | µs a listing |
|---|---|---|---|---|---|
| After one pause | 34 | 3 | 4.3 | 18 | 107 |
| **At once** | 25 | 3 | 3.6 | 21 | 110 |

**So a node's p99 is at the edge of showing them, and a search of 75 nodes meets one about half of the time.** What is left is mostly Caffeine's links, and the entries of terms and answers that are new. Ending that needs those outside the heap too, or ZGC.

## On a real node

`bench/real-shard -- --warm-up 85s --duration 30s`, on seven cores at the real rate, in turns. The new build is `f31d6862`, which also has [kept answers](kept-answers.md) and [the new loops](matching-by-lines.md). The old one is `29d3babb`.
**The test suite ran on the same cores, with a load average of 55 to 70.** The old build never got warm there, so its figures overstate the gain: on three cores and a quieter machine, one run of it took 1.92 ms.

| | New, three turns | Old, three turns |
|---|---|---|
| ms of CPU a search | **1.53; 1.38; 1.37** | 4.49; 5.57; ran out of heap |
| The same search of an empty index | 0.55; 0.50; 0.72 | 1.10; 1.16 |
| So on a full node, by the script's estimate | 1.09; 0.97; 0.79 | 3.60; 4.62 |
| Share of the real rate | 97 to 99% | 41%; 28% |
| p99, ms | 43; 23; 26 | 308; 969 |
| Anonymous memory, GB | 9.4 to 9.5 | 7.1 |
| Answers checked, none wrong | 575 | 207 |

**So 1.0 ms is missed, and 0.7 by far.** The rig, which has no network, took 0.97 to 1.05 ms, where the old build took 1.46 with 12 GB of heap. The third estimate is too low, since its empty index was timed in a noisy moment.
A lone node, which also fetches, took 1.89 ms in one run on three cores, after only 94,000 searches. Its target is 1.3.

With seven threads a young pause took 16 to 32 ms, a mixed one 19 to 47 and a remark up to 45. The heap's live 1.85 GB is near where marking begins, so a cycle ran every dozen pauses.

## What it costs elsewhere

- **The standard traffic was dearer until late.** `bench/thin` with 1M listings that never repeat took 0.91, 0.86 and 1.08 ms in short runs, beside the old build's 0.79, 0.71 and 0.81. A profile put half of that in reading columns:
  their pages lay apart, and each line of a run looked up its page. With both mended, and a longer warm-up, one pair that shared four cores took 0.76 against 0.81. Those builds differ in much else. Routed, nested and vector searches were not timed.
- **A heap of over half the machine now leaves these caches less room than they had.** With 166 MB outside the heap, a twentieth of what the shard wants, a search took 19 ms in its first 27,000, against 4 to 5. The rig lived for its five minutes, and no answer differed.
- A node may take three times its heap outside it, where it took as much again.

## What we got wrong

- Wide rows were made only while all columns took under 2 GB. A node of six shards would have had them for two. That limit now follows the room outside the heap.
- A term let go of a closed segment's postings only when it was next searched. In a cache of 26 GB, a merge or a deleted index would have left gigabytes until it was full. The cache is now swept once closed segments are a thirty-second of the open ones.
