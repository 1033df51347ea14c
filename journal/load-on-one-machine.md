# The misses of many machines, tried on one

The runs on [300 machines](three-hundred-machines.md) and others left refusals and waits with no known cause, and fixes that were never seen to work. We tried each once on seven cores of a shared machine.
**Most did not show at this size, which does not make them fixed.** Shards were small, the network was loopback, and a lost zone was a killed process.

## Waves, lost nodes and lost zones

`sluice bench` ran throughout, with three zones and three replicas. A tenth of the searches covered the whole catalog.

| Run | Nodes | Listings | Searches and updates a second | Cap |
|---|---|---|---|---|
| A | 12, on six cores shared with a test run | 96,000 | 220 and 100 | 120 |
| B | 12, on six cores | 96,000 | 330 and 600 | 60 |
| C | 4, each on its own core, with TLS | 150,000 | 550 and 100 | 40 |
| D | The same. The zone returned with empty disks | 400,000 | 880 and 100 | 40 |

| On machines | Here | Result |
|---|---|---|
| A merge wave refused 253 searches | A, with segments at 2 MB/s, C and D: none was refused | Did not show |
| Freshness of 5.5 s with no fault | At most 1.2 s in all four, waves included | Did not show |
| Searches refused with a node lost | A and C, the writer killed: none. Writes waited 1.1 s at most | Did not show |
| 8% refused with a zone lost, and writes resumed after 9.4 s | None refused in all four. The slowest search took 2.5 s, and writes waited 1.5 s at most. Up to 19 updates failed, which we take for those on the killed nodes | Did not show |
| Requests waited 10 s as the zone returned | The slowest search took 1.4 s, in D, and the slowest write 1.3 s | Did not show |
| A returning replica never caught up | B, at five requests a node: green 54 s after the return, slow start included | Did not show |

## The rest

| Report | What was run | Result |
|---|---|---|
| A write queue stalled for 55 s | 250 clients sent n-gram bulks to a writer on one core for a minute. 9,822 bulks got 429 and 483 were applied, never more than 1.4 s apart. The slowest answer took 21 s, and there was no failover | The limit of 5 s works |
| Starved cleanup filled the store | 150 s of loading on three nodes under a cap of 20, with a grace of 10 s. Of 2.5 GB uploaded, 1.3 GB stayed, for an index of 1.2 GB | Did not show |
| 503s in a point in time | Some 2,200 searches in run B. Seven got a 503, all while the zone was lost, naming a node that refused or reset the connection. `check-large` kills nodes too | As documented |
| `bench/balancing` refused searches | Twelve nodes and 520 searches a second, 100 s for each phase, with the generators at most 23 ms late. None of 156,000 was refused. That is a fifth of the first run's rate, and too little for a loan | Did not show |
| TLS handshakes get live nodes taken for dead | 1,600 connections at a time for 20 s, against nodes on one core each. About 1,600 handshakes a second on a writer's port, and then the controller's, caused no failover, and no request waited over 1.1 s. On the coordinator's port they cost every node its session, and the controller stayed | Did not show with three nodes. Handshakes are still unlimited |
| The same, harder | A recorded first message, replayed for 20 s with 9,000 connections open, against a writer with 384 MB on three shared cores. At 10,000 connections a second on its HTTP port a write through another node waited 4.5 s, and at 3,900 on its transport port 0.3 s. There was no failover, and the process stayed under 1 GB | Did not show. The control lane has its own thread |
| `ThreadFibers` has an unbounded pool | 1,000 primaries refreshing together on a node of two cores used 373 such threads | Not changed: the shards bound it |
| Draining the last node gives no reason | By reading: `reason` now says that no other node can take its primary | Fixed earlier |
| `RELOCATING` marks a move's destination | It still does, as released manuals say. Marking the source would hide a serving copy from programs that look for `STARTED` | Kept, as a [listed difference](../docs/use/differences.md) |
| A planned restart fails requests | 18 restarts of three nodes, half with TLS: none of 60,000 failed. Writes waited up to 0.9 s in 16, and 1.0 and 1.7 s in the others, with two clusters and a build on the cores | [Fixed](bugs/restart-resets-connections.md), but for those waits |

These showed too: [forgotten orders](bugs/orders-forgotten-in-a-restart.md), [a flush before a move](bugs/move-waited-for-a-flush.md), [a crowd refused whole](bugs/crowd-all-refused.md) and
[a wait for credentials](bugs/credentials-hang.md), which are fixed, and [refusals under a very low cap](bugs/low-cap-refuses.md), which are not. [Lag that read too low](bugs/lag-counted-from-hearing.md) was fixed by reading.
