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

## The third round

Ten thousand indices did not work yet. Near 5,800, 512 clients that created at once got 7 a second, and 784 of their tries timed out.

**Most of the miss had been the machine.** On nine quiet cores the build of the second round resumed writes 1.2 s after a kill, and 18 s after a restart of all. The profiles are flat. The compiler is a fifth to two fifths of a failover or a restart, the S3 client a seventh at most, and opening Lucene's writer a twelfth.

| Change | Why | By itself |
|---|---|---|
| A catalog keeps its indices in arrays, and checks only those that differ (`IndexTable`) | Each change went over all indices about ten times | Nothing shows at 2,600: 508 s of CPU for 518. We did not time 10,000 without it |
| A small quiet shard leaves its pack with one PUT, and waits up to 1.5 s to share a head | It took three PUTs and two heads, and each head names all shards | In the 15 s that count as idle: 537 requests for 1,358, 6 MB for 22, and 0.38 cores for 0.49 |
| One fiber looks in on resting primaries, and their problems are gathered less often | The timers were a sixth of an idle profile | At rest, 0.21 to 0.22 cores for 0.23 to 0.24. That is less than the profile promised |
| A takeover that only waits for its pack and head lets the next begin | One writer took 170 shards a second, with cores to spare | In the simulator, 8.5 s for about 16. **On nine shared cores nothing shows** |
| One index's status leaves out the other shards' costs | It was a ninth of the profile of creating 10,000 | Not timed |
| After a restart of all, the node with most shards on its disk is the writer | A former writer that became the controller was passed over, and another fetched two thirds of all shards | No download, in the planner's test |

We chose arrays over a persistent tree. Copying 10,000 references is cheap beside the PUT of the catalog, and it takes less code.

### Measured

The first two columns are one run each, side by side on nine quiet cores each, and "after" has only the first two changes. The others are 0130ae7b and 1c14410a in three alternating turns, on nine cores of a busy machine. There each failover came just after a restart, so the processes were cold.

| 2,600 indices | Goal | Quiet: before | After | Busy: before | After |
|---|---|---|---|---|---|
| Failover, until the last of 40 shops takes writes, s | 3 | 1.2 | 1.3 | 1.9, 1.9, 2.2 | 1.8, 2.2, 2.1 |
| Until every primary is active | | 7.5 | 7.3 | 11.0, 9.6, 12.4 | 11.9, 10.4, 10.1 |
| Restart, until the last of 40 takes writes | 30 | 18.0 | 18.5 | 26.1, 21.6, 22.2 | 21.8, 27.9, 21.4 |
| Until green | | 31.6 | 31.4 | 46, 36, 43 | 39, 45, 36 |
| Cores of all nodes, 15 to 30 s after the last creation | 0.3 | 0.49 | 0.38 | 0.61 | 0.31 |
| The same at rest | 0.3 | | | 0.24, 0.23, 0.23 | 0.22, 0.22, 0.21 |

The busy figures of the last two rows are from three cores, and the first of them is one run. About two minutes after a restart every shard stores its manifest again, and the quiet clusters then took 1.13 and 0.78 cores.

With the first two changes, 10,000 indices ran once on 14 quiet cores, with heaps of 2 GB. 256 clients created them in 214 s, and no request failed. Writes resumed 2.1 s after a kill, and every primary was active after 21 s. After a restart of all, writes took 17 s and green 59 s. Just after the creation the nodes took 0.83 cores. On nine busy cores, 1c14410a had 9,623 active after about six minutes, when our time on them ended. We have not put 10,000 under steady writes.

A primary takes about 120 KB of heap, so that writer's is three fifths full. The limit is therefore 10,000 shards for each whole group of four at 2 GB, and less with less heap. We first allowed 2,500 for each node, which would have given the one writer of seven nodes 17,500.

On three cores, 200 writes a second just after a restart overload either build. The p99 of acknowledgments was 10 to 31 s, hundreds of writes failed, and in some runs the writer was deposed.

## What stands in the way

- **A takeover costs about 17 ms of a cold process, and two requests.** So all 2,600 cannot be active in 3 s on nine cores. Only shards that sleep without a primary would end that.
- **One node writes all its group's shards.** After a failover has spread them, the planner gathers them again, which is a second takeover for each.
- A restart opens every copy, and reads its manifest from the bucket. Keeping manifests on the disk would save a third of its requests, but a key alone does not show that the bucket is the same.
- An idle cluster's time is spread over some 25 passes. The largest is the question about acknowledged writes, at an eighth.
- Much of what a primary holds is outside the ledger. Only the limit on shards bounds it.

The threshold of 200 shards was not tried at 1,000.
