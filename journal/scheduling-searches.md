# One scheduler for searches

## The problem

Two lanes, chosen by a search's number of shards and its page size, had three faults. Whole-catalog searches got one thread of two, and were refused on nodes that were 77% busy. Admission looked at the oldest job's wait, so it took everything and then nothing. And sixteen clients with slow routed searches took everybody's median from 3 to 772 ms.

## Designs that were only reasoned about

| Design | Why not |
|---|---|
| A fair queue for each caller | Behind one proxy there is one caller, and with an `X-Opaque-Id` for each request there are endless ones |
| Predicting cost from a query's shape | The words decide the cost, and a client can vary its shapes |
| Shares in proportion to demand | A client that retries at once has endless demand |
| Shares from past use | A report that ran alone all night would own the morning |

So cost is measured as a job runs, and a job that outruns its allowance is paused at its next beat.

## What each part gains

In `QueueRig`: simulated time, two threads, routed jobs of 0.5 ms and wide ones of 4 ms, which are 70% of the work. One seed, with one part taken out at a time. These were measured before the three corrections below.

| Part | Case | With | Without |
|---|---|---|---|
| Levels by measured cost | Half load, and 16 unnamed clients of 500 ms | Routed p99 3 ms, none refused | 4,655 ms, 11,128 refused |
| Pausing a running job | The same | Routed p99 3 ms, wide 38 | 418 and 535 |
| Flows for heavy callers | One caller sends three times the capacity | No shopper refused | 2,588 refused |
| Keeping the usual mix | Three times the capacity for 30 s | Routed 101% of its peak, wide 99% | 165% and 72% |
| Refusing the oldest as an overload begins | The same, with its first second | p99 421 and 517 ms | 880 and 2,684 |
| Sparing a queue that has stopped growing | Three times the capacity for 0.7 s | None refused | 1,074 refused |

## Wrong guesses

The simulator of load runs this scheduler, and its lost zone caught what the single node did not.

- **Dividing a queue is not free.** A lone caller was split between the common flow and its own, so quotes were too short. On 24 nodes the routed p99 was 57 ms, against 17 undivided. Callers now get flows only in a half-full queue that several share.
- **A short queue loses wide searches.** On 96 nodes the lanes answered 78% of them, a target of 150 ms 75%, and one of 250 ms 84%.
- **Refusing the oldest wastes other nodes' work** in a mild overload: 70% answered, against 76% without. It now happens only when twice as many come as end.

## On a real node

One node on two cores of a shared, busy machine, with six shards of 40,000 short documents, no updates, and an open-loop client on a third core. Each row is 8 s, in this order, and each build ran **once**. The later build also has an unrelated change to the cache of terms. Cells are answers a second, and the p99 in ms.

| Offered, routed and wide | Lanes: routed | Wide | Scheduler: routed | Wide |
|---|---|---|---|---|
| 1,000 and 370 | 991, 24 | 366, 244, 75 refused | 992, 13 | 370, 99, none refused |
| 1,500 and 550 | 1,506, 27 | 333, 1,230 | 1,495, 16 | 509, 525 |
| 2,200 and 810 | 2,182, 32 | 380, 298 | 1,681, 15 | 555, 569 |
| 3,000 and 1,100 | 2,962, 59 | 452, 315 | 1,293, 17 | 430, 415 |
| 5,400 and 2,000 | Not run | Not run | 1,326, 22 | 471, 386 |
| 500 and 180, with 16 slow clients, for 6 s | 123, 3,221 | 46, 121 | 509, 116 | 178, 113 |

In the last row the routed median fell from 2,658 to 2 ms.

## Still open

[A later attempt](sale-day.md) measured an overload on eight nodes, and did not mend these.

- At 3.6 times the rate that fills the node, goodput was 79% and 85% of the best seen. The target is 90%.
- **At 3,000 and 1,100 the lanes answered more of both kinds.** Keeping the mix refused over half the routed searches, and the wide ones gained nothing. The node used only 86% of its cores with a full queue, against 95%. Either other work took them, or threads sleep as turns change hands. If a routed search costs little more than its refusal, `KindMeter.displaces` should spare it.
- The scheduler's own cost for a search of 0.2 ms, writes and freshness in an overload, and nodes of many cores were not measured.
