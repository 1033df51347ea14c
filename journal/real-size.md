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
