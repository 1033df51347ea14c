# The late spells of an overload

## The problem

At three times capacity, [most seconds met their targets](admission.md#results). But each run had a spell of 3 to 9 s in which even refusals were 1 to 2 s late, and that spell was the whole miss. Warming the code for new connections had not ended it.

A refusal costs a network thread about 45 µs, and 2,000 a second are a tenth of a core. So nothing in the steady state explains seconds.

## Whose time it was

We watched runs of `sluice bench sale-day` on four nodes of one core with three more instruments. They were each thread's processor time, each node's open files, and a probe of `/_ready` on a connection of its own. The machine was shared and noisy, so **the causes were seen directly, but their sizes are rough.**

| Run | Searches' p99, ms | The probe's worst, ms | The generator's own delay, ms | What was running |
|---|---|---|---|---|
| The benchmark, second 11 | 450 to 670 | 36 | 150 | The generator's collector |
| The same with 12 event loops, seconds 11 to 14 | 2,750 | 170 | 900 | The generator's compiler, and the store's |
| A generator in C, on nodes that were still cold | 4,100 | 1,189 | Under 10 | One node's network thread, with 4,500 connections |

**So one cause was the generator.** It shared two cores with the store, and a collection or a compilation put it behind. It then opened thousands of connections, which put it further behind. The benchmark says when its delay passes 100 ms, and such a run is void.

The second is real. A client opens a connection for each request that waits. The acceptor hands each to an event loop as a task, and Netty runs tasks for up to a second before it looks at a socket again. While it sets connections up it answers nothing, so each new request needs another connection. That lasts until the clients' pools are full, and one round of the loop then takes seconds.

A third showed once that was mended. Replicas fill their heaps at the same pace, so their first marking cycles come together. On one core a cycle takes a third of it for 3 s, and ends in a pause of 190 ms or more, of which 95% unloads compiled code. That gave two seconds with p99s of 900 and 1,900 ms. We left it: turning the unloading off would keep the classes of scripts for ever, and more cores share the work.

## The options

| Option | Verdict |
|---|---|
| A shorter limit on Netty's tasks | It goes no lower than 100 ms, and answers would still queue behind the connections |
| Network threads for other nodes' calls alone | Not built. They would not help a node's own clients, and cost small nodes a switch for each call |
| A limit on searches under way at the entrance | Not built. It cannot tell a frozen node or one hot shard from an overload |
| A stricter limit on a loop's rounds in a surge | Tried. It took the first second's routed p99 from 550 and 730 ms to 310 and 480, within the noise. It would refuse a load test that starts on an idle node, so it is left out |
| **Accept 16 connections for each round of a loop** | Kept, as `PacedAccepts`. The others wait in the kernel, while those that are open get their answers and are used again |

These are with the generator in C, at 13,000 searches a second from a standing start. One node was stopped for 0.4 s in each run.

| Connections for a round | Routed p99, ms | Whole-catalog p99, ms |
|---|---|---|
| Any number | 904; 1,575; 706; 363; 816 | 1,005; 1,349; 891; 794; 880 |
| 64 | 449; 1,655; 513 | 767; 2,945; 627 |
| 16 | 538; 517; 406; 571; 497 | 988; 747; 595; 1,058; 611 |

## The result

`sluice bench sale-day --nodes 8 --node-cores 1 --rows overload --warm-up 100s --duration 25s`, once, with both builds side by side on a quiet machine and under the same generator. Its delay was under 8 ms at the p99.

| | Offered a second | Answered a second: routed, whole-catalog | % of the peak | Their p99s, ms | Acknowledgment and freshness p99, ms |
|---|---|---|---|---|---|
| Release 0.5.0 | 18,617 | 3,738 and 733 | 74 and 57 | 3,138 and 3,863 | 4,061 and 4,727 |
| `d1d82466` | 16,748 | 3,351 and 1,373 | **80** and 97 | 201 and 519 | 237 and 1,174 |
| The target | | | 90 | 250 and 600 | 300 and 1,200 |

No second had a p99 over 790 ms. Routed goodput still misses. Both kinds together had 85%, and 12,000 refusals a second at 45 µs explain 7 points of the rest. Of the searches sent, 27% of routed ones were answered and 33% of whole-catalog ones, so the lower routed limit below may tilt the mix. That was not measured apart.

## The routed queue

When routed searches were the ones that queued, their median was 170 ms, though the rule aims at about 80. Their level is capped by the number waiting, so that a cold node refuses nothing. On a node that is collecting garbage, that number takes twice as long.

Halving their limit gave medians of 3 to 70 ms, at the same goodput within the noise. But it would also refuse a client with a hundred connections that the old limit let wait. So refusals begin where they did, and only while they last does the routed limit fall further, from 0.6 to 0.35.

## How long a burst may be

`SearchSchedulerTest` once required that 0.7 s at three times capacity lose nothing, and now says 0.08 s.

No rule can tell a burst from the start of an overload. In 0.7 s the queue grows to 1.4 s, and a tenth of the answers of a 20 s overload have by then been let in. So the old limit and a p99 of 250 ms exclude each other. In one queue, the longest burst that fits that p99 is about 0.19 s.

The rule is more hasty than that. Of 20 bursts in `QueueRig`, none lost a search at 0.06 s, 11 did at 0.08 s, and all at 0.1 s, where a quarter was refused. We left it so, since on real nodes the searches of the first 0.1 s already wait up to 500 ms.

## A cold node that is overloaded stays cold

On one or two cores the optimizing compiler has the lowest priority, and gets a tenth of a full core. Four such nodes were sent 1,500 searches a second from their first minute, which is under half of what they carry warm. Four minutes later they still answered about 1,300. With some idle time, others carried 3,400 within three minutes. This is not mended: a thread cannot take its priority back without privileges.
