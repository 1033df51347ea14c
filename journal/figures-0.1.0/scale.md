# Running on many machines

Sluice has run on **300 node machines** with 400 shards, three replicas each, 25,000 updates/s and 80,000 searches/s, through the complete run of faults
below. No answer was wrong, no acknowledged write was lost, and the store got 1,460 requests a second. **Two cores a node were too few for that load**: half
of the whole-catalog searches got a 429, and most targets for latency were missed, several of them by a factor of five or more. With 48 machines of the same kind it came much closer, and with 12 it met most targets. Only the run on 12 is of commit `46026cf`.

## What was measured

One run at each size, with **62,500 items a shard** (about 180 MB), TLS everywhere, the standard store and the [standard traffic](../../docs/testing/benchmarking.md).
The stores' disks and the time to load kept the shards from being larger. Each node was a virtual machine with 2 cores (AMD EPYC), 8 GB of memory and a 3 GB heap.
Hosts were shared and may differ in speed by a factor of two. The network was tunnelled, and at 300 nodes the tunnel took 0.5 and 0.8 of a core on the two replicas that we looked at. The store (24 machines at that size),
the generators (16) and three coordinators had machines of their own. `check record` added 50 requests a second on up to seven more small shards, with forced refreshes and merges,
and the blob requests include those.

| | Target | 12 nodes, `46026cf` ² | 48 nodes, `4924442` | 300 nodes, `30e1cf1` to `b4cac86` ¹ |
|---|---|---|---|---|
| Wrong answers | 0 | 0 in 36 million hits | 0 in 64 million | 0 in 899 million |
| Copies with every acknowledged write at the end | all | 64 of 64 | 256 of 256 | 1,600 of 1,600 |
| Steady stretch, after 120 s of warm-up | | 600 s | 60 s | 600 s |
| Freshness p99 of the worst steady minute | 1.25 s | **1.27 s**; 1.20 s over all ten | **1.27 s** ³ | **1.48 s**; **1.34 s** over all ten |
| Freshness p99 and worst, merge wave | 1.5 and 3 s | 1.43 and 2.9 s | **1.84 and 3.4 s** | **2.49 and 5.9 s**; five copies refused for some seconds |
| Acknowledgment p99, steady | 300 ms | 281 ms | **438 ms** ³ | **1,012 ms** in the first 315 s; **3,850 ms** over all ¹ |
| Blob requests a node each second, steady | 5 | **5.03** | 4.97 | 4.87 |
| Routed and whole-catalog p99, steady | 25 and 150 ms | 15 and 47 ms | **51 and 606 ms** ³ | **119 and 2,392 ms** |
| The same in the merge wave | 50 and 300 ms | 16 and 53 ms | **93 and 422 ms** | **245 and 2,376 ms** |
| The same with a node paused | 50 and 300 ms | 17 and 56 ms | 23 and 270 ms | **85 and 1,540 ms** |
| The same while a zone is lost | 50 and 300 ms | **1,294 and 1,204 ms**, from a node that had just restarted | | **3,244 and 4,063 ms** |
| Whole-catalog searches answered a second, steady | all | 16 of 16 | 62 of about 64 | **203 of 400** |
| Searches answered, steady | 99.99% | 100% | **99.97%** | **99.67%** |
| Searches not answered, merge wave | 0 | 0 | **88** | **39,163** |
| Searches answered, whole run | 99.99% | 99.999% | **99.96%** | **99.45%** |
| The same while a zone is lost and returns | 99.9% | 100% | **99.81%** | **97.8%** |
| Longest write gap after a kill | 2 s | 0.7 s | **6.3 s** ⁴ | **11.0 s** |
| After a pause, and after a partition | 5 s | 4.1 and 3.8 s | 4.2 and 4.6 s | **8.7 and 5.5 s** |
| After a loss of power | 5 s | 1.7 s | 2.3 s | **6.3 s** |
| After a machine is destroyed | 5 s | 3.7 s | 4.8 s | **7.4 s** |
| After a zone's nodes are killed | 2 s | 1.8 s | 1.4 s | **12.3 s**; **4.3 s** when repeated on `adbe479` |
| As that zone returns | | 0.5 s | 0.5 s | 45 s; not repeated |
| A move and a restart: longest write gap, and failed requests | 1 s and 0 | 0.6 s and 0 | 0.8 s and 0 | **9.0 s, and 4,757 updates** ⁵ |
| From a restart until all its copies serve | 10 s | **11 to 12 s** | 8 to **11 s** | 8 to **16 s** |
| The same for the slowest of a zone | 10 s | **23 s** | **14 s** | **63 s** |
| The same with an empty disk | | 25 s | 21 s | 31 s |
| The held replica: how far behind, and how soon it served | 200 checkpoints | 300 s, 5 s | 238 checkpoints, 15 s | 313 checkpoints, 6 s |
| Merging every shard to one segment | | 34 s | 53 s | 93 s |

Misses are in bold. Shards this small say nothing about segments of 6 GB; see [merge-waves.md](merge-waves.md). Freshness covers the copies that are started, and so not those that
are [warming up](failover-times.md#a-node-that-has-just-started). Latencies are those of the searches that were answered.

1. Changes to how a search picks its copies were loaded into the running nodes at seconds 320, 520 and 950. The first was a trial that starved writers, and the second took it out again.
   The acknowledgment p99 was 485 ms in the 70 s after that. [The journal](../many-machines.md#13-whole-catalog-searches-at-300) has each.
2. The store and the recorder shared one machine of eight cores. The power loss and the destroyed machine came 13 s after their times in [the agenda](../../docs/testing/scale.md#the-run). One steady minute had an acknowledgment p99 of 705 ms, and the others 245 to 293 ms.
3. That minute was full of merges. The same minute of the rehearsal before it, on a slightly earlier commit, had 1.20 s, 354 ms, and 28 and 171 ms.
4. The first successor was the held replica, whose downloads were crawling. The controller passed it over for another.
5. Eight other writers failed over in this step: see the third cause below.

At 300 nodes the paths from each node to the store's and coordinator's machines were kept open with an empty datagram every 12 s, since that network delays the first packet after a silence.

### What the misses at 300 nodes come from

- **Whole-catalog searches fill the busiest groups.** Each needs an answer for all 400 shards. The median node used 1.1 of its two cores, but shards are placed by their number and not by their size or
  traffic, and the largest group had 435,000 items against a mean of 333,000. All three of its replicas ran at 1.6 to 1.9 cores and refused, which failed the search, and their routed searches waited too.
  Give nodes more than two cores at this size. How many is not measured.
- **A successor has no time to spare.** It takes over while it still serves searches. After the kill, the claim took 1.8 s, one shard's replay 4.6 s, and the backlog the rest. Until `adbe479` a writer also
  went on standing in for missing replicas when it was slow with that.
- **A new controller took live nodes for dead.** The one elected after the coordinator's outage had to connect to 299 nodes while it searched. It convicted 24 of them, and its first layout reached them after 15 s.
  That is safe, but each writer among them failed over. A controller now [allows for its own slowness](../../docs/internals/cluster.md#failures), which has been tested at that size only in simulation.
- **Acknowledgments** wait for the slowest of some 17 writers, and behind any seller's feed on their shards. In the runs on 48 and 300 machines they also waited for flushes, which they no longer do.

A bulk that is under way through a node that dies fails, and its client must send it again. A shard whose queue is 5 s long answers 429. At 300 nodes, 17,671 of 35 million updates failed and 31,605 got a 429.

### Growth

In a steady stretch:

| Nodes | Updates/s | Searches/s | Of them whole-catalog | Blob requests/s | To and from the store, MB/s | Cores used by a node's process | Routed p50, ms | Whole-catalog p50, ms |
|---|---|---|---|---|---|---|---|---|
| 12 | 994 | 3,199 | 16 | 60 | 21 and 55 | 0.43 | 2.8 | 10 |
| 48 | 4,019 | 12,801 | 64 | 239 | 110 and 302 | 0.56 | 3.8 | 36 |
| 300, the first 315 s | 25,161 | 79,976 | 400 | 1,450 | 477 and 1,279 | 0.71 | 4.3 | 410 |

Requests grow in proportion to nodes, and a routed search's median does not grow. The work of whole-catalog searches does: a replica's node is asked for 114 shard searches a second at 48 nodes, and for
711 at 300. Each also waits for the slowest of 75 nodes, not of 12.

### Step by step

Steps run into each other, and a request counts where it ended. The 7 s of freshness under *kill* is the held replica, which answers until it is 10 s behind.
The halved cap is about what the cluster asks for anyway. At 300 nodes:

| Step | Seconds | Freshness p99, s | Worst, s | Ack p99, ms | Longest write gap, s | Updates refused or failed | Routed p99, ms | Catalog p99, ms | Searches answered, % | Catalog searches answered/s | Blob requests/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| steady | 600 | 1.34 | 2.2 | 3,850 | 10.2 | 6,244 | 119 | 2,392 | 99.67 | 203 | 1,460 |
| merge-wave | 90 | 2.49 | 5.9 | 1,237 | 2.8 | 0 | 245 | 2,376 | 99.46 | 106 | 1,544 |
| kill | 30 | 7.24 | 8.2 | 10,945 | 11.0 | 2,082 | 145 | 2,736 | 99.58 | 141 | 1,459 |
| pause | 75 | 1.34 | 3.0 | 5,702 | 8.7 | 668 | 85 | 1,540 | 99.70 | 202 | 1,402 |
| cut-off | 45 | 1.38 | 5.3 | 3,555 | 5.5 | 0 | 80 | 1,565 | 99.72 | 221 | 1,433 |
| power-loss | 30 | 1.38 | 2.2 | 5,702 | 6.3 | 147 | 100 | 2,040 | 99.66 | 174 | 1,506 |
| empty-disk | 90 | 1.38 | 1.9 | 4,391 | 7.4 | 224 | 146 | 1,688 | 99.63 | 166 | 1,446 |
| controller | 30 | 1.34 | 1.4 | 971 | 2.1 | 12 | 103 | 2,032 | 99.56 | 189 | 1,424 |
| coordinator | 40 | 1.52 | 1.7 | 518 | 1.6 | 0 | 111 | 1,663 | 99.64 | 192 | 1,457 |
| planned | 40 | 1.36 | 1.7 | 9,437 | 9.0 | 4,757 | 105 | 1,991 | 99.63 | 174 | 1,485 |
| zone-lost | 150 | 4.26 | 10.9 | 30,147 | 44.8 | 35,142 | 2,032 | 2,982 | 97.84 | 55 | 1,534 |
| half-cap | 130 | 1.46 | 1.9 | 594 | 1.6 | 0 | 147 | 2,392 | 99.61 | 171 | 1,445 |
| hostile | 60 | 1.31 | 1.5 | 618 | 1.7 | 0 | 100 | 1,884 | 99.67 | 185 | 1,464 |
| The first 45 s of zone-lost | 45 | 1.68 | 6.8 | 8,847 | 12.3 | 15,862 | 3,244 | 4,063 | 98.04 | 31 | 1,375 |
| Those again, on `adbe479` | 45 | 1.71 | 2.2 | 2,933 | 4.3 | 2,304 | 2,540 | 2,736 | 98.42 | 51 | 1,389 |

In the first loss of the zone the controller was in it, and in the second it was not.

![Freshness, latency and requests on 300 nodes](images/scale-300.svg)

The run on 48 nodes was a ten-minute rehearsal. On 12, the halved cap was less than the cluster asked for: freshness rose to **1.93 s** and the acknowledgment p99 to **1.8 s**.

![Freshness, latency and requests on 48 nodes](images/scale-48.svg)

![Freshness, latency and requests on 12 nodes](images/scale-12.svg)

### Histories

Each was judged with the store's journal, so the rules about the bucket cover every shard. [promises.md](../../docs/understand/promises.md) has the verdicts on 12, 48 and 300 machines. These smaller runs cut the power:

| Run | Faults | The recorder's acknowledged writes | `check judge` |
|---|---|---|---|
| 3 nodes, `e43eb60` | Power cuts that drop unsynced writes: 3 of a node, 2 of the store, and 1 of the nodes, store and coordinator together | 12,282 | Pass |
| 3 nodes, `719bb6f` | 20 power cuts at random in 205 s: 9 of a node and 11 of the store | 12,256 | Pass. The recorder hung on one dead connection, and its final audit ran once we had closed that by hand |

## What 100 GB shards would need

**This is a calculation, not a measurement.** It starts from [what one shard of 200,000 listings costs](shard-costs.md), and takes
400 shards in 75 groups of four nodes, so 5 or 6 shards on every node. At 3.2 KB a listing, a shard has 31 million.

| | Working | Need |
|---|---|---|
| A node's disk | 6 × 100 GB, and a quarter more for merges | 750 GB |
| The bucket | 400 × 100 GB, and the 2.4 TB that a merge wave replaces | 43 TB |
| The store's steady traffic | The figures at 300 nodes | 0.5 GB/s in, 1.3 GB/s out. Larger shards add tiers of merging, so this is a floor |
| A wave of 400 × 6 GB in 15 minutes | 2.4 TB in and 7.2 TB out | 2.7 GB/s in and 8 GB/s out; 40 MB/s on each node |
| Its uploads | 94 parts of 64 MB for each segment, and a start and an end | 43 requests/s |
| Replacing a node | 600 GB at 80% of 10 Gbit/s | 10 minutes, which takes 12 streams of 90 MB/s |
| Routed searches | 78,000/s at up to 0.35 ms, on 225 replica nodes. A seller's items lie together, so the cost follows the seller's size and the number of segments | 0.1 cores a node at 9 segments, while their pages are in memory |
| Whole-catalog searches | 160,000 shard searches/s at 0.5 ms if the cost does not grow with the shard, and at 79 ms if it grows in proportion | From 0.4 to 56 cores a node, before caches |

The last row decides the size of the machines, and its range is too wide to plan with: measure one full shard first. Nothing here
covers searches that wait for a disk, which they will once 600 GB of index sits behind far less memory.
