# The first minute, when nobody can stand in

## The problem

[Arriving warm](arriving-warm.md) lets other copies carry a cold one. A lone node, or a cluster that restarts whole, still took 1.7 to 2.8 times the warm CPU in its first minute, and sometimes left searches unanswered.
We saw that again on 4M listings: they had waited past the client's 10 s.

One node had 4M listings in 2 shards and a 4 GB heap, and took 300 searches and 62 updates a second from `sluice bench search-box`. **Each figure is one run** on a busy machine, where equal runs took 6.3 to 7.7 ms a search.

Of about 54 s over the warm cost, the optimizing compiler (C2) had 21, searching 14, building columns and vocabularies 5, and the quick compiler and the network 4 each.
C2 has no hot spot. Lucene's codecs are 9% of its time, the vector API's stand-in code 8%, and methods that it compiles again 18%.

## Searches starved their own cure

C2 and the builders ran at nice 10, below searches at 5. Once searches fell behind they filled every core, and on three cores C2 got a seventh of one. So the searches stayed slow, and stayed behind.
On four cores the JVM adds a second C2 thread, which we had not lowered. It seems to inherit either priority, which would explain why equal runs differed so.

From three cores up, C2 now keeps the usual priority and builders have nice 2. Smaller machines keep [what was measured there](slow-start.md).
Such a node also rehearses during the first 9 s of a restart, when most of its cores were idle. That moves work ahead of the first search, and saves none. A third of the rehearsed searches now have a search box's shapes, which was not timed apart.

| CPU ms a search; p99, s | Before | The priorities | Those, and the rehearsal |
|---|---|---|---|
| 4 cores shared with the generator, no sample, 35 s. The rehearsal was not run | 10.6; 10.7 | 8.4; 7.4 | |
| 3 cores, no sample, 45 s | 12.4; 5.7, with 4,533 refused and 5 failed | | 8.9; 5.4, with 2,844 and 5 |
| 4 cores, no sample, 60 s | 6.0; 4.4 | 5.7; 5.1 | 5.8; 4.4 |
| 4 cores, a sample, 60 s | 5.2; 1.9 | 5.2; 2.0 | 4.8; 1.4 |

The first row had both at nice 0, and the second both at 2. The last two ran side by side on another machine, whose host was short of processors. They answered everything, and took 2.7 to 3.0 ms in the 10 s after.
In the third the start took 38 s, so the rehearsal had long ended. In the fourth it made a start of 12 s longer by 0.2.

**So the priorities help only a node that is short of cores, and the target is still missed.** We did not run 31M listings again.

## After a merge, and after an idle spell

One process with these changes and a sample went through these in turn. Nothing was refused or failed. A new generator shared its four cores each time, and its own start is in the p99.

| | CPU ms a search | p50; p99, ms |
|---|---|---|
| The first minute | 4.63 | 3.6; 881 |
| The next 45 s | 2.80 | 3.0; 757 |
| The minute after 65 s with no searches or updates | 2.96 | 3.7; 253 |
| The minute after 29 segments were merged into 2, which took 89 s with no searches | 2.50 | 2.5; 622 |
| The next 30 s | 2.27 | 2.8; 264 |

Both take about 1.1 times the stretch beside them, which meets the target. A longer spell, in which kept results expire, was not run.

## What failed, and wrong guesses

- **A whole ahead-of-time cache.** With the vector module on the boot class path it links its classes, and we trained it on the very same index and traffic. The minute took 6.1 ms a search with a p99 of 5.6 s, against 7.0 and 9.2 without the cache.
  We had expected half. Profiles spare C2 none of its compiling: it took 26 s against 30. It also needs a training run and turns Lucene's vector code off, so it stays out.
- **Flags.** Each was beside the last column's 5.8 and 4.8 ms. These three together had taken the 3-core row to 6.9 ms, 1,750 refused and none failed. That was probably its second C2 thread, which is the first thing to time next.

  | Flag | No sample; a sample |
  |---|---|
  | Compile the vector loops 20 times sooner | 5.6; 4.9 |
  | That, and keep C2 from the vector API's stand-ins and the JDK's class writer | 6.0; 4.9 |
  | The first, and one more C2 thread | 6.3; 4.9 |

- **Less unrolling, and no unprofiled stage,** with the first two flags, took the first row from 8.4 to 9.3 ms. Builders took half as long again, perhaps since they share their profiles' counters.
- **Building from the mapping** was not built. Builds are a tenth of the excess here, and rows would hold keywords that nobody counts. They grow with the shard, so it may still pay at 31M.
- **Rehearsing during a first load** stays. Two clusters of 12 nodes, on 16 cores each of that short host, loaded in 31.8 s with it and 31.6 without. They then took 9.4 and 9.5 cores, at a routed p50 of 2.6 and 3.5 ms.
  Both were overloaded, so this settles neither its gain nor its price on a quiet machine.
