# Where the time goes on 300 machines

## The question

No run has sent more than 400 whole-catalog searches a second to a full cluster, and the target is 8,000. Each one reaches 75 groups.
One machine can show what a shard's search costs. It cannot show what 75 calls cost over a network, how long the last of them takes, or what breaks first as their rate rises.

So: with all 300 nodes, 400 shards, 25,000 updates and 80,000 searches a second, how is the time of an update and of a search divided, how far is each from its limit, and what gives way between 400 and 8,000 whole-catalog searches?
The fan-out is the subject, so fewer nodes would not answer it.

## The machines

The real cluster has 9,600 cores and 40 TB. We could borrow 2,048 cores, and for too few hours to use them all twice, before and after the changes.
So the run has **all 300 nodes, with 4 cores each in place of 32, and shards of 62,500 listings in place of 31M**. It shows what coordination costs, and says nothing of a large shard's search.

Nodes had a 6 GB heap and TLS. The store had 16 machines of 4 cores, and the generators 16 of 8. All were virtual, on shared hosts that withheld a median of 0.25 of a core from each, and up to 2.5.
Their network is a tunnel with a round trip of 2 ms, which runs on their own cores. [The manual](../docs/testing/scale.md#where-the-time-goes) has the commands. Each table is one run.

## Before: commit 354c9e49

No answer was wrong in 177 million hits, no update failed, and every copy passed the audit.

### Beside the limit

| At 400 whole-catalog searches a second | Typical | Slowest 1% | Limit: typical; 1% | How the limit is counted |
|---|---|---|---|---|
| Freshness, ms | 569 | 1,163 | 530; 1,030 | The refresh interval, and two PUTs less the one before the acknowledgment |
| Acknowledgment, ms | 182 | **684** | 146; 232 | The cap allows a slot each 100 ms. Then the slowest of 17 writers' hedged PUTs, drawn from the store's distribution |
| Routed search, ms | 3.7 | **75** | 2.6; 6 | One round trip, and the search's own measured CPU |
| Whole-catalog search, ms | **42** | 142 | 12; 16 | Four round trips (client, relay, node, fetch), and the costliest of 75 searches' CPU |
| Loading 25M listings, s | **160** | | 34 | 8.8 KB a listing through store machines that pass 6.4 GB/s: its log, and its index once up and three times down. Its CPU would take 11 s |

| Whole-catalog searches sent, a second | 400 | 2,000 | 4,000 | 8,000 |
|---|---|---|---|---|
| Answered | All | All | 99.99% | **64.9%** |
| Their p50; p99, ms | 42; 142 | 49; 222 | 87; 446 | 385; 1,589 |
| Routed p50; p99, ms | 3.7; 75 | 3.9; 168 | 5.0; 114 | 9.5; 171 |
| Freshness p99; acknowledgment p99, ms | 1,163; 684 | 1,450; 1,278 | 1,196; 1,212 | 1,466; 446 |
| The nodes' processes, cores of 1,200 | 175 | 295 | 397 | 535 |

Each further whole-catalog search cost 62 ms of CPU, or 0.82 ms a call.

### Each phase

The first two figures are of single steps, in ms. The others rank the machines by their mean, so the last column less the one before is the long tail. All are at 400 a second, except where marked.

| Phase | Typical | Slowest 1% | Half of the machines | 90% | The last |
|---|---|---|---|---|---|
| A slot waits for the beat | 97 | 101 | 95 | 96 | 96 |
| Its PUT | 41 | 143 | 46 | 66 | 84 |
| Earlier slots and witnesses | 3.9 | 36 | 5.2 | 9.8 | 19 |
| A shard's flush | 6.9 | 55 | 9.1 | 16 | 39 |
| Waiting for the other shards | 7.8 | 60 | 9.8 | 19 | 38 |
| The pack's PUT | 55 | 211 | 60 | 93 | 148 |
| The head's PUT, and meanwhile the pack's GET | 41; 42 | 143; 149 | 45; 46 | 60; 62 | 93; 94 |
| From hearing of it until it is searched | 5.1 | 101 | 16 | 30 | 61 |
| A call to one node | 3.8 | 23 | 4.9 | 6.8 | 21 |
| Of that, its queue; its CPU | 0.07; 0.61 | 2.8; 3.8 | 0.18; 0.83 | 0.52; 2.9 | 4.0; 5.1 |
| A call to a relay, which makes about eight | 11 | 51 | 14 | 16 | 30 |
| A pause of the collector | 30 | 81 | 32 | 40 | 52 |
| At 8,000: a call to one node | 10 | 274 | 17 | 51 | 163 |
| At 8,000: its queue | 1.3 | 240 | 7.4 | 35 | 157 |
| At 8,000: a call to a relay | 68 | 741 | 116 | 126 | 187 |
| The load, by generator, s | | | 153 | 158 | 160 |

### What the machines did

These are shares of the median machine's cores, from the kernel's counters each second. "Sending" is the node's network thread, which also parses and gathers, and the tunnel outside the process.

| % | Computing | Sending | Withheld by the host | On disk | Idle | Waiting for |
|---|---|---|---|---|---|---|
| A writer in the load | 22 | 6 | 2 | 0 | 70 | The store, whose machines passed 6.4 GB/s |
| A writer, at 400 | 9 | 10 | 6 | 0 | 75 | The beat, and the store |
| A replica, at 400 | 10 | 14 | 7 | 0 | 69 | Searches |
| At 4,000 | 27 | 27 | 6 | 0 | 40 | The same |
| At 8,000 | 37 | 37 | 6 | 0 | 20 | The slowest groups, which decide what is answered |

### Why the last were last

| Tail | Cause | Evidence |
|---|---|---|
| Acknowledgments | **Our own moves** | 148 primaries changed hands with no fault, while nodes on noisy hosts stepped aside 121 times. Of the 32 seconds with a p99 over 500 ms in the first three minutes, 29 lay within 3 s of a move. A bulk touches 17 writers, so one move shows everywhere. The median other second had 314 ms |
| Calls, at 400 | Slower machines | The slowest tenth of the replicas lost 1.2 cores to their hosts, against 0.3, and took twice the CPU for a search. They already got a third of the calls |
| Whole-catalog searches | Waiting for others | The median call takes 4 ms, the last of eight 11, and the last of 75 about 30. Pauses of 30 ms took 0.3% of a replica's time, so one search in five met one; at 8,000 it was three in four |
| Routed searches | Slower machines | Generators that were never late saw a p99 of 41 ms, and the two worst 95 and 158 |
| Calls, at 8,000 | More work, and slower machines | The slowest tenth queued for 96 ms against 9. They had 5.7 shards against 5.4, and took a quarter more CPU for a search |
| Answers, at 8,000 | Wasted work | 25M calls were answered, and the searches that succeeded needed 17.4M |
| The load | More bytes | A listing of 2 KB was uploaded as 10, since a feed spread over 400 shards looks like no load to any. Downloads then timed out, and the controller took a node for cut off from the store 112 times |

### What follows

Freshness is within an eighth of its limit, and is left alone. The rest is far from it for four reasons, none of which is the search itself:

1. Primaries move too readily, and a move stalls writes for 1 to 2.5 s.
2. A spread feed uploads five times its size.
3. An overloaded cluster refuses a search after most of its calls are done.
4. Half of a replica's CPU is spent on passing calls, and every pause of any node is in the p50 of a whole-catalog search.

**We had guessed wrong about the acknowledgments.** The [last run](three-hundred-machines.md) blamed the store's machines. Here each step of the log is as quick as the store allows, and the tail is outside it.

## After: commit 89c3e655

Each of the four has since had a change: [one rule for refusing](admission.md), fewer moves, a thin feed that counts as a load, and less for the collector to copy. They were tried on one machine or in the simulator.
The question for the second run is whether they hold with 75 groups and unequal hosts. It has the same machines, traffic and steps.

**It was worse, and so were the hosts.** 37 nodes lost over 1.5 of their 4 cores to their hosts, against 7 before, and the round trip was 3 ms. Three replicas of one group lost 0.1, 2.3 and 2.7. So the two runs cannot be compared closely.
No answer was wrong. We gave the machines back before the last audit of the copies had ended, so its result is not known.

| Whole-catalog searches sent, a second | 400 | 2,000 | 4,000 | 8,000 |
|---|---|---|---|---|
| Answered | All | **98.8%** | **67.9%** | **32.8%** |
| Their p50; p99, ms | 64; 348 | 96; 672 | 250; 1,311 | 336; 1,393 |
| Routed p50; p99, ms | 6.2; 281 | 6.5; 274 | 9.4; 401 | 9.7; 257 |
| Freshness p99; acknowledgment p99, ms | 1,532; 631 | 1,229; 754 | 1,524; 1,245 | 1,229; 934 |
| The nodes' processes, cores of 1,200 | 200 | 350 | 395 | 384 |

| Phase, ms | Typical | Slowest 1% | Half of the machines | 90% | The last |
|---|---|---|---|---|---|
| The log's PUT | 41 | 143 | 45 | 57 | 76 |
| A shard's flush | 7.8 | 66 | 10 | 18 | 38 |
| The pack's PUT | 55 | 211 | 59 | 87 | 106 |
| From hearing of it until it is searched | 6.1 | 156 | 16 | 46 | 139 |
| A call to one node | 4.7 | 34 | 6.4 | 13 | 31 |
| A call to a relay | 16 | 81 | 19 | 30 | 66 |
| A pause of the collector | 25 | 93 | 26 | 42 | 85 |
| At 8,000: a call to one node | 6.3 | 230 | 14 | 62 | 2,121 |
| At 8,000: its queue | 0.14 | 185 | 2.2 | 21 | 446 |
| The load, by generator, s | | | 308 | 318 | 328 |

| The median replica, % | Computing | Sending | Withheld by the host | On disk | Idle |
|---|---|---|---|---|---|
| At 400 | 11 | 15 | 10 | 0 | 64 |
| At 8,000 | 23 | 26 | 8 | 0 | 43 |

| What we changed | What the run showed |
|---|---|
| Refusing where a search enters | The waste is gone: 9.5M calls, of which the answers needed 8.8M. But **only 2,600 a second were answered, against 5,160, with the median replica half idle**. The slowest tenth of the replicas lost 1.7 cores each, queued for 59 ms, and still took 300 calls a second |
| Fewer moves | 64 from the start of the traffic, against 148, though nodes stepped aside as often. The acknowledgments' p99 did not fall |
| A thin feed as a load | Nothing: the feed fell just under its thresholds, which are [now lower](spreading-feeds.md). Replicas still pulled about 10 KB for a listing. One store machine was nearly full at half the bytes of the first run's, which probably explains the 308 s |
| Less to copy | Pauses of 25 ms, against 30 |

## What stands in the way

- **A whole-catalog search is as slow as the slowest of 75 groups, and may be refused for it.** On unequal hosts that group decides the cluster's capacity. Its shards would have to move, or get another copy.
- Half of a replica's CPU passes calls, and each call wakes several threads: 30,000 switches a second for 900 calls. Calls to one node could travel together.
- A feed's bytes, when it is spread thinly.

The old and the new build should take turns on the same machines. We ran them an hour apart on different ones, and so cannot say how much of the loss is ours. [In the simulator](admission.md), starved replicas cost both builds searches, and the new one a few more.
