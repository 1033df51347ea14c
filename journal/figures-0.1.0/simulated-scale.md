# 300 and 1,000 nodes, simulated

**The figures on this page are simulated**, except for the controller's drill at the end. [scale.md](scale.md) has those of real machines.

The simulation runs the production replication, request budget, catalog reads, cleanup and planner on a seeded clock. It models:

- **the standard store**, with its latencies, 90 MB/s for a request and its cap, and no limit on its total bandwidth;
- **each node's link**, 10 Gbit/s each way unless stated, shared equally by its transfers;
- **shards** with three replicas in three zones. Their files are only sizes, and are flushed and merged about as in
  [shard-costs.md](shard-costs.md). They start empty, and a wave adds 6 GB to each;
- **the probes** by their delays alone.

It has no searches, CPU time, disk time or start of a JVM, and the log's bytes are left out. So its times are floors. At 12 nodes it gives
57 requests/s and a freshness p99 of 1.15 s, where [real processes](steady-state.md) gave 55 to 57 and 1.15 s.

```sh
mvn -q -Dquick -DskipTests package
run() { java -Xmx12g -XX:+UseSerialGC --add-exports java.base/jdk.internal.vm=ALL-UNNAMED \
  -cp 'target/classes:target/test-classes:target/lib/*' "$@"; }
run io.sluice.sim.scale.GrowthReport                           # 300 nodes, every step: about 9 minutes
run io.sluice.sim.scale.GrowthReport --gigabits 1 wave
run io.sluice.sim.scale.GrowthReport --wave-cap 1650 wave
run io.sluice.sim.scale.GrowthReport --nodes 1000 --shards 4000 --updates 2500 zone restart
run io.sluice.sim.scale.GrowthReport --nodes 100 --shards 400 idle
```

`GrowthTest` asserts the targets at a small size. Each figure below is from one run with seed 1. Freshness is the p99 of the worst minute.
Requests include those that the store refused, and a peak can pass the cap by the store's one second of burst.

## 300 nodes, 400 shards

25,000 updates/s under a cap of 3,000, on commit `a88b2f5`.

| Step | Seconds | Requests/s | Peak | Throttled | Freshness, s | Target |
|---|---|---|---|---|---|---|
| Steady | 120 | 1,413 (4.71 a node) | 1,863 | 0 | 1.13 | 1,500/s and 1.25 s |
| Idle | 300 | 138 | 385 | 0 | | 150/s |
| The cap halved | 120 | 1,414 | 1,736 | 0 | 1.12 | |
| A zone loses power | 45 | 1,230 | 2,374 | 0 | 1.13; writes waited 4.1 s | 5 s |
| It returns, until all copies have caught up | 8 | 1,846 | 2,441 | 0 | 1.13 | |
| Cold start with a new index, until the same | 5 | 1,368 | 6,047 | 1,103 | | |
| With 6 GB shards on the disks | 5 | 4,112 | 8,356 | 6,671 | | |
| With 6 GB shards and empty disks | 88 | 2,850 | 9,034 | 19,739 | | |

### A wave of 400 merges of 6 GB

All the merges end at the same instant, and the wave lasts until every replica serves them. No replica refused a search and no write was refused.

| | Seconds | Freshness, s | Worst lag, s | Requests/s | Peak | Throttled |
|---|---|---|---|---|---|---|
| Target | 900 | 1.5 | 3 | | | |
| 10 Gbit/s, `a88b2f5` | 167 | 1.13 | 0.18 | 1,811 | 2,644 | 0 |
| 1 Gbit/s, `6cf091e` | 360 | 1.43 | 0.47 | 1,627 | 2,450 | 0 |
| The cap drops to 1,650 unannounced, `6cf091e` | 508 | 1.12 | 0.62 | 1,581 | 2,484 | 4,453 |
| 1 Gbit/s, `2e60c00` on 12 nodes | 358 | 1.44 | 0.40 | 64 | 104 | 0 |
| The cap drops from 120 to 66, `2e60c00` on 12 nodes | 438 | 1.18 | 0.51 | 63 | 112 | 243 |

The rows of `6cf091e` used four streams for large merges and packs of 4 MB. The last two rows repeat them on 12 nodes with the present
three streams and 8 MB. The wave moves 9.6 TB, so a store that gives less than 11 GB/s in all would miss the 15 minutes.

## 1,000 nodes, 4,000 shards

The cap is 10,000. Traffic in proportion to the nodes is 83,000 updates/s. With that, the simulation does not fit 11 GB of heap,
so it ran at a tenth of the size, and at full size with light traffic. Groups share only the cap: with packs of 4 MB, 12 nodes with 48
shards made 5.84 requests/s a node, and 1,000 with 4,000 made 5.85.

| Commit `2e60c00` | Seconds | Requests/s a node | Peak, all nodes | Throttled | Freshness, s |
|---|---|---|---|---|---|
| Target | | 5, or 0.5 when idle | | | 1.25 |
| 100 nodes and 400 shards, traffic in proportion: steady | 120 | 4.90 | 678 | 0 | 1.20 |
| Idle | 300 | 0.46 | 340 | 0 | |
| 1,000 nodes and 4,000 shards, 2,500 updates/s: steady | 120 | 4.40 | 5,471 | 0 | 1.07 |
| A zone loses power; writes waited 4.6 s | 45 | 3.98 | 10,233 | 0 | 1.09 |
| It returns | 7 | 7.38 | 13,324 | 0 | 1.08 |
| Cold start with a new index | 10 | 15.8 | 59,305 | 96,701 | |
| With small shards on the disks | 13 | 25.3 | 66,434 | 210,224 | |

A cold start is well past the cap, since takeovers and freshness proofs never queue. It ends by retrying, and with the
disks kept it misses the 10 s that one node's restart is allowed. No wave ran at this size.

## The controller

The production planner with fake nodes, from `mvn -Dquick test -Dtest=LargeClusterTest`. Times are its thread's CPU on an AMD EPYC
core of a busy machine. A group has 16 shards at 1,000 nodes, and 5 or 6 at the other sizes.

| Nodes | 12 | 48 | 300 | 1,000 |
|---|---|---|---|---|
| A writer fails and returns: planning, ms | 0.25 | 0.25 | 0.54 | 2.6 |
| Bytes of layout for each node | 883 | 904 | 932 | 2,465 |
| Pushes to nodes that must act | 8 | 8 | 8 | 8 |
| A zone is lost: planning, ms | 0.5 | 1.5 | 10 | 85 |
| KB of layout for each node | 1.5 | 5.9 | 37 | 328 |
| Cold start: planning, ms | 0.8 | 1.8 | 30 | 755, on a cold JVM |
| KB of layout for each node | 3.5 | 13 | 78 | 674 |
| A second with no change, ms | 0.5 | 0.5 | 1.2 | 4.3 |

Bytes and pushes follow the size of the change. These still grow with the cluster:

- Every node gets each change, on a probe that it would have had anyway, and then looks through all shards for its own.
- The probes, a look at all groups in each plan, and a review of the grouping every 5 s, which the times above include.
- Health and the `_cat` tables, which call every node.

### Over real connections

This is measured. The real controller has a JVM of its own and talks over TLS on loopback to real agents with fake shards. All
processes shared two busy cores. No live node was taken for dead when the controller changed, but [some were on 300 machines under load](scale.md#what-the-misses-at-300-nodes-come-from). It was not run at 1,000.

```sh
run io.sluice.cluster.plan.ControllerDrill "$(mktemp -d)" 2181 300 400
```

| Nodes | 12 | 48 | 300 |
|---|---|---|---|
| Its process with no fault, cores | 0.06 | 0.06 | 0.07 |
| Sent in 20 s with no fault, KB | 83 | 356 | 1,256 |
| The same with a writer killed | 82 | 372 | 1,373 |
| The same with a zone killed | 63 | 427 | 8,547 |

The last column is from commit `f417216`, and the others from `6cf091e`.
