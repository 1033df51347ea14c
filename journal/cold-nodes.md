# What a cold node waits for

Three things were unexplained: replicas stayed 30 points busier after a zone's return, a node with nothing to replay kept searches waiting for over 10 s, and its first searches cost ten to twenty times the warm CPU.
All figures are from nine cores of a virtual Ice Lake whose other cores were busy, at a load average of 15 to 60. Equal runs differed by up to half.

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

## The vector loops

Two fifths of the search threads' time in the first 18 s went to the vector API's stand-in code. The compiler's log showed why: those loops were optimized 13 to 23 s after the first search.
The optimizing compiler takes the methods that are called most, and raises its thresholds with the length of its queue. A loop that is many times too slow is called seldom, and so comes last.

A compilation that a thread waits for goes first in that queue. So the eight classes of loops are compiled in the foreground, and at a fiftieth of the usual counts. [Lower thresholds alone](first-minute.md#what-failed-and-wrong-guesses) had gained nothing.

| The first 25 s on three cores, one run each | Answered | CPU ms a search | p99, ms | The longest, s |
|---|---|---|---|---|
| As it was, in four runs | 3,122 to 4,196 | 17 to 23 | 2,849 and 3,828 in two | 6.7 and 7.1 |
| No delay of profiling, and thresholds that ignore the queue | 1,262 | 61 | 7,037 | Over 10 |
| In the foreground | 5,748 | 12.4 | 2,525 | 5.5 |
| **That, at a fiftieth of the counts** | 10,065 | 7.1 | 1,546 | 3.8 |
| At a two-hundredth, under the profiler | 5,670 | 12.6 | 2,550 | 4.9 |

In the last row the stand-in code was 15% of the first 7 s, and 5% of the next 7. What is left has no hot spot.
