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
- **Takeovers take turns** (`ShardTurns`). Shards that a request waits for go first, with those that have records in the sealed log.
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

## The second round

Creating 2,600 indices still slowed to two a second, and stopped short after eight minutes. Profiles and the store's counts showed four causes.

| Cause | Change |
|---|---|
| Every hint was a whole head, and every reply reported on every copy | A hint has the entries that changed, and goes to their followers. Only the heartbeat is whole |
| Each head, layout and question went over all shards on the fibers | The writer proposes only shards with news, a layout is followed by its difference, and a large head is encoded on a worker |
| The node with the longest batch always lost the race for the catalog, and its batch only grew | A node that keeps losing asks for a turn (`CatalogTurns`). That took 704 writes of the catalog for 2,600 indices, against 3,784 for 2,200 |
| A cold controller planned for seconds on its fibers, sent no probes, and was replaced by one that did the same | A plan for many shards is made on a worker |

The fibers' lock stays. What ran under it was the problem.

**A wrong guess.** We blamed those lost offices on the threads of many takeovers, and narrowed the turns whenever their fiber woke late. That did not help. It also did harm, since any pass over thousands of shards makes a fiber late: creation ran at 8 a second, and at first 20 once it was taken out.

Each figure is one run on three cores of a machine whose load was 40 to 200. They show where it breaks, and are no comparison of speed.

| | Goal | 2,600 indices | 6,100 indices with 10,000 shards |
|---|---|---|---|
| Creating them | | 311 s | Green. The last 3,900 shards took 280 s |
| Failover, until writes resume: median; last | 3 s | 2.9; 4.8 s | 3.1; 3.8 s |
| Until every primary is active | | 27.5 s | Over 45 s, where we stopped |
| Searches that failed meanwhile | None | 0 of 120 | 0 of 220 |
| Restart, until searches; writes; green | 30 s | 40; 72; 147 s, and 36; 62; 192 s | Not run. With about 4,400 it was 34; 76; 224 s |
| Idle cores: the busiest node; the others | 0.3 | 0.35; 0.15 to 0.29 | 0.74; 0.08 to 0.11 |
| 200 writes a second: acknowledgment; freshness, p99 | | Not run | 7; 11 s |

The 2,600 were measured while the round was under way, and their restarts with the narrowed turns. The 10,000 needed the limit lifted.

## What stands in the way

**Ten thousand indices still do not work**, so the limit stays at 1,000 shards for each node.

- **Each change of the catalog goes over all indices about ten times**: to copy the maps, to weigh it, and to check versions. That is done again after each lost race. Near 5,800 indices, 512 clients that created at once got 7 a second, and 784 of their tries timed out. A catalog that shares its maps between versions, and knows what a change touched, would remove that.
- **A node's status lists every copy.** Making and taking it in is a sixth of the writer's and the controller's CPU during creation.
- **One node writes all its group's shards**, and each stored head names them all. A takeover costs about 25 ms of a cold process, with no step over a tenth. Only several writers would divide that.
- A restart opens every copy, and is bound by CPU throughout.

The threshold of 200 shards was not tried at 1,000.
