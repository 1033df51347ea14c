# What a cold node waits for

Three things were unexplained: replicas stayed 30 points busier after a zone's return, a node with nothing to replay kept searches waiting for over 10 s, and its first searches cost ten to twenty times the warm CPU.
All figures are from nine cores of a virtual Ice Lake whose other cores were busy, at a load average of 15 to 60. Equal runs differed by up to half.

## Thirty points after a zone's return

`sluice bench sale-day --nodes 8 --node-cores 1 --seed 8317 --warm-up 80s --duration 20s --rows zone` showed it again: 59% before, and 83, 80, 76, 75 and 71% in the return's spells, at 622 searches a second. Each thread's CPU was read from the kernel every 10 s.

| % of a core | All | C2 | C1 | Searching | The network |
|---|---|---|---|---|---|
| A surviving replica, before the loss | 48 to 52 | 9 to 12 | 2 | 12 | 14 to 15 |
| The same, 30 to 90 s after the others' start | 43 to 60 | 5 to 11 | 1 | 15 to 19 | 12 to 19 |
| A returned one, in its minute of warming | 95 to 100 | 7, rising to 35 | 21, falling to 9 | 16 to 18 | 17 to 20 |
| The same, in the 20 s after it was let in | 97 to 98 | 35 to 38 | 4 to 5 | 17 to 18 | 22 |

**It is a mean of two kinds of node.** The survivors are as busy as before, and the returned ones fill their core with compiling and warming up. The row ends one spell after they are ready, so its spells are that warm-up.
We had suspected deoptimized code, lost batching, hedges or moved primaries, and none is needed to explain it. In a later run a returned node deoptimized 88 methods as it was let in, and 11 to 37 in other stretches of 5 s.

The harm was elsewhere. Each node ran into the limit of 60 s with only 400 to 1,000 past searches replayed, and so came in cold: for 2 s, searches took up to 720 ms. The scratch rehearsal took most of the warming's share, and filled the compiler's queue with its own paths.
So beside a replay it now rests ten times as long as it ran. One cluster then lost and regained its zone four times, in spells of 10 s, with the compiler's flags of the last section but one in all four.

| | Twice before | Twice after |
|---|---|---|
| Past searches replayed in the minute | 628 to 974 | 2,323 to 3,277 |
| The returned nodes in the half minute after they were let in, % of a core | 79; 87 | 75; 68 |
| Of that, searching and the network | 28; 30 | 24; 20 |
| The replicas in the return's last spell, % busy, and before the loss | 63 and 59; 70 and 48 | 55 and 54; 54 and 45 |
| The search box's worst p99.9 in a spell, ms | 430; 284 | 273; 265 |

Every spell of all four had 99.9% within 500 ms. The turns did not alternate, and the survivors grew warmer meanwhile, so only the first row is sure.
**What stands in the way** is 35 to 40 s of optimizing for each process. On one core that outlasts the minute, at a priority below searches.

On 32 machines of eight cores with shards of 31M listings, a returned node took 10 s to start, 9 s to catch up, 10 s to build columns on all its cores, and up to 12 s more until its replay was quick. While catching up it used one core, since the rehearsal ended 9 s after the start.
It now goes on until a copy is due, so that it need not share the cores with the builds. That was not timed.

## The waits of 10 s

One node had 5M listings in one shard, no sample of past searches, and three or four cores. `sluice bench search-box --one-of 400 --most-waiting 32` or `48` sent it more than it could take from the first moment, as `bench/real-shard` does.
A patch logged the turns of each job that took over 0.7 s. **We had expected slow searches, or builds that they waited for.** The longest were ordinary ones of 10 to 50 ms, [which the scheduler had passed over](bugs/cold-node-passes-searches-over.md) for 8 s.

| Order among trials, in `QueueRig` | Result |
|---|---|
| By a deadline of eight times the allowance | A burst of 400 slow searches was recognized late, and cheap ones waited 2 s |
| The oldest first while the seats are full | A flood's searches timed out, 86 in a minute |
| One that has stood still for 125 ms goes before all | It starved those that must start over, for 4 s on the real node |
| One that has started over goes first at once | Ordinary searches beside a crowd waited 7 to 8 s, and not 5 |
| A larger share for a queue that is a second behind | Hundreds of ordinary searches were refused beside a crowd |
| **After standing still for 1 s, or 125 ms if it has started over, it yields only to older ones** | Kept. No ordinary search timed out in six seeds. A flood that looks like cheap searches had no time-outs either, where it had 6 to 177 a minute |
| **A trial that ends counts in full against a crowd,** and not as a quarter | Kept. By itself, at twice the capacity with uneven costs: a p99 of 1.3 to 1.5 s against 2.0 to 4.4, and 15% more answers |
| A search is slow only from 64 ms while columns are being built | On the real node the longest took 4.7 s against 6.7, in one run each. A real crowd would pass too, so it stays out |

The longest wait of an ordinary search beside a crowd of 64 is about 5 s before and after: 4.6 to 5.3 s in six seeds, and now 4.3 to 5.4. `SearchSchedulerTest` allows 5 s on its one seed, so unrelated changes can tip it. Several of the rows above did.

What remains: admission sees only the queue of quick searches. In a lasting overload where searches of over 64 ms are a large part of the work, those get an eighth of a share, and waited up to 19 s in the rig.

## Compiling the vector loops first, which was taken out again

Two fifths of the search threads' time in the first 18 s went to the vector API's stand-in code. The compiler's log showed why: those loops were optimized 13 to 23 s after the first search.
The optimizing compiler takes the methods that are called most, and raises its thresholds with the length of its queue. A loop that is many times too slow is called seldom, and so comes last.

A compilation that a thread waits for goes first in that queue. So we had the eight classes of loops compiled in the foreground, and at a fiftieth of the usual counts, by `-XX:CompileCommand` with `BackgroundCompilation` and `CompileThresholdScaling`. [Lower thresholds alone](first-minute.md#what-failed-and-wrong-guesses) had gained nothing.

| The first 25 s on three cores, one run each | Answered | CPU ms a search | p99, ms | The longest, s |
|---|---|---|---|---|
| As it was, in four runs | 3,122 to 4,196 | 17 to 23 | 2,849 and 3,828 in two | 6.7 and 7.1 |
| No delay of profiling, and thresholds that ignore the queue | 1,262 | 61 | 7,037 | Over 10 |
| In the foreground | 5,748 | 12.4 | 2,525 | 5.5 |
| That, at a fiftieth of the counts | 10,065 | 7.1 | 1,546 | 3.8 |
| At a two-hundredth, under the profiler | 5,670 | 12.6 | 2,550 | 4.9 |

In the last row the stand-in code was 15% of the first 7 s, and 5% of the next 7. What is left has no hot spot.

**We believed those single runs, and alternating ones did not bear them out.** The machine's own speed had changed by as much meanwhile.

| Searches answered from cold; the longest job, s | The old scheduler | The new one |
|---|---|---|
| 5M listings, four cores, 25 s: without the flags | 26,962; 4.8, then 25,556; 3.6, then 27,301; 4.5 | |
| With them, in turn | | 20,657; 4.6, then 26,046; 2.5, then 22,781; 2.9 |
| 3M, four cores, 20 s: without | 28,864; 3.4, then 22,064; 4.7 | 32,671; 1.7 |
| With them | 24,887; 3.3 | 25,133; 1.9 |
| 3M, three cores, 20 s: without | | 22,779; 2.4, then 8,816; 4.8 |
| With them. Another run spoiled the first | | 6,197; 7.3 |

So the flags mostly lose a sixth, for a reason that we did not find, and they are gone. They may still pay where the compiler is far behind. The scheduler's fix about halves the longest wait where it was measured by itself, and no shard of 31M was run.
With no bound on the searches under way, a cold node's client still backs up for 10 s, in the 64 connections of its own pool: the node is simply too slow for the full rate in its first 15 s, and so short a queue is never refused.

**Compiling so early had a trap.** In one warm run, `RowLanes.sumBits` stayed slow for good, at 0.9% of the node. The compiler learns the class of a vector that a loop carries only from a profile. In `sum.add(x)` that is the profile of the JDK's `add`, which may not be ripe by then.
With the JDK's profiles withheld, that loop took 541 µs and not 1.3, and `DoubleLanes.sumVectors` 625 and not 0.9. Written as `x.add(sum)`, they take 1.6 and 1.0. The other two loops that carry vectors call abstract methods, whose profiles are their own.

## Other things that were tried

**The compiler and the builders at nice 5 on two cores,** in place of 10. The compiler got about half as much again, and a saturated node answered 12,000 searches in its first minute against 13,200, in one run each. They stay at 10.

**The cost of the fixes of 0.7.0** [had looked like 7 to 10%](cost-of-the-fixes-in-0.7.0.md). Side by side with 0.6.0 on the same six cores, once each, it was 5.5, 0 and 0.9% in three stretches of the standard traffic on two nodes, and 1.11 ms a search against 1.09 for the search box on 500,000 listings.
By the profiles, `RequestWork`, scoped values, `QueryMemory` and the scheduler together have grown by under 0.6% of a node. Nothing was changed for it.
