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

## Choice

G1 below four cores, and ZGC from there up. [Earlier comparisons](cold-start.md#compiler-and-collector) had kept ZGC because G1's pauses are most of a search's p99 on a node with cores to
spare, and that still holds. Our wrong guess was to take "no pauses" for "no stalls". Three and four cores are unmeasured, so the boundary is a guess too.
