# The slowest group

## The problem

On 300 machines with unequal hosts, [2,620 of 8,000 whole-catalog searches a second](where-the-time-goes.md#after-commit-89c3e655) were answered, while the median replica was half idle. We suspected the rule for refusing: each entrance goes by the worst of 75 reports, so one stalled copy might speak for a healthy group.

**That guess was wrong.** The run's own samples, sorted by group, show a group that really was full. This is the worst one:

| Node | Calls a second | Their queue, ms | Idle cores, of 4 | Withheld by its host |
|---|---|---|---|---|
| A replica | 1,293 | 85 | 0.8 | 0.6 |
| A replica | 490 | 117 | 0.7 | 0.3 |
| A replica | 159 | 181 | 0.4 | 2.4 |
| The writer | 791 | 14 | **1.3** | 0.6 |

Two things were wasted there. The writer kept searches to half its processors, counted by the clock, and so got only 0.7 cores of searching. And the group relayed as much as any other: three of its nodes made 2,700 calls a second, as many as the whole group answered.

**The roofline** is what the group's four hosts give, less its routed searches and writes. By these figures that is about 4,000 a second. No rule for refusing can pass it.

## The changes

| Change | Why |
|---|---|
| A writer limits searches only while a write has lately waited 100 ms | It is asked only when its replicas have queues, and its searches have a low priority. The limit protected nothing while writes kept up |
| A full group that is drawn to relay is drawn again, and the emptier one relays | With more draws, every entrance would pick the same group |
| A primary fills in once the gatherer has found a replica silent | The layout says so only later, and the last replica took everything meanwhile |

`LoadReport 64 85 400 --cores 4 --event noisy_hosts --times 7 --seconds 3`, with relays from 8 groups, once each. Its worst group has two hosts that withhold two thirds.

| Simulated, seconds 3 to 6 | Whole-catalog searches answered, % | Their p99, ms | That group's writer is busy, % |
|---|---|---|---|
| Before | 41.5 | 1,376 | 63 |
| The first two changes | 47.4 | 733 | 96 |

On four real nodes of one core, the first change by itself raised an overload's goodput from 4,310 and 3,980 a second to 4,780 and 5,450. With two replicas stopped for 60% of the time it gained nothing: 3,450 both ways. The writer then filled its core, but each search cost it more than a replica, whose caches and code are in use.

The third change took the mean whole-catalog p99 of a lost zone from 153 to 124 ms, over eight seeds of 24 simulated nodes. Before any change it was 147. With all three, 96 simulated nodes answer every search without a zone, where they answered 89%.

## On real processes

`sluice bench sale-day --nodes 8 --node-cores 1 --rows slow-group`, once, side by side on a quiet machine. Two replicas of one group have two rivals each.

| | At the peak: routed, whole-catalog | At 1.5 times that | Their p99s, ms | The group's healthy nodes are busy, % |
|---|---|---|---|---|
| Release 0.5.0 | 3,563 and 891 | 3,518 and 679 | 830 and 1,593 | 90 |
| `d1d82466` | 4,762 and 1,603 | 3,448 and 1,159 | 705 and 1,178 | 98.5 |

So the group's capacity is used, and 1.7 times the whole-catalog searches are answered. That includes all that has made searches cheaper since the release. **But goodput is 72% of the peak.** Both starved nodes stayed ready for at least ten seconds, and the bad seconds were many. We take it that reading and refusing their own clients used up what they had.

On 32 machines of 8 cores the same build answered 6,640 of 8,000 a second, at p99s of seconds, and there too starved nodes stayed ready.

## What did not help

In the first three seconds of that simulation, 52% were answered. Trusting a node's level only up to twice the other copies' wait gave 45%, a longer standing queue 51%, and more eager declines 48%.

## Past the roofline

Only fewer shards let that group do more. The planner counted processors and not what hosts withhold, and left a group alone while one of its nodes was aside. So it never saw this group as heavy.

A node now reports its processors less its machine's *steal* time, once that is over a quarter. The same figure says whether a feed fills a writer. A group with a slow node may give shards away, though it takes none. By the table above, that group has 9 processors for replicas and not 12.

**This is tested only in the planner's own simulation.** We cannot make a host withhold time. A move also waits for a minute and its copying time, so it does nothing for a short test or a passing neighbour.

## What stands in the way

- **A starved node keeps its clients in an overload.** It steps aside only if its round trips take four times its mates', and those are slow then too. Its network threads refuse nobody either, unless a round has 48 searches. Its withheld time, or the time that its threads wait for a core, would show it at once. That is the next thing to build.
- Rivals inside the machine are not counted as withheld time.
- 300 simulated nodes still refuse a fifth of whole-catalog searches in the six seconds after a zone's loss. The slowest pair is at 100% throughout, with a takeover to do, and ends about a second of work short.
- An entrance hears of a full group only when a search that it let in has ended. So a sudden sevenfold surge on those noisy hosts has a p99 of 4 s in its first three seconds.
