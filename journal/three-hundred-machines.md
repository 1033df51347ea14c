# The second run on 300 machines

Release 0.1.0 refused half of the whole-catalog searches at this size. `20801971` answered all 48 million searches of the ten steady minutes, and still missed most targets for latency and failover.

This is one run of [the complete agenda](../docs/testing/scale.md), on a new index of 400 shards of 62,500 listings, after four minutes of warm-up. Nodes had 2 cores and a 3 GB heap, on a tunnelled network and shared hosts.
The store had 22 machines and the coordinator three. Of 15 generator machines we kept the 12 whose hosts stole least during the load; nodes and stores were taken as they came.

## Figures

Each p99 and share is that of the step's worst minute. Misses are bold.

| Step | Freshness p99, ms | Acknowledgment p99 | Write gap | Routed p99 | Whole-catalog p99 | Routed answered | Whole-catalog answered |
|---|---|---|---|---|---|---|---|
| Steady | **1,278** | **403** | | **53** | **289** | All | All |
| Steady, all ten minutes as one | 1,139 | **332** | | **38** | **188** | All | All |
| Merge wave | **1,311** | 778 | | **107** | **319** | **99.994%** | **99.995%** |
| A writer is killed | 1,425 | 1,278 | **2,834** | 31 | 154 | 99.998% | All |
| Paused | 1,130 | 2,441 | **5,145** | 36 | 182 | 99.999% | 99.99% |
| Cut off | 1,090 | 4,456 | **6,390** | 33 | 165 | 99.998% | 99.98% |
| Loses power | 1,098 | 1,540 | **2,982** | 33 | 158 | 99.999% | 99.97% |
| Its machine is destroyed | 1,147 | 1,942 | 4,555 | 32 | 151 | 99.998% | 99.91% |
| The controller is killed | 1,114 | 266 | 758 | 34 | 174 | All | All |
| No coordinator | 1,147 | 383 | | **46** | **172** | All | All |
| A move and a restart | 1,139 | 336 | **1,024** | 35 | 165 | All | All |
| A zone is lost, with the controller | 1,688 | 8,028 | **9,437** | 194 | 5,472 | **98.4%** | **92.0%** |
| Half the cap | 1,188 | 354 | | **32** | **152** | All | All |
| A hostile store | 1,278 | 469 | | **27** | 123 | All | All |

The store got 4.55 requests a second for each node. The wave's merges took 392 s, so they ran on through the single faults. The planned step shows 27 failed updates, all in its last second, which we take for the first of the zone's loss.

No answer was wrong in 904 million hits, and all 1,600 copies passed the audit. The judge found no violation in 50,204 acknowledged writes, 8,949 answered searches and 185 takeovers. It left the five rules about the catalog unjudged.
The held replica fell 266 checkpoints behind and refused searches meanwhile. A shard gets a marker only every 40 s at this size, and none caught it answering.

## Why each target was missed

These are correlations within one run. None has been reproduced at a smaller size.

| Miss | What was measured |
|---|---|
| Acknowledgments | In all nine half-minutes with a p99 over 300 ms, a store machine lost 1.2 to 2.2 of its 4 cores to its host. In the nine when none lost a whole core, the p99 was 264 to 281 ms |
| Freshness | Seven steady seconds had a marker over 1.5 s old, the worst **5.5 s**. In six, one and the same store machine was losing 1.7 to 2.6 cores. A minute has only 600 markers |
| Routed searches | 0.56% took over 50 ms. A third of those went to one node, whose host stole 0.4 of a core, and 61% fell in the 5% of node-seconds with 0.2 or more stolen. And G1 stopped the median replica for 30 ms every 4 s, which is 0.75% of the time. Together that is more than the 1% that a p99 allows. Generators with a delay of 1 ms of their own still saw 32 ms |
| Whole-catalog searches | Not isolated. The median was 52 ms, against 23 at 48 nodes. With 75 calls to nodes that pause so often, over 40% of searches should meet a pause |
| The wave | The generators' own delay rose to 9 ms with it, so the shared hosts were probably full too. Not isolated |
| One writer fails | A kill or a loss of power was noticed in 0.6 s, a pause in 3.3 s, and the cut, which took up to 2.4 s to apply, in 4.5 s. The successor then took 1.0 to 1.8 s to claim and replay, and after a kill or a loss of power 0.9 to 1.4 s more to acknowledge. Its machine was full: 1.6 to 1.7 cores busy, and 0.3 stolen |
| The zone's write gap | The controller was in the zone. Its successor took office after 3.2 s, took the last node for gone at 7.0 s, and the last replay ended at 8.6 s |
| The zone's searches | Four fifths of the lost whole-catalog searches fell in the first 10 s, when the median survivor was at 1.6 cores. Half a minute later it was at 1.1, and a few nodes were still slow |
| The zone's return | Requests waited up to 10 s, as they had at 48 nodes, where they went to nodes that were listening and still downloading. `ea3b5e43` was meant to cure that, and did not |

So the next things to try are shorter pauses, passing a slow node's routed searches to its peers sooner, a successor that sheds its searches as it takes over, and a port that opens only when the node can answer.

## A node's work does not grow with its peers

The median replica, with the same share of the traffic. Its packets are those of the cluster's own device, in and out.

| | 48 nodes, `cdc1245e`, relays forced on | 300 nodes |
|---|---|---|
| Busy cores | 0.96 | 0.97 |
| Of those, the node's process | 0.65 | 0.61 |
| Its network thread | 0.19 | 0.18 |
| Outside it, which is mostly the tunnel | 0.31 | 0.37 |
| Context switches a second | 12,600 | 14,600 |
| Packets a second | Counted wrongly | 2,540 |
| Connections, the tunnel's and the generators' included | Counted wrongly | 1,900 |

The controller had twice the packets, and its own thread used 0.03 of a core. A writer's machine used 0.60.

## The rehearsal on 48

`cdc1245e` ran the brief agenda. In its warm-up the routed and whole-catalog p99s were 21 and 76 ms, and the wave's 34 and 142. Writes resumed 1.5 s after a kill, and within 4.9 s after the other faults. The judge found no violation in 22,384 writes.

| It found | Since |
|---|---|
| One balancing move spoilt the steady minute: three replicas fetched a shard at 130 MB/s each, the whole-catalog p99 was 918 ms, and 0.13% were refused | New copies are paced (`c8705dc8`). At 300, four steady moves refused nothing |
| With a zone lost, 87% of whole-catalog searches were answered. Most slow ones were on a last replica that had restarted 11 s before | |

## What the rig got wrong

- We released the rehearsal's machines before seeing that the generators' last files had not been copied. Its last two steps and its audit are unknown.
- The first sampler counted each packet once for every layer of the tunnel, and only IPv4 sockets.
- Each generator listed the shards every second, which makes one node call all the others. At 300 nodes it now does so every third second. We did not measure the gain.
