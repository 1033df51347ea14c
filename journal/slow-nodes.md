# Nodes that are slow and not dead

## The problem

The first run of `sluice bench sale-day` had four nodes of one core each, 53% busy. Six busy processes on one replica's core took the routed p99 from 50 to 1,102 ms, and 2% of searches were refused.
Searches that entered at other nodes had a p99 of 49 ms. So quotes and hedges already kept calls away from it, and the whole tail was its own clients, who wait in sockets where no queue shows them.

## How to tell

| Option | Verdict |
|---|---|
| Each gatherer judges the nodes that it calls | Not built. Among 300 nodes it calls each every few seconds, and `/_ready` is the slow node's to answer |
| Callers report late calls to the callee | Not built. In one group most searches are local, and the reports end once the node is avoided |
| The lag of its own event loop | Not built. It misses a slow link, and has nothing to compare with |
| **Round trips to its group, against theirs** | Chosen. It costs 15 more messages a second on a simulated node that sent 233 |

Late time is added up, and 2% of all time is forgiven. That one sum finds starvation in two trips and a stutter after three, and also times the return. A node that fills three quarters of its processors gathers no suspicion, so
an overload ejects nobody. An ejected node has no clients and may look well, so it must also get 30 ms of processor time within 75 ms.

We first waited for each trip's answer. A starved node's trips grow tenfold each, so its third came seconds late or never. A trip is now judged after 250 ms, by what the mates said beforehand.
Only the first late trip of a series is capped, so that one pause ejects nobody.

## Each part's gain

`LoadReport 12 16 400 --speed 1.2 --balancer --event starved`, one seed, seconds 6 to 12. The rows with a mechanism also had the eager hedges below.

| | Routed answered | Whole-catalog answered | Their p99s, ms | Busiest node, cores |
|---|---|---|---|---|
| No fault | 100% | 100% | 12 and 37 | 1.11 |
| As it was | 91.4% | 91.7% | The rest never ended | 1.25 |
| The layout says that it is slow | 91.9% | 91.7% | The same | 1.27 |
| It leaves `/_ready` | 100% | 100% | 15 and 45 | 1.49 |
| **Both** | 100% | 100% | 13 and 39 | 1.31 |

A starved writer gave 12 and 31 ms, and a link that was 100 ms slower 16 and 39. What entered the node before it stepped aside still waits for seconds.

The simulator had left out requests that never ended, which made the old code look as good as the new. `LoadReport` and `SlowNodeTest` now count them as unanswered.
All simulated figures here are from drafts, whose hosts were drawn differently from today's for the same seed.

## On real processes

Four nodes of one core on a shared machine, one run for each row, with spells of 15 or 20 s.

| | Searches a second | Routed p99, ms: before and during | Search-box p99 | Answered | Stepped aside after |
|---|---|---|---|---|---|
| A starved replica, at first | 836 | 50 and 1,102 | 58 and 1,096 | 98% | |
| A starved replica, `bc3b4fea` | 836 | 34 and 80 | 70 and 71 | 100% | **Never** |
| A starved writer | 836 | 27 and 76 | 40 and 127 | 100% | 3 s |
| A stutter, at first | 1,133 | 48 and 199 | 57 and 227 | 100% | |
| A stutter, with the last draft | 229 | 24 and 28 | 40 and 45 | 100% | 2 s |

**The starved replica's gain is not this mechanism's.** By then the scheduler and the search path had changed too, and its sixth of a core sufficed: its clients' median was 12 ms, which is hardly late.
Its routed p99 and both of the writer's miss the target of twice the steady one. Judging by the processor time that a node is denied would catch both sooner, and is not built.

## Hedges

128 nodes, five of which stop for 200 ms of every 2 s and are not let step aside. One seed, two stretches of 3 s. The last column is another run: 300 nodes, seconds 3 to 6 without a zone, with the relief below.

| | Whole-catalog p99, ms | Answered without a zone |
|---|---|---|
| The old hedges | 287 and 237 | 98% |
| Eager: repeated, allowed to wait, and on credit if a ping is overdue | Not run alone | 31% |
| Eager, and a race against a relay whose ping is 10 ms overdue | 111 and 96 | 24% |
| The credit, without the race | 283 and 232 | Not run |
| The credit and the race | 195 and 98 | 17% |

**The tail was the relay's**, which had no hedge but 250 ms of silence. And eager hedges, which we expected to be the cure, turn an overload into a collapse: a full network thread looks like a stall, and the second calls fill the next one.
They are in [a patch](patches/eager-hedges.patch). We kept only the race, with no credit, and not once a search has taken 250 ms. Even that took
a lost zone from 71% answered to 50%, so it is off in an outage too. With it, five stuttering nodes of 300 gave p99s of 104 and 119 ms, and 15 of 1,000 (four cores, 200 searches a second) 75 and 68.

Adding an overdue ping's age to a node's expected wait gained nothing at 12 nodes or at 128, and is gone.

## A lost zone

**This is still a miss.** We had the last two nodes of a group leave `/_ready` once their round trips took 10 ms, so that others would read requests and gather. [It has since been built](last-copies-and-moves.md).

| Whole-catalog searches answered | Without that relief | With it |
|---|---|---|
| 300 nodes | 73% | 98% |
| 300 nodes on other hosts | 91% | 71% |
| 96 nodes, with eager hedges | 79% | 100% |

Their clients' searches all become remote calls, and on some hosts that fills the next groups. Behind a balancer at 48 nodes it gained nothing. So it is left out. Two more ideas failed to help at both sizes: no hedges at all
in an outage, and counting 100 ms against a last replica. We kept one small rule: a call whose backup has begun is not hedged too. That gave 79% and 94% at 96 and 300 nodes, against 76% and 69%.

These runs are past the hosts' capacity, and any change to the order of events moves them by many points, so trust none of those differences. `BusyClusterTest` counts only searches that have ended. Of all that were sent, 75% and 78% are answered.

## A hot group

Balancing began only when searches filled 36% of a group's processors, by the nodes' own count. A group can be full below that: of network threads, or of cores that other processes take. In the planner's test such a group
stayed at 2.86 times the mean. A writer that does over 5% of its group's searching now counts as proof that the replicas are full, and the group is under 1.2 within two minutes. We did not show that this was the cause on real nodes.
