# Why small searches cost more than in 0.5.0

Twelve nodes of `ed745173` took 17 to 27% more CPU than 0.5.0 under the standard traffic, and searches of nested offers 7 to 19% more. Nobody knew why.
**There is no one cause.** The drill for surges is the largest where it runs. The rest is more code, compiled once and then run with cold caches.
**The standard traffic still takes 4 to 9% more than in 0.5.0**, so that target is missed. Nested and vector searches are about level once warm.

## Method

All runs shared three cores of a busy machine. Run one after the other, two nodes took 1.17 cores against 0.93, but every thread differed, so that says little. We therefore ran builds **side by side**, and read each thread's CPU from the kernel.

| Rig | Each build has |
|---|---|
| A group | A writer and a replica with five shards of 12,500 listings, under 200 updates and 215 searches a second. Two of these filled the cores until they were warm |
| A lone node | A new process with 20,000 listings in three shards, under 100 updates and 255 searches a second |
| Nested | A lone node with 100,000 or a million listings. Each of `bench/offer-cost.py`'s searches goes to both builds in turn |

In its first minute one build differs from itself by a tenth, with the order in which its methods are compiled. Later it is about 3%. So most changes below are under the noise, and are given by their share of a profile or by a count of wake-ups.

## Where the CPU goes

Millicores of a replica and its writer at `0130ae7b`, alone on the cores with 30,000 listings, under 312 updates and 355 searches a second. The benchmark measures from 40 to 65 s.

| Seconds of traffic | Replica: 20 to 40 | 40 to 60 | 60 to 80 | Writer: 40 to 60 |
|---|---|---|---|---|
| The compilers | 620 | 273 | 141 | 281 |
| Search threads | 308 | 195 | 201 | 5 |
| Network threads | 247 | 177 | 178 | 43 |
| Fibers and the store's client | 49 | 51 | 45 | 90 |
| Writes, merges and opening checkpoints, rehearsed ones included | 51 | 54 | 20 | 87 |
| The collector | 7 | 5 | 4 | 1 |
| All | 1,332 | 790 | 632 | 534 |

**So two fifths of what that benchmark measures is the compilers.** A search takes 1 ms here, and [0.22 on a saturated node](frames.md), since it finds its code in no cache. One `stream()` over a list of one was 0.5% of the replica.

## The causes

Side by side, a lone node of `0130ae7b` took 12, 16, 12 and 5% more than 0.5.0 in its first four stretches of 25 s. A warm replica took up to 8% more.

| Cause | Its size | Now |
|---|---|---|
| [The drill](second-minute.md) took compiling for load. Among twelve nodes on 14 cores each counts three processors, and a replica's second minute is over a quarter of those | While it runs, 0.1 core. Under vector searches a node took 0.81 cores against 0.67, and was level afterwards. That it ran in the twelve is a guess, since their threads were not read | It leaves the compilers' time out. A busy node still pays once |
| More code | C2 compiled 7,401 methods against 6,953, and the compilers took 6% more. No package stands out | Stays |
| The cache of compiled queries [was deleted](what-each-cache-gains.md). That was timed in a hot loop, where compiling is cheap | With further readings of a text, compiling rose from 10 to 15% of the search threads, or by 2% of a replica | Stays |
| [Pacing new connections](late-spells.md) woke the acceptor a second time for each | 2.4% of a nested search, whose client opens a connection for each | It asks about four at a time |
| Every body with a `path` was taken for a terms lookup. So it had no frame, and was walked three more times, of which one was new | 0.8% more, of 3% | Only a `path` beside an `index` counts |
| A lone node reads the roll every second | Two requests a second to the store, about 1% | Stays, since it guards against a clone |

Blocks outside the heap, vector loops, the change feed, the access guard and the rule of admission were each under 0.5% of a warm replica, or too small to find. Requests to the store were the same, at 15.9 a second against 15.8, and the collector took less than before.

## What else was taken off

| Change | Before, % of a warm replica | Measured |
|---|---|---|
| The watch of each network thread ticks on that thread's timer | 1.6 | The shared timer's threads went from 85 wake-ups and 4 ms a second to none. The network threads took no more |
| A fiber that waits without a limit sets no timer, a sleep makes no exception, and the status has one wait and not two | Part of 8 | Their threads wake 495 times a second, and not 570. Their CPU did not move beyond the noise |
| No timer for a body that comes with its headers | 0.8 | Under the noise |
| Three streams became loops | 0.8 | Under the noise |

The nested mix on 100,000 listings took 1.07 to 1.11 times the release's CPU before these, and 1.01 to 1.09 after.

## Where it stands

A lone node of `1c14410a` ran beside 0.5.0 three times, and was measured from 50 to 127 s. A test suite may have shared its cores. Every search was answered, and none wrongly.

| | `1c14410a` | 0.5.0 |
|---|---|---|
| The node's cores | **0.53, 0.58, 0.48** | 0.51, 0.56, 0.44 |
| The compilers' CPU s since its start | 46, 48, 44 | 43, 45, 39 |
| Routed p50, ms | 3.6, 3.4, 1.9 | 3.6, 3.4, 1.9 |
| Routed p99, ms | 76, 45, 19 | 72, 45, 18 |
| Freshness p99, ms | 1,128, 1,097, 1,085 | 1,102, 1,097, 1,055 |

Before any change one such pair had 0.54 against 0.50, **so we cannot show that the whole node gained.** Two pairs of builds in between had 0.52 against 0.49, and 0.74 against 0.65 on cores that were fuller. Over half of what is left is the compilers'.

| Side by side with 0.5.0, times its CPU | |
|---|---|
| The nested mix on 150,000 listings at `6b53ae98`: the first four rounds of 2,000 searches | 1.12 to 1.22 |
| The next eleven | 1.00 in all, from 0.87 to 1.13 |
| The same 100,000 vectors at `1c14410a`, after 85 s of warming, with no filter | 0.98, 0.92, 1.05 |
| With a filter that passes a tenth | **1.06, 1.12, 1.05** |
| A thousandth | 1.04, 0.96, **1.27** |
| The far half | 1.02, 0.97, 0.95 |

Their recall was equal. We did not look into the tenth.

## What failed

| Tried | Result |
|---|---|
| Classes that are not aligned to a kilobyte (`-Xshare:off` and a class space of 200 MB), with wider profiles of types. Calls through interfaces are 4% of a replica, and we blamed collisions in the cache | 1.04, 1.03, 1.07, 1.05 and 0.90 times the CPU |
| Looking for a few costly compilations | The costliest method was under 3% of C2's time. A fifth is thrown away after a trap, as in 0.5.0 |

| Not built | Why |
|---|---|
| Keeping a repeated body's compiled query until the next collection | About 2%, for bringing back the rules about the clock |
| Writing an answer from the search thread | About 5%. Vert.x must still be told that the answer has ended, which is most of the work |
| Other thresholds for the compilers | They would move work into or out of the benchmark's window, and save none |

## Twelve nodes again

After all this, twelve nodes of 9b22d344 [took turns with 0.5.0](../docs/performance.md#the-standard-traffic) on 14 cores, and took 13, 34 and 28% more CPU. The machine's other cores were full, but for the release's last turn. **So the gap at twelve nodes has not narrowed, and the drill was a wrong guess or only a part.** We did not read those nodes' threads, which is the next step.
