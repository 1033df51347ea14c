# Failing over under load

## The problem

On [32 machines](real-size.md) writes resumed 6.0 s after a zone's loss, against a target of 4, and searches stalled when the controller died. In an overload on one machine, acknowledgments and freshness missed their p99s.

A second run on 32 machines (a17b0c1a, 6,500 search-box searches a second) had 2.75 s for the zone. We have no logs of the first, so **its 6.0 s is not explained**. Each takeover now logs the time of its steps.

## Where a lost zone's time goes

The limit is the simulator's: 32 nodes on the standard store, with no time for Lucene. Each cell is the median and the worst of twelve seeds, in seconds until every shard takes writes through every node.

| The zone | Is killed | Falls silent |
|---|---|---|
| Without the controller | 0.24; 0.33 | 2.20; 2.33 |
| With it | 1.36; 1.45 | 2.82; 3.00 |

So a takeover's six requests are a quarter of a second, silence costs 2 s, and an election 0.6 to 1.1. The worst case leaves a second for everything else.

| Seconds after the kill, at which the last writer's shards were past this step | 32 machines, 31M listings a shard | Three nodes of two cores, 2M listings, three runs |
|---|---|---|
| The verdict | 0.31 to 0.83, by node | 0.07 to 0.11, and 1.99 for a pause |
| Claimed | 1.11 | 0.4 to 0.5 later |
| Opened and replayed | 1.45. A replay took 2 to 35 ms | 0.3 to 0.6 later |
| Published | Not logged then | 0.2 to 0.6 later |
| Writes resumed | 2.75 | 1.1 and 1.6, and about 3.1 after the pause |

**We had expected the size of a shard to matter.** It hardly does: the large ones opened 0.1 to 0.7 s after their claims. In one profile of a takeover, opening and flushing had 17 samples and searching 70.

The last 1.3 s on machines was the store. It refused 50 and 29 requests in the first two seconds, and some PUTs of the new writers took over a second. And a node that has had a 503 pauses a second between reads of the catalog, which **a new controller and each new primary must read** before writes resume. The whole cluster, with three new writers, read it only two or three times a second, which fits that.

Those reads now skip the pause. The simulator has only the controller's, so that is all that these show. Every node had one 503 shortly before:

| The controller's zone, median and worst of twelve seeds | Before | After |
|---|---|---|
| Is killed | 1.32; 2.19 | 1.27; 1.67 |
| Falls silent | 3.46; 3.71 | 2.78; 2.96 |

With no 503 there is nothing to gain, and real processes showed none. Nine nodes shared nine cores under light traffic, and lost the controller's zone with a writer. One cluster of each build, one after the other:

| | 0.6.0 | 3fad6ea2 |
|---|---|---|
| Writes resume after a kill, s | 1.79, 1.85 | 1.98, 1.64 |
| After silence | 3.52 | 3.38 |
| Routed p99 in the worst second after the fault's own, ms | 118, 142, 99 | 34, 55, 22 |

## The controller's death

On machines a quarter of all searches stalled for 1.3 s, and 3 s later for 0.8 s. The store's counts say why:

| Second after the kill | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Reads of the catalog, by 31 nodes | 6 | 138 | 34 | 24 | 142 | 1 |
| Other reads, mostly of the roll | 5 | 254 | 45 | 60 | 3 | 0 |
| Requests refused | 2 | 321 | 3 | 11 | 68 | 0 |

Every node loses the controller's word at once, and later gets the successor's at once. Each time all their searches waited for a read, in a crowd of reads. So [ending the pause](bugs/searches-waited-for-a-paced-read.md) was not enough, and now no search waits:

- A node that is searched reads the catalog once the controller's word is 650 ms overdue, before its lease ends, and then every second.
- Joining the successor no longer voids the lease. It had done so because only requests noted since when the node was known, and they could miss a break. Membership now notes that itself. `model/catalog-lease.pml` has the rules.

**The first version slowed elections under a low cap,** since its reads come just when the candidate writes the roll. These are seconds until there was a controller, at a third of the requests that twelve nodes need, over 32 simulated seeds:

| | Median | Worst |
|---|---|---|
| Before | 3.4 | 19.7 |
| Always reading ahead | 12.5 | 24.6 |
| Not while throttled in three bursts | 11.4 | 31.3 |
| Not if a fifth of its requests were refused before | 12.1 | 28.3 |
| **Not if any was refused before** | 4.1 | 17.6 |

A replica sends too few requests to tell a low cap from a stray 503. So for up to 20 s after either, its searches would wait for one read.

## Writes in an overload

`sluice bench sale-day` had four nodes of one core, which were offered 10,000 searches a second and answered 2,900 to 4,400. We timed each step of the log and of a refresh, and each thread's wait for the core.

The log was not late: its wait, its PUT and its confirmation had medians of 68, 39 and 2 ms. But a write's call shared the event loop with searches, and needed a round of it for each of about six steps. Writes now have loops of their own. One cluster switched between the two for three spells of 20 s each:

| Acknowledgments, ms | Mean | p90 | p99 | Each spell's p99 |
|---|---|---|---|---|
| Between the overloads | 107 | 172 | 246 | |
| On the shared loop | 128 | 206 | 344 | 307, 376, 275 |
| On their own | 112 | 178 | 278 | 320, 205, 279 |

A bulk's own connection still waits for the shared loop, once each way.

The same overload then ran on one cluster of each build, for three spells. For the first 95 s of the warm-up we raised the compiler's priority, since nodes of one core otherwise stay cold for minutes.

| | 0.6.0 | 3fad6ea2 |
|---|---|---|
| Acknowledgment p99, ms | 272, **352, 410** | 221, 240, **305** |
| Freshness p99 | 1,171, **1,347, 1,391** | 1,186, **1,210, 1,227** |
| Searches answered a second | 3,241, 3,252, 3,313 | 2,592, 2,837, 2,904 |

We did not find why the second answered fewer. In the cluster that switched loops, the shared one answered 3,550 a second and their own 3,700.

**The cost** is a hand-off between threads each way. A lone client's get through another node took 4.4 ms against 4.0, and a write 7.6 against 7.9, in the last of ten laps on nodes of two cores that were still compiling. The get was slower in nine laps.

**Refreshes wait for nothing.** From a capture until the last replica had applied it took a median of 203 ms and at most 320 in the overload, and 202 and 318 between overloads. Yet freshness had a p99 of 1,240 to 1,500 ms.
The rest is the measuring. A marker counts as seen when a poll's answer arrives, polls are searches, and it takes two or three in a row. So that figure follows the routed p99, which was 260 to 530 ms. We left the benchmark as it is.
On machines of eight cores, before any of this, an overload's acknowledgments had 276 to 326 ms and freshness 1,114.

## What stands in the way

- **A bulk that needs a lost writer waits for its failover.** That is a second or more of a minute, so no such minute has a p99 of 300 ms. Writes that it had acknowledged and not published wait as long to be seen: 2.2 to 4.0 s on the nine nodes.
- A node that has just restarted takes 0.7 to 1.1 s over its first bulk. It is not ready then, but `sluice bench` sends bulks to any node that listens.
- Silence costs 2 s of the 4. A shorter limit would fail over nodes that only pause.
- A thread starts with the priority of the one that made it. On one machine of 32, a carrier of virtual threads had a download's low priority. We saw no harm from it, and the JDK lets nobody choose who makes those threads.
