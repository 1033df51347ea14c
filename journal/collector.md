# Which garbage collector

## Problem

On 2-core machines a single node would answer slowly for half a second or more, every so often, and no profile of CPU showed it. A real-time thread that slept 5 ms at a time
on each machine never woke 60 ms late, so it was not the host. The collector's log had it: ZGC let the 3 GB heap fill, about every 22 s, and then took 0.2 to 1.1 s to collect
the young generation. The longest of those was at the very second of the worst run of slow searches. It pauses nothing, but its worker takes one of the two cores, and a node
that needs 0.9 of them with its kernel has too little left.

## Options

Twelve machines, the standard traffic, commit `e8f80e5`, about 100 s for each after a warm-up. One run each, in turn.

| | Routed p99 and p99.9, ms | Whole-catalog p99, ms | Freshness p99, ms | Nodes' cores |
|---|---|---|---|---|
| ZGC | 53 and 291 | 145 | 1,391 | about 6.8 |
| **G1, with a goal of 10 ms and huge pages** | 23 and 71 | 116 | 1,261 | about 6.5 |

G1 paused once a second or so, for 6 to 12 ms at the median and 40 ms at worst. The ZGC run included 20 s under a profiler. Without one, its ten-second stretches had a routed p99
of 13 to 33 ms when we could read them, so the gain is in the bad seconds and not in the usual ones.

## The first choice

G1 below four cores, and ZGC from there up. [Earlier comparisons](cold-start.md#compiler-and-collector) had kept ZGC because G1's pauses are most of a search's p99 on a node with cores to
spare, and that still holds. Our wrong guess was to take "no pauses" for "no stalls". Three and four cores are unmeasured, so the boundary is a guess too.

## G1 up to 8 GB of heap

On 48 machines G1 still paused for 17 ms about once a second. That is over 1% of the time, and so it set the routed p99. We ran variants side by side on [three replicas of one group](search-path.md#the-rig), each allocating 240 MB/s on a busy machine.

| Variant | A pause every | Median, ms |
|---|---|---|
| As it was | 1.1 s | 14 |
| A larger young generation, and promotion after one pause in place of 15 | 2.9 s | 10 |
| The same, with a heap of 2 GB that never shrinks | 4.2 s | **38** |
| That heap, touched at the start | 4.2 s | 16 |
| 1 GB that never shrinks, in a later run with less allocation | 3 to 5 s | 30 |
| **That, with the old generation's next 64 MB touched ahead** | 3 to 5 s | 15 |

- **G1 gave memory back** after each marking, down to 600 MB. The young generation is a share of what is left, so our earlier floor of 45% had done half of what we thought.
- **The longer pauses were page faults.** These virtual machines take 5 ms for the first touch of 2 MB, and each pause promotes 6 MB into pages that were never used. `AlwaysPreTouch` cures that, but took 5.2 s for 2 GB, which a restart cannot spare, and
  it touches any later growth inside a pause. `HeapPages` keeps just ahead of the old generation.
- **What survives** is about 11 MB: a third is the newest amendments and the columns made from them, an eighth downloads, and the rest many small entries of caches. No one change would halve it. Promoting at once gave 12 ms, and half as much garbage again in the old generation.

On 48 machines a pause then took 20 to 24 ms every 4.4 s, and the routed p99 was 21 ms.

**A forced young generation was a trap.** We had kept it large with `G1NewSizePercent` and a goal of 10 ms. On a writer with 1 GB, under a load and then 20,000 price changes a second, large arrays took the room that survivors needed. Each failed
evacuation made garbage old, and mixed collections of 10 ms could not keep up: 77 failures and a full collection, with 121 MB live. G1 now has a goal of 50 ms, which it meets with the largest young generation that we allow, and it may shrink that when room is short. The
same traffic then had one failure and no full collection, and a two-core node under searches paused for 15 ms every 4.7 s.

With pauses that rare, ZGC's barriers and threads are no longer worth their cost on a small heap. Beside G1 it took 804 millicores against 716 on two cores, and 1,158 against 976 with a 4M shard on four.

For half an hour we used G1 at every size (`afa73343`). Then we gave a node 24 GB of heap, and 5 GB of arrays and small objects that were replaced at 25 MB/s. G1 paused for 20 to 140 ms every 4.5 s, and for 620 ms while they filled. The machine was overloaded and
the node had too many collector threads, so that is too harsh, but we could not show that G1 holds a p99 of 25 ms there. **Over 8 GB, with four cores or more, a node keeps ZGC.** The boundary is the largest heap at which we saw G1 do well.

With the caches' arrays outside the heap, [G1 runs at every size](off-heap.md#the-collector).
