# Thousands of shards

A hosting company gives each shop an index of its own. With 2,600 such indices on four nodes, a failover took 57 s, a restart
114 s and 130,000 requests, and idling two cores. `bench/many-indices.py` measures it.

## Where it went

Nearly all of it was work of the form "for every change, go over every shard":

- The planner chose every goal of a group again for each report, and added up a node's bytes for each choice.
- Each primary woke every second to find nothing to publish, and each wake copied the writer's list of shards.
- Each takeover read the old writer's head for itself. That head has an entry for every shard.
- All takeovers began at once, so all ended late, and they ran the store out of requests.

## What was chosen

- **Passes are spaced by their size** (`Passes`). A pass over n shards waits n/25 ms for the last if something needs it, n/2 ms if it
  is routine, and 3n ms if it seldom finds anything. So each takes a fixed part of a core. Up to 200 shards nothing is spaced.
- **The planner looks at the shards that were touched**, and at a whole group only now and then.
- **An idle primary sleeps** until its next write.
- **Takeovers take turns** (`TakeoverTurns`). Shards that a request waits for go first, with those that have records in the sealed log.
- **After a restart, one owner record leads to a head** that names the writer of most other copies.

- **The sealed head [withholds](withheld-shards.md) the shards that wait**, so their copies need no owner record.
- **Orders that are given before any term is known are found void from that head.** Each cost a read of its owner record.
- **A node keeps the definitions on its disk.** A start read one object for each index, 10,400 in all.
- **The sweep for orphans and the patrol of files slow down** in place of growing.

`-Dsluice.test.shard.weight=100` makes each shard count as a hundred, so that the simulator and `sluice check` take these paths.

## Measured

Four nodes, the store and the clients shared **three** cores of a busy machine. The figures above are from nine cores. On these three the old build could not
create the indices: it answered 503 at the 1,252nd. So no two figures here are from alternated runs. The times of writes and searches are for the last of 40 shops that keep asking.

| 2,600 indices | Goal | Measured |
|---|---|---|
| Failover, until writes resume (one run) | 3 s | 3.3 s, with a median of 2.7 |
| Until every primary is active | | 26 s and 8,316 requests. None of 130 searches failed meanwhile |
| Restart, until searches and writes resume (two runs) | 30 s | 31 and 34 s; 40 and 46 s |
| Until green | | 89 and 113 s, with 15,469 and 17,224 requests |
| Idle cores, soon after the indices were made or restarted | 0.3 | 0.40 before the patrol slowed down, and 0.47 half a minute after a restart |

Before the last three changes in the list, a restart took 133 and 179 s until green, with 37,000 and 47,000 requests. A restart is now bound by cold JVMs. A quarter of its CPU is the compiler, and no
other step has over a tenth.

With 300 indices on nine quiet cores, the two builds ran alternately three times:

| 300 indices | Before | After |
|---|---|---|
| Failover, s | 1.7, 1.8, 1.5 | 1.9, 2.1, 1.9 |
| Restart, s | 11.8, 12.0, 13.0 | 12.5, 15.3, 13.6 |
| Its requests | 4,671, 4,838, 4,865 | 2,014, 2,106, 2,103 |
| Freshness p99 under 200 writes a second, s | 1.01, 1.00, 1.09 | 1.23, 1.18, 1.13 |

So at that size the turns and the spacing cost a little. The new build also shared its machine with two other clusters on other cores, which may be part of it. A threshold of 1,000 shards would be worth a try.

An ordinary failover was not changed. `bench/failover.py kill` had write gaps of 0.86, 1.51 and 1.38 s.

## What stands in the way

**Ten thousand indices do not work yet**, so the limit stays at 1,000 shards for each node. With that lifted, 7,400 more were put in the catalog in 222 s. Their primaries started at 5 a second, and
later at under one, and we stopped at 5,900. No node failed, and the writer used 0.9 GB of heap. Even on nine quiet cores, creating 2,600 takes over 230 s.

- One node is the writer of all its group's shards, and **every head names them all**. Each publication encodes that head three times, each follower decodes it twice, and each reply reports on every copy.
  At 5,900 shards the writer stored under two heads a second.
- **The fibers' lock is still there**, and that work runs under it. The writer stayed at one core.

Hints and reports that carry only what has changed would remove most of that work with no change to the bucket. Several writers in a group would divide the rest. We did not find why the rate fell a second time.

Each change of the catalog also rewrites it whole, 150 KB for 2,600 indices. With four nodes creating at once on starved cores, one lost that race for 30 s and answered 503.
