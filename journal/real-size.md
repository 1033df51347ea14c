# Shards of real size, at the full rate

## The problem

No cluster had taken all 8,000 whole-catalog searches a second, and none on machines had shards over a million listings. The headline figures were one node's CPU, multiplied.

## One machine

`bench/real-group` runs one group: a shard of 31M short listings (10.1 GB), a writer and three replicas on six cores each, and the store and the generator on the other eight.
Each search asks for one shard's part of a search of 400. Beside them go the shard's 62 updates a second, and a small index with 200 routed searches and the freshness markers.

These are one run at each rate, of commit a7c56602 on a quiet machine, with steps of 40 to 80 s. Every search was answered, and the model found none wrong among 2,000 of each run.

| At 8,000 a second (at 6,000) | p50, ms | p99 | p99.9 | Routed p99 | Freshness p99 | Cores of the four nodes |
|---|---|---|---|---|---|---|
| Steady | 1.9 (1.6) | 30 (20) | 57 (46) | 22 (12) | 1,081 (1,073) | 13.1 (9.5) |
| The writer is killed, and returns as a replica | 2.5 (1.8) | 75 (38) | 111 (68) | **72** (33) | **1,597** (1,040) | 14.7 (11.5) |
| A replica is lost | 2.7 (1.8) | 136 (92) | 178 (158) | **137 (90)** | 1,081 (1,147) | 11.2 (9.3) |
| It returns | 2.1 (1.7) | 62 (32) | 93 (58) | **61** (29) | 1,065 (1,057) | 14.2 (11.5) |

Writes resumed 0.8 and 1.0 s after the kill. A returning node warmed for 20 s. Loading took 459 s, and 772 s until the last merge.

**We had expected refusals with a replica lost,** since two replicas then have 12 cores for what took 13. But a search gets cheaper as a node gets busier: 1.6 ms with three replicas, and 1.4 with two.

Search threads took 9.0 of the 13.1 cores, and the collector 0.4. Most of the rest is the event loops, and here every search enters this one group, where a full cluster's group takes one in 75.
What this shows first is that **a routed search waits as long as the search box's**: on a node that is nearly full, both have the same p99.

## The question for machines

One machine has no network, no unequal hosts, and no slowest of several groups. On [300 small nodes](where-the-time-goes.md) the slowest group decided everything, but there a call cost more than its search.

So: with eight groups of 31M listings each, what rate is answered at a p99 of 150 ms? And do that and 99.9% answered hold through a wave of 10 GB merges, a paused writer, a replica far behind, a node with an empty disk, and a zone that goes and returns?
Eight groups are the fewest that give a slowest one and a lost zone of several writers. That is 32 nodes of eight cores, the largest that we can borrow.

## The machines

32 nodes of eight cores (a 6 GB heap, TLS), twelve store machines of four, and four generators of eight. They were virtual, with an older processor than the one machine's, a round trip of 2 ms, and 24 GB of free disk.
**Their hosts withheld a median of 0.9 cores from a node, 2.5 from one in ten, and up to 5 for half a minute.** Each figure is of one run, on commit d1d82466.

The index had 248M listings in eight shards (82 GB), with 500 updates a second. Beside it went the standard traffic of 32 nodes on a small index: 8,500 routed searches, 2,670 updates and the freshness markers.
No judge read this run, since the store's record of such a load would not fit its disks. So the clocks were not synchronized.

**No answer was wrong in the run with faults.** The model checked 2,000 of the search box's against all 248M listings, the generators checked 96M hits of the small index, and all 172 of its copies passed the audit.

### The load

It took 1,454 s and 82 more for merges, at 103 µs of CPU a listing (commit 7aaad1a5). The eight writers' cores would allow 400 s.
Every bulk touches all shards, so the load went at the pace of the one writer whose host withheld 40 to 60%. The others were 70% idle, and no primary moved. The planner has [since learned to count withheld time](slowest-group.md), which has not run on machines.

We had guessed that twelve store machines would share 82 GB evenly. The test store places a shard's segments by one hash, so one machine got three shards and filled up. Uploads waited until we gave it more room, and all 248M listings arrived.

### The rate

| Search-box searches sent, a second | Answered, % | p50, ms | p99 | Routed p99 |
|---|---|---|---|---|
| Nodes a few minutes old, in sudden steps: 2,000 | 100 | 28 | 131 | 67 |
| 4,000 | 99.2 | 77 | 655 | 81 |
| 6,000 | 98.3 | 58 | 561 | 82 |
| 8,000 | **82.8** | 440 | 3,195 | 2,408 |
| Then 4,000 for four minutes | 100 | 19 | 97 | 40 |
| Half an hour later, with no updates to the large index: 8,000 | 99.5 | 71 | 659 | 487 |
| The same with eight search-only nodes added | 100 | 21 to 34 | 208 to 330 | 183 to 365 |

So **these machines carry 4,000 a second within the p99 of 150 ms, and answer 8,000 only above it.** In the last two rows the generators were themselves late by 40 to 56 ms at the p99.

| The median replica, cores of 8 | At 4,000 | At 8,000 |
|---|---|---|
| Searching | 1.9 | 2.9 |
| Its network threads | 0.5 | 0.7 |
| The tunnel and the rest of the machine | 0.6 | 0.8 |
| Withheld | 0.7 | 0.8 |
| Waiting for the disk | 0.06 | 0.01 |
| Idle | About 4 | About 2.5 |

The limit for a search is three round trips and its costliest shard's CPU, about 9 ms. The p50 at 4,000 is twice that. The median replica is never full: the groups with starved hosts decide the tail.

Six of the added nodes were ready 65 to 85 s after their start, and the other two after about 150 s. Their 10 GB took from 55 to 210 s to arrive.

### Faults, at 4,000 a second

Each cell is of the step's worst minute.

| Step | Answered, % | p99, ms | Routed p99 | Freshness p99 | Writes resume, s |
|---|---|---|---|---|---|
| Steady | 100 | 107 | **43** | 1,122 | |
| Every shard merges about 4 GB | 100 | 194 | **61** | **1,810** | |
| A writer is killed | 100 | 274 | 34 | 1,655 | Unknown |
| A writer is paused for 60 s | 99.98 | 283 | 43 | 1,212 | Unknown |
| One is cut off for 20 s | 100 | 86 | 37 | 1,090 | 3.5 |
| One loses power | 100 | 69 | 28 | 1,139 | **2.2** |
| One's machine is replaced by an empty one | 100 | 81 | 38 | 1,098 | 3.4 |
| The controller is killed | 100 | **1,122** | **881** | 1,892 | 1.3 |
| A planned move and restart | 100 | 107 | 44 | 1,245 | **1.5** |
| A zone is lost for 45 s, and returns | **67** | **10,486** | **10,027** | 1,262 | **6.0** |
| Half the store's cap | 100 | 95 | **46** | 1,163 | |
| A hostile store | 100 | 78 | **40** | 1,114 | |

The merges took the small disks into their reserve, so some writes got a 429 for up to 20 s. That hides the two unknown times. Merges on writers that we killed began again, so the wave ran on through the faults, and we did not see it end.

Two things were weaker than planned. The power cut kept unsynced writes, since the folder that can lose them is too small for a shard.
And **no replica fell 200 checkpoints behind**: the node that we slowed had become a writer, and a second one kept up at 20 KB/s for each download.

### The lost zone

This is the large miss. For 85 s, 2,100 to 3,400 of the 4,000 were answered, while most survivors were two thirds idle.

- **Two groups had two of their four nodes in that zone,** as some must with three zones. In each, one survivor was merging, and one had 3 to 4.4 cores withheld. Another of the four had started from an empty disk two minutes before. Every search needs both groups.
- **The 10 s were mostly spent in the generators.** They had 12 connections to each node, and their errors were timeouts while waiting for one. With 22 nodes that is about 1,050 searches at once, which is full once a search takes 260 ms. The cluster then sees only what it can just answer, and refuses too few. The same arithmetic fits the 3 s in the fourth row of the rates. We did not run it again with more connections.

Real clients have such pools too. So a node that admits searches up to a wait of half a second can fill them, and then routed searches wait behind the search box's.

## What stands in the way

1. A group is as strong as its two weakest nodes, and nothing adds a copy or pauses a merge when a zone goes.
2. The waits that admission allows are longer than a client's pool can hold at this rate.
3. Searches stalled for about a second when the controller, which also held a copy, was killed. We later found a cause that fits, but do not know whether that run had the 503s which it needs.

### A stall after the controller's death

A node that has had a 503 in the last 10 s pauses a second between reads of the catalog. A node that joins a new controller must read it, and its searches wait for that. On five local nodes, after 4 s of stray 503s, the longest search after a kill took 1.0, 1.1 and 1.0 s. With no 503 it took 0.12 and 0.16.

That read now skips the pause. This alone changed nothing, since searches that came during the read waited for the next one. With both reads hurried, the longest took 0.14, 0.13 and 0.11 s.

The same wait remains while there is no controller. The node then reads every 1.5 s, and a search that comes during such a read waits for the next. It showed once in nine kills. [It now goes by the read that is under way](bugs/searches-waited-for-a-paced-read.md).
