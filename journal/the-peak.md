# The peak on 32 machines

This answers [the question for machines](peak-question.md). We borrowed them twice: to find the causes, and to compare the result with release 0.6.0.

## Method

There were 32 nodes of eight cores with a heap of 6 GB and TLS, 16 store machines of three cores, and five to eight generators of eight. The index had 248M listings in eight shards, with 500 updates a second. The standard traffic went beside it: 8,500 routed searches and 2,670 updates a second. Clients had 256 connections to each node.

A run sent 8,000 whole-catalog searches a second for 150 s, and then 6,500, at which the replicas were 47 to 54% busy. It killed the controller, and then the third zone for 45 s. At the end it sent 36,000 and three times the routed searches for a minute. That is [the peak's agenda](../docs/testing/scale.md#the-peak) in eight minutes, without its rising step.

**The hosts decide much.** They withheld 0.5 cores from the median replica in our first run, and under 0.1 in the last three. The machines' kernel also drops file pages that were not read lately, although memory is free, so searches took 100 to 3,700 faults a second from the disk. Only runs on the same machines compare, and those differ by their hosts' minute too.

## Where the time goes

Both columns are at 8,000 a second. Before is commit a17b0c1a on the first machines. After is 782f7f05 on the second, with the steps of the 22 nodes that were not killed later.

**The limit** for a whole-catalog search is two round trips of 1 to 2 ms, and the costliest of its eight shards, about 2 ms: 4 to 6 ms. The median was 37 ms before, and 10.7 after. The limit for the rate is a group's cores. At 1.4 ms a call with the network's part, its 32 cores would carry about 20,000 a second beside the routed searches.

| ms, typical; slowest 1% | Before | After | Before: machines' means, half; 90%; last | After |
|---|---|---|---|---|
| The client's whole search | 37; 403 | 10.7; 47 | | |
| Until every shard has answered | 29; 387 | 6.9; 36 | 40; 42; 46 | 9.2; 10; 11 |
| One call | 6.6; 68 | 3.0; 21 | 8.8; 22; 61 | 4.0; 5.5; 6.6 |
| Its queue | 0.21; 51 | 0.05; 7.5 | 1.3; 9.5; 24 | 0.19; 1.1; 1.3 |
| Its turn, by the clock | 0.79; 14 | 0.58; 9.3 | 1.7; 3.3; 6.9 | 1.1; 1.7; 1.8 |
| Its CPU | 0.64; 7.2 | 0.56; 6.6 | 1.1; 2.2; 2.9 | 0.85; 1.4; 1.5 |
| Merging and fetching | 0.04; 19 | 0.04; 9.7 | 1.7; 2.1; 3.1 | 0.9; 1.1; 1.3 |
| A pause of the collector | 22; 55 | 16; 44 | 25; 29; 33 | 17; 21; 22 |

| Cores of 8: the median replica; a writer | Before | After |
|---|---|---|
| Searching | 3.18; 0.36 | 2.76; 1.12 |
| Network threads | 0.72; 0.42 | 0.60; 0.41 |
| The collector | 0.15; 0.01 | 0.15; 0.05 |
| The tunnel and the rest of the machine | 0.84; 0.66 | 0.81; 0.63 |
| Withheld | 0.48; 0.17 | 0.04; 0.03 |
| Waiting for the disk | 0.09; 0.03 | 0.01; 0.01 |
| Idle | 2.35; 6.03 | 3.59; 5.45 |

**Why the last were last.** Before, one group had two starved hosts, which withheld 2.3 and 1.6 cores. Its other two nodes had queues while a fifth of their cores idled, and its writer was cold. That group made the whole p99. After, no group was full. **Most of the difference between these columns is the hosts':** release 0.6.0 also had a p99 of 47 ms on the second machines.

## The changes

| Cause | Change | Its own gain |
|---|---|---|
| [A convoy on a lock](lock-convoy.md) idled a fifth of a full node | Quotes without a lock | Search threads were blocked for 6% of their turns, and not 18%. Full nodes used 6.7 cores, and not 6.2 to 6.6 |
| What was still idle | [Spare turns](lock-convoy.md#spare-turns) | At least 5% more answers from a full cluster, in three turns of three |
| [Equal callers passed each other](bugs/equal-callers-wait-unequally.md) | A weight for the common queue, and one lenience | A p99 of 412 ms in the rig, and not 712. Not timed alone on machines |
| [Full pools hid the surge](bugs/full-pool-hides-the-surge.md) | Any queue that stands lowers the lenience | Not timed alone. The first machines had waits of 2.3 s for a connection. On the second no build had, so they do not show it |
| A writer that stood in took 1.7 to 2.9 ms for a search, and a replica 0.9 | It practises one call in 8 while the cluster is busy | 1.2 to 1.5 ms. It costs a writer 0.8 cores, and a replica up to 0.15 |
| Mixed collections took 30 to 47 ms, six in a row | See below | Time in pauses past their first 15 ms fell to under half |
| [The controller's death](failing-over-under-load.md) stalled every node | Leases outlive a join | The p99 of those 40 s was 42 ms, and 61 for the release |

### The collector

A replica's caches are 3 GB of its 6. Beside a young generation of 2 GB, marking began at 3.2, and so never stopped. One cluster ran four settings on eight nodes each, for 150 s. These are the replicas that held one large shard:

| Young generation; marking from; goal | In pauses, % of the time | Past 15 ms of a pause | A mixed pause, ms |
|---|---|---|---|
| 2 GB; 52%; 50 ms, as it was | 0.72 to 1.07 | 0.24 to 0.48 | 30 to 38 |
| The same with 20 ms, in up to 32 steps | 0.88 to 1.11 | 0.17 to 0.24 | 18 to 19 |
| 1.25 GB; 64%; 20 ms, in up to 16 | 0.63 to 1.40 | 0.10 to 0.30 | 23 to 26 |
| **1.5 GB; 60%; 25 ms, in up to 16** | 0.70 to 0.85 | 0.08 to 0.18 | 21 to 27 |

Nodes with eight processors and 4 GB of heap now have the last. A heap of 24 GB was not run. The pause that ends a marking still takes 40 to 60 ms.

### What we did not keep

| Option | Why not |
|---|---|
| The primary draws lots like a replica at any load | It would add a third to a group's capacity. But the manual promises that it answers only when replicas are missing or overloaded, and the target is met without it |
| Each search bound to a core | [No better](lock-convoy.md#spare-turns) than spare turns |
| Queues of wide searches held at 100 ms in an overload, and not 150 | In the simulator it cost 6 to 9% of the whole-catalog answers, and took their p99 from 430 to 260 ms at 128 nodes. It may be the cure for small nodes, below |

## The result on machines

The second machines ran three builds in turn, once each, at feature level 3. The first lacked the spare turns, and had a rule for callers and compiler flags that were later withdrawn. Its nodes had never been searched.

| | Target | Without spare turns | Release 0.6.0 | 782f7f05 |
|---|---|---|---|---|
| 8,000 a second: p99; routed p99, ms | 150; 25 | 61; 23 | 47; 16 | 47; 22 |
| The controller is killed: the same, over 40 s | | 43; 15 | 61; 28 | 42; 16 |
| The minute in which the zone is lost: % within 500 ms, whole-catalog; routed | 99.9 | **99.77**; 99.98 | **90.5**; 99.90 | **99.83**; 99.97 |
| The next minute, as it returns | 99.9 | **99.44**; 100 | **95.1**; 99.96 | 100; 100 |
| Writes resume, s | 4 | 3.6 | 2.3 | 2.9 |
| Overload: whole-catalog answers a second; routed | | 12,670; 21,540 | 12,260; 22,030 | 13,870; 21,840 |
| Their p99s, ms | 600; 250 | 594; **311** | **647**; 63 | 492; 218 |
| Acknowledgment; freshness p99, ms | 300; 1,200 | 251; 1,090 | 297; 1,114 | 283; 1,106 |

- In both of our runs the lost zone also had the controller.
- The routed p99s of 22, 218 and 311 ms include generators that were late. In the last run the punctual ones saw 15 to 17 ms at the peak, and 58 to 65 in the overload.
- We did not search for the most that each build answers of the overload's mix. With a third of those routed searches, the cluster answered 14,400 to 15,500 whole-catalog ones, so 13,870 is about 90% of that.
- The model checked 1,998 answers of the first run against all 248M listings, and found none wrong. The other two ended before their check of the large index did.

On the first machines a17b0c1a answered 85% of whole-catalog searches in the first ten seconds without the zone, and 94% after them. In its overload both kinds had p99s of 2.6 to 3.6 s. Those hosts withheld more.

## The result on one machine

`sluice bench sale-day --nodes 8 --node-cores 2 --listings 1000000 --seed 4471 --warm-up 80s --duration 20s --rows overload,zone` ran in turn for release 0.6.0 and commit 0cf3c86a, under one generator. That commit had the first, withdrawn rule for callers. Nodes of two cores get neither the spare turns nor the collector's settings. No answer was wrong. Pairs are routed searches, and then the search box's.

| | 0.6.0, run 1 | 2 | 3 | 0cf3c86a, run 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| Busy as the zone goes, % | 58 | 50 | 54 | 48 | 52 | 51 |
| Without it: % within 500 ms | 100; **99.8** | 100; 100 | **99.66; 97.74** | 100; 100 | 100; 100 | 100; 100 |
| The worst spell of its return | **96.7; 95.7** | 100; 100 | 100; **99.82** | 100; 100 | 100; 100 | 100; 100 |
| Writes resume, ms | 1,115 | 971 | 1,288 | 220 | 698 | 798 |
| Overload: offered a second | 35,964 | 55,042 | 48,604 | 36,532 | 58,474 | 52,319 |
| Answered a second | 8,169; 2,738 | 11,514; 3,533 | 10,677; 3,203 | 9,848; 3,792 | 11,664; 3,631 | 10,819; 3,513 |
| % of the peak | **89.95**; 94 | **85; 75** | **88; 79** | 108; 125 | **80; 75** | **84; 78** |
| Their p99s, ms | **3,353; 3,437** | **650; 979** | **674; 983** | **352; 667** | **802; 1,148** | **857; 1,156** |
| The wait for a connection, p99 | 2,949 | 596 | 630 | 280 | 766 | 818 |
| Acknowledgment; freshness p99 | **660**; 1,180 | **326**; 1,174 | **389**; 1,077 | 276; 1,122 | **309**; 1,105 | 282; 1,117 |

The host withheld much from both first runs, so they do not compare. Each build's rate is set by how busy it is, and the release's two misses of the zone began busier.

**The overload on small nodes is not mended.** The peak rose by 6 to 8%, so more was offered, and the p99s were 17 to 27% worse.

## What stands in the way

1. **The first two seconds without a zone.** All of the miss is there: 4 and 6% of those seconds' searches took over 500 ms. The four nodes that are left to two groups went from 2 to 4.5 cores to 7.1 within a second, and had worked the backlog off after two. Their new searches find no kept answers, and the balancer takes a second to relieve them of their clients. Only more capacity in those groups would end it, as by a fourth zone or a primary that shares at all times.
2. **A stalled disk in a group of two.** That was the first run's 99.44%. One writer had 5 cores waiting for its disk for two seconds, and its only mate could not carry the shard alone.
3. **Clients' pools, on small nodes.** Nearly all of an overload's routed p99 there is the wait for a connection. A node is offered 7,000 requests a second on 256 connections, which allows 36 ms for each, refusals included. A whole-catalog search that waits 300 ms takes eight times that. We did not measure which of the queues and the one network thread holds them longest.
4. **Refusals on small nodes.** Two refusals for each answer still take about a fifth of their capacity.
5. **A starved host's own clients.** A client that sends routed searches straight to a replica ignores `/_ready`. One such node of 24 took the routed p99 from 25 to about 50 ms on the first machines.

## What went wrong in the runs

One run on the first machines was lost to a JVM flag that a quarter of the nodes refused. Their absence led to [a fault of the planner](bugs/large-shards-share-a-disk-after-a-restart.md). So the collector's settings and the lock were measured while two large shards shared four nodes, and while the large index took no updates.
