# Fault checks of release 0.1.0

No run below lost a write or gave a wrong answer. Those on `46026cf` all passed, and two of seven on `bb999b2` [did not](#known-misses). The runs on those two commits were made once each. Earlier runs found [bugs that are fixed](../bugs-found-by-checks.md).

| Check | Commit | How much |
|---|---|---|
| `check --duration 4m`, seeds 720 to 723, and three runs of the separate recorder ², on an overloaded machine | `bb999b2` | 220 faults, 334 takeovers, 73,479 acknowledged writes and 58,198 answered searches |
| Simulation | `46026cf` | 100,000 schedules |
| `check --duration 5m`, seeds 710 to 717 ¹ | `46026cf` | 381 faults, 713 takeovers, 116,650 acknowledged writes and 75,003 answered searches |
| A separate recorder, in 11 runs on 4 to 8 nodes ² | `46026cf` | 396,880 requests, with 218,830 acknowledged writes and 113,059 searches, through 135 stops and 47 pauses or cuts |
| Of those, whole-catalog searches of 48 shards, and orders given as the controller changes | `46026cf` | 8,914 answers; 351 moves and 8 drains through 49 changes |
| `check judge` on [12 machines](../../docs/testing/scale.md) ³ | `46026cf` | 62 takeovers, 44,471 writes, 17,569 searches and 35,696 checkpoints |
| The same on two runs of 48 machines ³ | up to `4924442` | 152 takeovers, 39,021 writes, 12,100 searches and 120,061 checkpoints |
| The same on 300 machines ³ | `30e1cf1` to `adbe479` | 141 takeovers, 47,243 writes, 14,032 searches and 891,742 checkpoints |
| `check --duration 6m`, seeds 530 to 543 and 570 to 579 | `30e1cf1`; `adbe479` | 1,486 faults, 2,449 takeovers, 468,877 writes and 299,747 searches |

1. All eight ran at once on 21 cores, and one had `--nodes 8 --shards 6`. Clients never retry, and many requests go to a stopped node or name one with no such copy: 44% of searches were answered.
2. It is not in the repository. It works from a list of what this manual promises, compares hits, totals and facets with a replay of the writes, and judges what `check` leaves out: scrolls, points in time, `_msearch`, alias swaps,
   creating and deleting indices, `_delete_by_query`, write blocks, closing an index, `/_ready`, moves, drains, rolling restarts and a stopped coordinator. Nodes are killed, paused, cut off, and started with old or empty disks.
   Each run ends with a restore from the bucket alone. Its judge caught each of 58 doctored records.
3. The recorder writes to its own two indices, and the rules about the store cover every shard. Crashes and the final bucket are not judged there. On 48 and 300 machines a separate script read every shard's log, 65 million operations on 300: none had a gap, and each new primary's first checkpoint held all of its predecessor's.

The separate recorder counts as failures only what the manual does not allow. These it saw and allowed:

| What | Seen |
|---|---|
| A new connection is [reset](../../docs/operate/install.md#load-balancer) as a node closes its port, for a client that ignores `/_ready` | 262 in 11 stops, at 2,000 new connections a second. None of 79,321 requests failed within the stop notice |
| A write that races the deletion of its index gets a 503 `may have been saved` | 1,049 in 599 deletions |
| A search gets a 503 after waiting 2 s, for its token during a failover or for a new index | 13 and 6 |

None of these runs fills a real disk or changes a mapping during faults, and none judges timings.

With a store of several members, the judge assumes that each key is written on only one of them. Runs with power cuts are in [scale.md](../../docs/testing/scale.md).

## Known misses

| What happens | Seen |
|---|---|
| `check` with seed 721 did not recover: its nodes found their ports taken when they restarted. Its safety rules passed | Once. Other tests were using that range of ports, which is the likely cause |

## The systemd units, alerts and dashboard

The units pass `systemd-analyze verify`. Their command lines have run three coordinators and three nodes as the user `sluice`, with a read-only system and no home, but not under systemd itself.

In a real Prometheus, beside a secured cluster under load, the queries of all 15 panels returned data. A 75 s store outage fired `SluiceStoreUnreachable`, `SluiceCopiesRefusing` and `SluiceReplicaLagging`, and a stopped node fired `SluiceNodeDown`. The dashboard has not been opened in Grafana itself.
