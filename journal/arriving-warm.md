# Arriving warm

The first minute after a start should cost at most twice the warm CPU, with no refusal, and a zone's return should be no worse than its loss. That minute cost 2.6 to 3.7 times as much, and had never been profiled.

Unless a row says otherwise, one node with a 4 GB heap had 4M listings in 2 shards, and took 300 searches and 62 updates a second from `sluice bench search-box`. It shared four cores with its store and the generator,
on a machine with a load average of 35 to 55. **Each figure is one run.** Builds were `f39dd2ed` with only the change named, so that other work on searches does not count here.

## Where the minute went

CPU seconds of each kind of thread, in steps of 10 s from when the node was ready. Traffic began a few seconds into the first.

| | 1 | 2 | 3 | 4 | 5 | 6 | Warm | Over warm, in all |
|---|---|---|---|---|---|---|---|---|
| The optimizing compiler, C2 | 5.1 | 6.6 | 8.8 | 8.6 | 3.0 | 1.6 | 0.7 | 30 |
| The quick compiler, C1 | 3.1 | 2.6 | 1.3 | 0.8 | 0.7 | 0.5 | 0.2 | 8 |
| Searching | 6.9 | 12.3 | 13.2 | 6.9 | 6.3 | 6.3 | 5.3 | 20 |
| The network | 2.0 | 3.0 | 4.7 | 2.3 | 1.6 | 1.6 | 1.3 | 7 |
| Packing rows and columns | 1.4 | 1.9 | | | | | | 3 |
| The scratch rehearsal | 1.1 | 0.5 | 0.6 | 0.6 | 0.5 | 0.3 | 0.1 | 3 |

**We expected the structures to lead, and at this size the JVM does.** The compilers are half of the excess, and most of the rest is code that waits for them. The node fell 8 s behind, and took half a minute to catch up.

C2 compiled 8,100 methods in two minutes, and there is no hot spot. By bytes of code, the largest package was `java.util` with 7%, and the largest method 1.1%. A fifth was compiled again, and 6% was the JDK's own making of lambdas' classes and method handles.

| Of the search threads, in the first 25 s | % |
|---|---|
| Reading doc values from files, for want of rows and columns | 16 |
| Reading whole vocabularies, on the search's own thread | 8.5 |
| The vector API, which is slow until C2 has compiled it | 7.6 |
| Holding postings and their frequencies, and finding least norms | 3.7 |
| Loading and linking classes | 2.9 |

## The design

| Option | Verdict |
|---|---|
| Store each shard's recipes, and follow them at a start | Not built. Each structure would need a stored name, and it compiles none of a search's code |
| Gatherers send a loading copy shadows of their calls | Not built. It adds work to the survivors when they are fullest, warms no faster than traffic comes, and gives nothing when all nodes restart |
| Give the scratch rehearsal a search box's shapes | Not built. A few thousand documents reach neither the paths nor the structures of a real shard |
| **Replay a sample of real searches on the real copies** | Kept. It needs to know no structure, and the compilers see real profiles |

- **The sample** is taken where shards are searched, since most of a large cluster's searches enter elsewhere. Its file is deleted when it is read, so that a search which ends a node does not also end its next run.
- **A replayed body ends in tabs,** one more in each pass. Otherwise later passes would be answered from kept results, and the sample would fill with its own echoes.
- **Warm is measured.** The compilers must be busy for under a quarter of two successive seconds, with no build waiting. In the table above their CPU falls to that in the sixth step, just after searching has come within a fifth of its warm cost.
  This replaced five steps of 20%, with three timers and a test of the process's CPU.
- **A copy is cold by itself,** so one that moves to a warm node is warmed too. A searched primary now counts as carrying its shard, where an only replica used to get everything at once.
- **A node that nobody can stand in for** replays until 9 s after its start. That moves CPU ahead of the first minute and saves none, and it makes `/_ready` 2 to 3 s later.
- **Builders** (`LiveSegment.buildAside`) have a thread for each core at a low priority, where packers had one for four cores. Recipes age by a clock that stops while nobody searches, so a merge after a quiet night still follows them.

## A lone node

| | Ready after, s | CPU ms a search in the first minute | Its p99, s | Unanswered |
|---|---|---|---|---|
| Before. Warm, it took 2.9 ms | 7.5 | 7.3 | 7.8 | 0 |
| A sample of only 50 searches | 9.5 | 5.3 | 2.0 | 0 |
| A full sample, of which it had time for 641 | 9.4 | 5.3 | 1.5 | 0 |

The generator takes a few seconds to start, and the replay goes on until its first searches. A balancer that sent a full load at the instant of readiness would see less of the gain.

## A zone's return

`sluice bench sale-day --rows zone --warm-up 70s --duration 15s` on `2a49a2bb`, once, at 282 searches a second. Four nodes had three cores, so **the two that returned shared one**.

| | Routed: answered; p99, ms | Search box: answered; p99, ms |
|---|---|---|
| The zone lost | 100%; 63 | 100%; 62 |
| The worst of its return's first three spells | 100%; 45 | 100%; 64 |
| The worst of the next three | **86.7%; 7,008** | **85.6%; 7,328** |

**That is a miss.** The trouble began about 30 s after the nodes had joined, when `/_ready` stopped waiting, and so let clients reach nodes that were still warming up. It now waits for the warm-up. The run was not repeated with that.
Each had replayed only about 165 searches when its minute ran out. Probably the scratch rehearsal, whose writes have the usual priority, left little of that core to the replay and the compiler.

## What failed, and wrong guesses

- **The JDK's usual thresholds for C2** compiled 5,700 methods in the first minute. Its CPU was 27 s against 34, and the node still fell 6.4 s behind. Ours stay, since they were chosen for the minutes after.
- **The ahead-of-time cache links no classes with our flags.** JDK 25 archives no boot layer that has an incubator module, and then reports `aot-linked = 0`. It does the same under ZGC. That is probably why [its profiles changed nothing](cold-start.md).
  - Without the vector module the node was ready after 3.5 s, and its compilers rested after 20 s and not 40. But facets need that module, so a third of the searches failed, and the run only hints at the gain.
  - Loading the module at run time works, but the JDK then fails to write the cache.
  - With the module's classes on the boot class path, seven `--add-exports` and `-XX:+EnableVectorSupport`, the cache is whole and vectors are as fast. C1 then compiled 900 methods for profiling, and not 13,000. Builds on the same cores spoiled that run's times.
    We left it out: it copies the JDK's classes, and Lucene turns its own vector code off when it finds no such module.
- **The first sample had 50 searches.** It went over to one in 32 after 4,096 had been *answered*, and an overloaded node's were all too slow to keep.
- **The first replay could end with nothing done.** A node refused searches for a moment after its copies had caught up, and the refusals counted as a pass. `WarmUpIT` found that.

## Next

1. A lone node's first minute has about 35 s of compiling whatever a search costs. So the ratio to warm gets *worse* as searches get cheaper. Only a whole cache, or less code on a search's path, changes that.
2. Time real processes on 31M listings and on 32 small shards, and the minute after a large merge and after an idle spell. None of those was run.
3. The port still opens before the node has joined. And the scratch rehearsal should give way to a replay.

## The standard traffic cost a fifth more

With this design, twelve nodes took 5.87, 5.63 and 5.05 cores for the standard traffic, and 0.3.0 took 4.71, 4.61 and 4.53. We suspected the scheduler, billing, the membership's probes and structures built at each refresh.
Both builds then ran side by side, once, on 16 cores each. These are thousandths of a core, over all nodes:

| Threads | 45 to 70 s into the traffic: 0.3.0 | This design | 70 to 95 s: 0.3.0 | This design |
|---|---|---|---|---|
| All | 5,248 | 7,772 | 4,442 | 4,810 |
| The compilers' lasting threads | 1,158 | 2,071 | 721 | 860 |
| The rehearsal | 0 | 182 | 0 | 0 |
| Searching | 1,425 | 1,495 | 1,351 | 1,363 |
| The network | 1,422 | 1,589 | 1,294 | 1,429 |
| The watch for [slow nodes](slow-nodes.md) | | 64 | | 60 |

**Most of it was the warm-up.** Rehearsed writes waited until the node had settled, and under load its compilers never rest, so they waited the whole minute. They then set the compilers to work again, and ended 30 s later than in 0.3.0.

| Change | By itself |
|---|---|
| Writes are rehearsed while the node settles | Not timed apart |
| A cold node with only replicas that nobody searches yet rehearses without rests, and searches too | One pair, on 16 cores each, which the first minute overloaded: 6.0 cores against 7.2, and a routed p99 of 9 ms against 3.9 s. The better one also had fewer network threads, which changed nothing elsewhere. Three nodes on four cores of a busy machine showed nothing: 1.72 and 1.14 cores against 1.58 and 1.33 |
| The watch times 10 round trips a second while all is well, and not 20 | Not timed apart. By the table it is about 2%. **Taken out again** after the runs below, since two cases of `BusyClusterTest` failed with it: after a lost zone, 96 nodes answered 75% of whole-catalog searches and not 79%. We did not find why. It is [patches/fewer-round-trips.patch](patches/fewer-round-trips.patch) |

Together they are [level with 0.3.0](../docs/performance.md#the-search-box), and **not ahead**. The second has a price where twelve nodes share one machine: loading 200,000 listings took 11 s and not 7, and a whole run took a tenth more CPU.
A fifth of what the measured window takes is still the compilers'.

## Ready once searches are quick

A new node still replayed 4,096 searches before it was ready, however quick they had become. With three cores or more it is now ready once 256 in a row have averaged 5 ms, and nothing is being built. Its quotes then limit what it gets. We had planned a duty that holds a cold node to a share of its cores, and saw no need for it.

| A search-only node joins, under 200 searches a second. One run each | Replayed | Warming, s | Ready after, s |
|---|---|---|---|
| A shard of 1 GB, on six shared cores: before | 4,824 | 11.3 | 16.9 |
| The same with the change | 842 | 4.3 | 13.7 |
| A shard of 3.5 GB, on ten quiet cores, with the change | | | **11.2** |

In the second row the worst second's p99 was 27 ms, against about 12 before the node came. In the third, the node did 40% of the searching in its first ten seconds. A rolling restart now moves on while the last node is less warm, and we did not time one under load.

A node that is still warming up used to quote no wait, so full survivors passed it calls. In a zone's return on four nodes, the slowest searches then took 2.5 s. It now quotes eight times what its searches take. We did not time that change by itself.
