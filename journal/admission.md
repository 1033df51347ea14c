# One rule for refusing searches

[The manual](../docs/internals/searching.md#overload) states the rule. **Each figure here is one run,** of `sluice bench sale-day` on nodes of one core, unless it says that it was simulated.

## The problem

Nine rules could each refuse a search, and [two rounds of tuning](sale-day.md) had missed the targets. We first profiled `29d3babb` on four nodes, at three times their peak:

| Share of a core, % | Two replicas | The writer |
|---|---|---|
| The network thread | 50 and 40 | 53 |
| Stack traces of futures, which are part of that | 5 on the second | 16 |
| Searching | 27 and 33 | 6 |
| The compilers | 9 and 13 | 18 |

The writer holds no copy that it would ask, so it refused nothing at its door. It parsed each search, sent it on, and got a 429 back. And nothing was refused for the first second, so 3 s of work had queued before any rule began.

**The roofline.** An empty request and its answer cost a network thread about 30 µs, half of it in the socket's write. A search costs the cluster about 1.5 ms here. Two refusals for each answer are then 4% of a core, so 96% of the peak is the limit.

## The design

We took from what we know of CoDel (a standing queue is the signal, and a burst is not), and of DAGOR (the entrance applies what the servers report).

| Option | Verdict |
|---|---|
| A limit on searches under way, or credits, as in gradient limiters and Breakwater | Not built. Among 300 nodes each has under one whole-catalog search under way |
| An integrator at each entrance, for each group | Not built. With one sample a second each is a random walk, and a wide search takes the worst of 75 |
| An integrator on each node | Not built. Copies' waits differ by up to twice, so they would wind up in opposite directions |
| Asking the fullest group first | Not built. It adds a round trip, and a load on that group |
| **A share that falls as e to the wait, with no state** | Kept. Its gain is the same at any overload, and it reacts with the first answer |

A search draws its patience once, so the rule is one comparison, and the parts of an `_msearch` share their fate. The level travels as three numbers at the end of each reply, which release 0.5.0 does not read.

## Results

| | Offered a second | Answered a second: routed, whole-catalog | Their p99s, ms | Acknowledgment p99, ms |
|---|---|---|---|---|
| 4 nodes, `29d3babb` | 10,578 | 2,607 and 669 | 2,497 and 3,193 | 824 |
| The same again | 10,486 | 2,272 and 684 | 1,703 and 2,382 | 526 |
| 4 nodes, the first draft | 8,539 | 3,734 and 1,272 | 197 and 521 | 218 |
| 4 nodes, `0499233c`, on a host that was short of cores | 7,065 | 2,221 and 903 | 535 and 658 | 402 |
| 8 nodes, `0499233c` | 15,966 | 4,166 and 1,371: 104 and 103% of the peak | 1,638 and 1,933 | 1,612 |
| With a drill on replicas, and strict in a surge | 15,616 | 3,555 and 1,378: 91 and 106% | 634 and 658 | 1,288 |
| With a drill on writers too, `e43138db` | 15,503 | 3,303 and 1,187: 84 and 95% | 1,273 and 1,419 | 1,184 |
| The same beside it, with another seed | 14,948 | 2,974 and 1,031: 79 and 84% | 1,487 and 1,667 | 1,817 |

**So the targets are still missed.** Most seconds meet them, at p99s near 100 and 450 ms, but each run on 8 nodes had a spell of 3 to 9 s that did not.

The first three rows were on a shared machine, and their overload followed a step that was already too much. The third scored 150% of its peak, which showed that the benchmark found the peak too low. It now takes the most that was answered, and starts the overload from 60% busy. That step is harder, and the last rows have it.

## The late spells, and connections

From its fourth second, the first run on 8 nodes had p99s near 100 and 500 ms. All of its miss was a backlog of 2 s at the start, with even refusals 1.5 s late.

A client opens a connection for each search that waits. On one node, the first thousand cost 430 µs each, with the quick compiler's part, and the fourth thousand 90. At 2,000 searches a second, cold connections take 86% of a core. So the first wait opens connections, and those make the next searches wait, until the clients' pools are full.

`SurgeDrill` now opens 3,000 connections to a port that refuses everything, once a node has had 5,000 searches. We first counted the searches that it had answered. The backlog then showed only on a writer, which had never been drilled. The drill has no TLS, whose handshakes would make a real storm dearer.

**We took that for the whole cause, and it was not.** With every node drilled, one run was in good time from its second second, and then late from its 11th to its 19th. The other was late for its first eight. The four nodes whose threads we printed had no full network thread as that began. The host was short of cores at times, by 1.6% in all, and we did not find what began those spells or kept them going. [We since have](late-spells.md).

## What went wrong on the way

These are from the simulator. Its network threads are far dearer than today's, so we used it to find faults and not figures.

| Draft | What happened | Now |
|---|---|---|
| One level for both kinds, and the worst anywhere for wide searches | Among 300 nodes, 3% of wide searches were answered and 45% of routed ones. News of each shard is sparse, so routed searches always overshoot somewhere | Two levels. A wide search goes by the worst wide level and the *mean* routed one |
| The same, with one hot group | 26% of wide searches were answered | All, since the scheduler keeps them their share |
| A network thread's backlog was not reported | Calls to a hot group waited for seconds | It is reported |
| It was reported in full | One slow host, full of its own clients, shut its shards: 9% of wide searches were answered | Only as far as calls fill the thread |
| Routed searches always gave way on a full shard | A surge of wide ones alone refused 5 to 18% of routed ones | A kind that has not grown is spared |
| Every level was remembered for 3 s | A high one refused 99%, so no answer came that would lower it | The part above 1.4 fades in 0.2 s |
| One threshold | A lost zone on 12 real nodes had 136 refusals in its first second | It is 1.6 for a burst and 0.6 for a surge, and off for 4 s after such a loss. That run then had none |

With 128 simulated nodes and one group at half speed, 40% of wide searches were answered, and no more than those reached any shard. With twelve times the wide searches on all groups, 57% were, at a p99 of 301 ms from the third second.

A node that takes office quoted 250 ms more, and gatherers remembered that for half a minute. Other copies would now refuse before they passed it a search. It quotes 30 ms, and only the first 20 ms of any wait are remembered for long.

## A crowd of slow searches

All slow searches shared one set of seats, so an ordinary one that cost 5 ms could be evicted and queue behind the crowd. Those of the first level now have seats of their own. A long one is refused once the queue ahead of it, at the cost measured so far, would take 25 s.

In `QueueRig`, over half of 130 searches of 4 s are refused within 8 s, and 130 of 250 ms are all answered. Beside 64 clients with searches of 2 s, which come again the instant that they are refused, no ordinary search is refused. Their p99.9 is 46 ms, but **the slowest still takes 3.4 s**.

The rule of 25 s has since been [replaced](slow-crowds.md).

Three drafts starved the queue for seats, since each newcomer took a seat as it came free. And counting trials did not find a crowd, which takes most of their time but is few of them.

## 300 machines, with starved ones

| Whole-catalog searches answered a second | Of 4,000 | Of 8,000 | Nodes that lost over 1.5 of their 4 cores |
|---|---|---|---|
| The old rules, `354c9e49` | 4,000 | 5,160 | 7 |
| This rule, `89c3e655` | 2,700 | 2,620 | 37 |

Hardly any call was wasted, where 31% had been. But goodput halved, with the median replica half idle. The hosts were worse too, so the cause is not certain.

We suspected that a starved copy speaks for a group that has a healthy one. So we simulated 128 nodes, with two rivals for each core of one or two replicas in 14 groups. These are the shares answered in seconds 2 to 4:

| A node's level counts for its shards up to | Of 1,600 a second, % | Of 3,200 |
|---|---|---|
| 8 times the wait that the call would have accepted, as in the product | 94 | 41 |
| Twice the wait that another copy promised | 98 | 28 |
| That, and calls to full shards still look for a shorter queue | 96 | 29 |

Neither is a cure, so the product stayed as it was. There too the mean node was under half busy. By our estimate a group with two starved replicas was truly full at about 1,500 a second. Search threads have a low priority, so they lose far more than their share to rivals, and its writer gives searches only half its cores.

Old and new rules were then run on the same simulated hosts, once each: `LoadReport 128 170 RATE --cores 4 --event starved --victims N --seconds 3`. Cells are the share of whole-catalog searches answered, and their p99.

| Sent a second; starved replicas | `29d3babb` | `03823415` |
|---|---|---|
| 1,600; none | All, 59 ms | All, 64 ms |
| 3,200; none | 44%, 2,884 ms | 68%, 362 ms |
| 1,600; 16 | 82%, 1,294 ms | **76%**, 449 ms |
| 6,400; none | Not finished in our 200 s | 29%, 481 ms |

So starved replicas make the old rules refuse too, and the new rule gives up a few more searches there for a third of the p99. That suggests that the hosts caused most of the loss on machines, and [their samples say the same](slowest-group.md).
Its goodput also falls as the load rises, from 2,180 a second to 1,830.

## Still open

- News comes only with answers. If a group is so slow that it answers nothing, wide searches keep entering, and the other groups work in vain until those time out.
- A call that a node refuses at level 3 still fails through futures with stack traces.
- Where one network thread is the limit, as on the simulator's two cores, an overload had p99s of 0.9 to 2.4 s. No real node of two cores was overloaded.
- A surge of both kinds on 300 simulated nodes was not run with the final rule. On 24, a draft answered 64% of routed and 28% of wide searches, since routed ones for quicker groups still cost the slowest group's nodes as they enter.
- Searches that cost over 64 times their median can still share a crowd's fate.
