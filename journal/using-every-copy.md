# What full nodes wasted

## The problem

A lost zone, a frozen replica and three times capacity all missed their targets, and on [32 machines](real-size.md#the-lost-zone) most survivors were idle meanwhile. We counted, for each second on each node of `sluice bench sale-day`, its jobs, declines, hedges and refusals, and which rule refused.

Real runs here had nodes of one core. Those with four nodes were on a busy machine, where the same rate once kept the replicas 58% busy and once 97%. So **the counts were seen directly, but the rates are rough.** Each figure is one run, unless it says otherwise.

| Seen on four nodes | Cause |
|---|---|
| In the first second of an overload a replica declined 1,700 to 2,000 calls, and ran 400 to 490 | A gatherer knew only each copy's mean wait, which was still short. So every search tried every copy. The network thread goes before searches, so the queues then stood still |
| Up to 120 hedges a second from each node throughout | Every call to a full shard is late. A hedge must start within 10 ms, so hardly any could |
| The writer was a quarter idle while 5,900 searches a second were refused | It took only what the replicas declined, and calls to a full shard accept its usual wait |
| 180 refusals after a replica froze, at waits under 200 ms | The balancer sent again, all at once, what that node held. That counted as a surge |
| 8,500 context switches a second on the four network threads | [Each request interrupts a search](#what-a-refusal-costs) |

## Choosing copies

| Change | By itself |
|---|---|
| A gatherer remembers for 0.1 s what a node quoted as it declined | On real nodes, the declines of that first second fell to 77 to 98 |
| No hedge to a full shard's copy whose wait is over 30 ms | 300 simulated nodes without a zone answered 80% of whole-catalog searches with every hedge, and all with a first form of this |
| The primary of a full shard draws lots like a replica | `StarvedHostsTest` answered 82% without it, and all with it |
| The last copies leave their clients if they are at most half of the nodes, and not a third | On eight quiet nodes, the p99.9 without a zone was 195 and 326 ms against 324 and 483 |

The first form left out every hedge whose other copy had a queue, full or not. That took one seed of `BusyClusterTest` from a p99 of 244 to 586 ms. A slow survivor's quote does not show its network thread, and only lost races tell gatherers of that.

**The simulator is chaotic at this load, so its single figures prove little.** These are the shares of whole-catalog searches that 300 nodes answered in six seconds without a zone:

| Seed | Before | All changes, and the first draft below | Without that draft |
|---|---|---|---|
| 1 | 88.6% | 100% | 99.7% |
| 2 | 97.4% | **82.1%** | 100% |
| 3 | 100% | 100% | Not run |

Seed 2 also answered all if the memory of declines was left out in place of the draft. Wherever we read the p99 of seeds 1 and 2, it was over 600 ms. So **the known issue stays**, with a higher floor in its test. With starved hosts, five and six times the whole-catalog searches were answered to 57 and 49%, against 35 and 35.

| Draft | Why it is gone |
|---|---|
| A writer with one replica left answers its own clients' routed searches | It saves a call, but no run showed a gain |
| A copy that is still warming up draws lots while its shard is full | In one of two returns of a zone on eight quiet nodes, 266 searches were refused and the whole-catalog p99 was 969 ms. The old code refused none. Fifteen seconds after its start such a node takes 10 to 20 ms for a search, and its first take over a second |
| Routed searches get twice the share of wide ones | Not built. One hot group would then take what every wide search needs |
| A copy is added on an idle node | Not built. 10 GB took [55 to 210 s](real-size.md#the-rate), and it would load the survivors' store share meanwhile |

## Refusing

There is still one rule. Three of its inputs were wrong.

- **A frozen node.** A balancer gives it searches for up to two seconds. So each node that has just fallen silent now raises the threshold of a surge by that much. On four nodes the refusals fell from 181 to 8. On eight quiet ones they were 80 in one run of the old code, none in another, and none in two runs of the new.
- **A queue that stands.** With [all connections taken](real-size.md#the-lost-zone), the wait stopped at about 0.4 s, and an outage allows 0.6. Lenience fell only while it refused, so it never began to. In an outage it now also falls while wide searches wait over 200 ms. **This has only a unit test:** the benchmark's clients have too many connections to show it. It cost seed 2 above four points.
- **A zone's return** ended the outage, though those nodes take nothing for up to a minute. It now lasts until their copies serve. We did not time that apart.

A node that has just restarted also drills for a surge and rehearses writes, each at about a tenth of a core. Both now wait while nodes are missing and a shard is full. That was not timed either.

### Whose time a frozen replica's is

It is the balancer's. What enters that node waits 1 to 2 s, and is about 1% of a spell of 20 s, so the p99 lands on either side of it by chance. In four quiet runs, two of them on the old code, the searches that entered elsewhere had routed p99s of 22 to 35 ms, and whole-catalog ones of 42 to 92. None was over 1.5 times that of the spell before.

## What a refusal costs

By a profile it takes about 70 µs of a network thread on this machine. Over half is the kernel's, and deciding is a tenth. But goodput fell by 100 µs for each refusal. A thread that wakes takes the core at once, so the search that it interrupted loses its caches too.

We switched the network threads of four overloaded nodes between two policies with `chrt`, for seven seconds each.

| | Usual | `SCHED_BATCH` | Usual | `SCHED_BATCH` |
|---|---|---|---|---|
| Answered a second, of 12,600 | 5,404 | 6,317 | 4,466 | 5,481 |
| Their context switches a second | 8,820 | 2,985 | 8,106 | 2,951 |

`NetworkBatching` now does that while a node refuses searches, or its search threads are 85% busy. It is not always on, since each hop may then wait for a time slice. A nap after each round would batch too, but would idle a loop that has a core to itself. We measured it only on nodes of one core.

| Eight quiet nodes, side by side | The peak: routed, whole-catalog | Offered a second | Answered | % of the peak | Their p99s, ms |
|---|---|---|---|---|---|
| Before | 5,723 and 1,875 | 22,508 | 4,238 and 1,390 | 74 and 74 | 408 and 608 |
| With all changes | 6,728 and 2,210 | 26,816 | 4,695 and 1,470 | **70 and 67** | **986 and 1,044** |

So the peak rose by 18% and goodput by 10%, and **the ratio missed by more**. The generator was late by 176 and 266 ms in the first two seconds of the second run, and its first three made those p99s.

A search now costs the cluster 0.9 ms. Two refusals for each answer may then cost 50 µs each if 90% is to be met, and the socket's read and write alone take about 40. Each gain in searching moves that target further off.

## Merges on a writer that stands in

A merge has the priority of a search. While a writer's shard lacks half its replicas and searches take a fifth of its processors, merges of 64 MB or more now rest seven times as long as they work. They do not stop, since an outage may last.

A writer of two cores had lost its only replica, and four clients sent it costly searches while it merged 260 MB. With the rests, the merge took 10 to 13% of a core and 90 searches a second were answered. Without them it took 31 to 46%, and a sixth of the searches were lost to it. Those were separate runs, whose rates do not compare.

**In an earlier run the same build did not rest.** Its replica had been gone for four minutes. After `--replace-after`, 60 s, a replica that no node can take is presumably no longer listed, and so does not count as missing. We did not confirm that.

## Cheap searches behind costly ones

In [`bench/real-group`](real-size.md#one-machine) a routed search waited as long as the search box's. That index has one shard, and only a search of more than four counted as wide, so both were in one queue. With 400 shards they never were.

It is still a fault for a catalog of a few large shards. Counting every unrouted search as wide would change the limits and the choice of copies for all small indices. A queue for each index would make thousands. So a call for all shards of an index with 500,000 documents has one more queue, and nothing else changes. A routed search of an index of one shard cannot be told from the rest.

One node of two cores had 800,000 listings in one shard, and took 1,300 of the search box's searches a second beside 200 routed ones on a small index. These are the means of each second's p99 over 40 s, side by side on a busy machine:

| | Routed, ms | The search box's |
|---|---|---|
| One queue | 34 | 35 |
| Two | 19 | 40 |

We did not run it again on 31M listings.

## The figures

`sluice bench sale-day --nodes 8 --node-cores 1 --warm-up 80s --duration 20s --rows frozen,overload,zone-after-restart`, with seeds 1 to 3. Commit 1c14410a and release 0.5.0 ran side by side on a quiet machine, on 16 cores each, and changed halves between runs. No answer was wrong. The gains include all that has changed since that release. Pairs are routed searches, and then the search box's.

| | Build | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Searches a second as the zone goes, 50 to 54% busy | 1c14410a | 2,847 | 2,985 | 2,573 |
| | 0.5.0 | 2,995 | 3,302 | 3,241 |
| Without it: answered within 500 ms, % | 1c14410a | 99.99; 99.94 | **98.4; 96.9** | 99.96; **99.67** |
| | 0.5.0 | 80; 75 | 65; 63 | 86; 53 |
| The same in the worst spell of its return | 1c14410a | 99.99; **99.82** | 99.99; 99.91 | 100; 100 |
| | 0.5.0 | 96; 65 | 60; 47 | 81; 37 |
| Answers a second at three times capacity | 1c14410a | 5,455; 2,021 | 5,120; 1,937 | 5,347; 1,745 |
| | 0.5.0 | 4,931; 628 | 5,176; 496 | 4,504; 595 |
| % of the peak | 1c14410a | **82; 85** | **86**; 94 | **78; 75** |
| | 0.5.0 | 72; 34 | 87; 28 | 94; 46 |
| Their p99, ms | 1c14410a | **531; 868** | **457; 780** | **667; 1,159** |
| | 0.5.0 | 2,916; 3,926 | 2,589; 3,318 | 3,652; 3,791 |
| Acknowledgment; freshness p99 meanwhile, ms | 1c14410a | **625**; 1,165 | **450**; 1,103 | **1,067; 1,385** |
| | 0.5.0 | 4,411; 6,509 | 2,662; 5,100 | 3,148; 5,370 |

**The release was sent 5 to 26% more searches in the zone's row,** since each build's rate is set by how busy it is, compilers included. So that row flatters the new build. At one fixed and lighter rate, the code before these changes also answered everything.

**The overload's p99s and acknowledgments are worse than [those of `d1d82466`](late-spells.md#the-result),** which met their targets at 16,700 searches a second. These runs were sent 24,000 to 27,600. In the one pair above, the code before these changes also did better on both. We have not found whether the higher rate or the batching is the cause, and that is the next thing to time.

With a replica frozen, run 1 answered every search. Its p99s were 97 and 320 ms against 27 and 74, and 33 and 143 for what entered elsewhere. The release answered all in its three runs too.

The row `sale`, with search-only nodes, ran once and met its targets for freshness and for the store's requests. Our own paging lost the lines of its first two spells, of `hot-group`, and of `frozen` in runs 2 and 3. Before these changes, `hot-group` answered every search in one quiet run, at p99s of 25 and 50 ms, and `sale` refused searches for its first 50 s. We did not run `zone` on eight nodes, nor `ramp`.
