# Pacing the downloads of merges

## The problem

A group's three replicas download each merged segment at the same moment, and on two cores that [took what searches needed](two-core-tails.md#1-a-merge-fills-a-whole-group). Among 75 groups one is nearly
always doing so, and a whole-catalog search waits for it. The brake acted only once a queue had formed, when no copy was left to turn to.

## Options

We had meant to make the replicas take turns. `sim.load`, 48 nodes: each group downloads 30 MB every 20 s on average, at 25 ms of CPU for each megabyte. The worse of two stretches of 7 s, as the mean of two seeds:

| | Routed p99, ms | Whole-catalog p99, ms |
|---|---|---|
| Together, at 35 MB/s | 26 | 421 |
| In turn, at 35 MB/s | 17 | 169 |
| **Together, at 12 MB/s** | 6.7 | 45 |
| In turn, at 12 MB/s | 6.7 | 45 |

The second and third rows hold a merge back equally long. Turns do worse because clients keep bringing routed searches to the replica whose turn it is. They would also need the replicas to agree, and a rule for one
that is stuck.

So a node whose searches take 2% of its processors downloads merges at 6 MB/s for each processor. It pays from the allowance that the brake already had, 90 s and a tenth of the time that passes, so a wave
of large segments ends no later than before. The simulator models a rate, and not the brake itself.

## New copies

We had left those alone, and on 48 machines one balancing move spoilt a steady minute. Its three new replicas loaded at 130 MB/s each, which filled their machines for 2 s: the minute's whole-catalog p99 was 918 ms, not 76, and 30 searches
were refused. Loading copies now pass the same brake. A new or restarted node serves no searches yet, and so loads at full speed.

The brake slept after each few kilobytes, and each sleep ended late, so on real processes 220 MB took 39 s. It now keeps an account and sleeps for 10 ms or more, and a copy loaded at 12 MB/s.

At first any call counted as a search. A client that polls a new copy until it answers would then have slowed it.

## Repairs

The brake also paced a copy that replaced a lost one, which on a searched node then took 14 to 36 times as long. Now only a move is paced, since the copy that it replaces still serves. Any other copy stands still while a search has waited for 5 ms, and keeps 50 MB/s even then.

A copy of 1.45 GB, on a node that answered up to 100 searches a second of another index. Three cores of a busy machine also ran the store, the other node and the clients, so they were the limit, and not the disk.

| | On an idle node, MB/s | On the searched node, MB/s | The searches' p99, before it; during it, ms | The other index's worst freshness, s |
|---|---|---|---|---|
| Paced, one run | 260 | 18 | 41; 37 | 0.8 |
| Not paced, two runs | 462, 527 | 478, 479 | 22; 53 and 15; 48 | 0.7 |

The machine was busier in the first row. So a repair is as fast on a searched node as on an idle one, and **for those 3 s the searches' p99 was about 50 ms**, which is the limit for a lost node. Some of that is the store, which had the usual priority on the same cores.
