# A lost zone, its return, and primaries that moved for nothing

**Each figure is one run.** Real ones are from `sluice bench sale-day`, on nodes of one core.

## The last copies leave their clients

A lost zone leaves a third of the groups with two nodes, and each whole-catalog search needs those. Reading requests and gathering is work that any node can do. [An earlier trial](slow-nodes.md#a-lost-zone) of leaving `/_ready` moved the results both ways, since the searches that it sent elsewhere were refused late. With [one rule for admission](admission.md) it holds.

| Simulated, seconds 3 to 6 without a zone | Routed answered, % | Whole-catalog |
|---|---|---|
| 96 nodes, with the rule | 96.9 | 99.2 |
| 96 nodes, and the relief | 100 | 100 |
| 300 nodes, and the relief | 100 | 100 |

Those runs relieved a node from 40% busy, and the product does from 60%. In the first three seconds, 86 to 88% of whole-catalog searches were answered, at a p99 over 1 s. A balancer takes a second to notice, and takeovers need those same nodes. So **`BusyClusterTest` still shows its known issue**.

| 12 real nodes, 20 s without a zone | Busy before, % | Answered within 500 ms, %: routed, whole-catalog |
|---|---|---|
| The rule's first form | 49 | 99.84 and 99.38 |
| With the relief, and 4 s of queueing | 53 | Both over 99.9, with no refusal |

We did not measure those two changes apart.

## The replay starved the compiler

A node of one core that returned gave the optimizing compiler 5 to 7% of it, for its whole minute of warming up. That compiler has the lowest priority there, below the replay that is meant to feed it. So the timer ended a warm-up that had hardly begun.

The replay and the rehearsal now rest while the process is busy without them, for up to three times as long as they worked. The compiler then had 20 to 50%. Such a node still needs 58 s, so on one core the limit of a minute is nearly what ends it.

On 12 nodes the return refused nothing in two runs. In the worst 20 s of the second, 99.85% of whole-catalog searches were answered within 500 ms, and over 99.9% in the other four spells. In the first, the generator stalled once, and that spell had 99.6%.

With three cores or more the compiler keeps up. There a warm-up now ends once the replay has made one pass, and its median has stopped falling. Quotes then give the node what it can carry. **We did not time that**, nor a zone that is lost just after a survivor has restarted.

We also thought of a duty that holds a cold node's searches to a share of its cores, so that it takes more as they get cheaper. The return showed no need for it.

## Primaries that moved for nothing

On 300 noisy machines, nodes stepped aside 121 times in six minutes, and 111 were quick again. Of 150 moves of a primary, 140 came within 15 s of its writer's stepping aside. A bulk needs many writers, so each move held up acknowledgments everywhere.

A node steps aside after it has lost 0.3 s, and a move costs about 1 s. A writer now leaves its clients as before, and hands over only once it has lost 2 s more, by late round trips or by waiting for a processor. That bounds the waste to a few times the best choice, so we built no budget of moves.

The price is that a truly starved writer keeps its shards about 2 s longer. On 12 nodes, 15 s of that had search p99s of 98 and 303 ms against 29 and 65 before, and one of 2.3 s for acknowledgments. That misses the target, as [it did before](slow-nodes.md#on-real-processes). A starved replica and a stutter met theirs in the same run.

An overload could also eject nodes as it began, since their mean share of the processors was still that of before. A late trip now counts only if the node was not full during it.

## The rows that had never run

`d1d82466` on a quiet machine, with nodes of one core and spells of 20 s, once each. Release 0.5.0 was not run on these rows.

| 8 nodes, about 53% busy | Answered, %: routed, whole-catalog | Their p99s, ms | Before | Verdict |
|---|---|---|---|---|
| A starved writer | 100 and 100 | 41 and 70 | 26 and 53 | Met |
| A writer slow to reach the store | 100 and 100 | 25 and 57 | 26 and 58 | Met. Acknowledgments took up to 5 s until it had handed over |
| A frozen replica | 99.95 and 99.88 | 200 and 381 | 24 and 46 | **Missed** |
| Three nodes lost, the moment that a survivor is ready after a restart | 88 and 93 | 1,053 and 1,159 | 24 and 52 | **Missed** |
| Their return: the worst of five spells | 99.4 and 97.7 | 164 and 425 | | **Missed.** The other four answered all, with a p99.9 under 200 ms |

- What enters a frozen node waits 1 to 2 s for the balancer, which is about 1% of such a spell. The searches that entered elsewhere also missed, at 59 and 214 ms.
- Without the zone, every survivor's core was full for three seconds, and the waits ended after seven. A node of one core is ready before it is warm.
- The return's bad spell lasted four seconds, while the returning nodes were still warming up. We did not find what began it.

In the row `ramp`, searches on four nodes rose from 1,600 to 4,700 a second over eight minutes, and the signal added three nodes. **99.8% were answered, and 98.3% in the worst 45 s.** All refusals fell between seconds 180 and 270, before the first added node was ready. In the worst seconds the cores went from under two thirds busy to full, probably for [a marking cycle](late-spells.md#whose-time-it-was). The run was cut off before the fall, so no node was removed.

The row `hot-group` did not finish in its time. The row `sale` ran only with seven nodes on five busy cores, where freshness reached 6.5 s, and that says nothing of a real cluster.
