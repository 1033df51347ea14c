# A cold JVM on two cores

On 2-core machines, writes resumed 3 s after a kill, and a restarted node was slow for a minute. `bench/failover.py` showed the same
on six local cores. The host's speed drifted by up to 1.8 times within minutes, so the comparisons that we trust ran side by side.
Release 0.1.0's figures are in [figures-0.1.0/failover-times.md](figures-0.1.0/failover-times.md). What was left at the end led to the [slow start](slow-start.md).

## Where a takeover's 2.0 s went

| Step | Ends at, s |
|---|---|
| The killed process closes its sockets, and the controller orders the takeover | 0.38 |
| Seals and the owner record | 0.89 |
| Reading the catalog, opening five writers, replaying | 1.16 |
| First flush | 1.42 |
| First checkpoint published | 1.65 |
| The backlog is acknowledged | 1.97 |

We suspected TLS handshakes in the claim, but six store requests in a row account for it, and it is unchanged. The shards already ran
side by side. The catalog was read for nothing, and is now read only if the log names a newer mapping. The rest was cold code.

## The rehearsal

The old warm-up wrote to Lucene directly, and so missed parsing, updates, the log and replay. The rehearsal sends bulks and searches through
the real endpoints to a scratch shard, with its own catalog, transport and threads. A round of 64 writes took 558 ms at first, then 134, and about 42 ms by
round 16. It reached 17 ms only after 250 rounds, so a few dozen give most of the gain. With it, opening five primaries took 15 ms of CPU.

Waiting for eight rounds before listening took the time to serve from 5.8 to 9.7 s, so a node waits for two. The later rounds rest ten
times as long as they took. `-XX:NmethodSweepActivity=0` is meant to keep the JVM from dropping that code while it goes unused; we did not
measure its effect.

## The cipher

An earlier profile had cleared TLS, with 4% of the samples. In the five seconds in which a node catches up, AES-GCM took 0.9 s of CPU, most of it in
`GHASH.blockMult`. Its intrinsics apply only in callers that C2 has compiled, and 16 KB records make few calls. After 12,000 tiny records
(0.3 s), the cipher took 0.26 s in a node's whole first 70 s.

## Compiler and collector

CPU seconds in a restarted replica's first 45 s, one run each, in turn:

| Option | Application | C2 | Kept |
|---|---|---|---|
| The JDK's defaults | 26.9 | 25.8 | |
| `FreqInlineSize=100`, `InlineSmallCode=1000`, `MaxInlineLevel=9` | 25.4 | 13.2 | Yes. Side by side, C2 took 22 s against 48, and a warm routed search 2 and 7% more CPU |
| Those, and C2's thresholds tripled | 25.8 | 9.1 | No: the application was still at 0.42 cores against 0.37 |
| C1 only | 29.4 | 0 | No: 0.53 cores, for good |
| Less inlining, with G1 | 18.5 | 12.3 | No, see below |

Side by side at 1,800 searches/s, G1 with a goal of 5 ms and huge pages used 6 to 11% less CPU than ZGC. Its pauses had a median of 8 ms and a p99 of
31 ms, which is over the target for a whole search. Generational Shenandoah looked like G1 in one unpaired run. A soft limit of 400 MB for ZGC only added collections.

We then restarted two replicas together at 400 searches/s each, one with each option: C2 at nice 10, C1 only, earlier and unprofiled C1
code, and G1. The first three cleared their backlog within 4 s of the default, either way, and G1 6 s later. What a saturated cold node lacks is
not mainly the compiler's share. A later run on separate machines hinted that a nicer C2 does help there, and that is open.

## The ahead-of-time cache

It works with ZGC and the vector module. On the rehearsal alone it saved 0.7 s of the first 2.0, and its method profiles changed nothing after that, so we
nearly dropped it. Trained on a real node, it had the port open after 3.9 and 5.0 s against 8.1 and 8.4. The cache from `bin/train` gave less, a median of
5.7 s against 7.8, and in one restart under load nothing that we could see. We do not know why the two differ.

It is a separate command because writing the cache adds 20 s to an exit, and an automatic one would be missing after every upgrade,
which is when nodes restart.

## Two faults of a rolling restart

- The writer handed its primaries to the node that had started two seconds before, because the other candidate was the controller. Writes waited 2.1 s.
  Being cold now counts for more than being the controller.
- One bulk failed, on a connection that the stopping node closed as idle. A node now closes its port first and its connections 2 s later. That
  widened a window in which it missed catalog changes and answered through an old alias, so changes now go to absent members too.

## Wrong guesses, and what is left

- One run showed a cold cluster settling in 10 s instead of 30, and we credited the changes. The host had been fast. On a slow one it is about 20 s against 30.
- Search latency just after a restart is no better, and in the one comparison on the final code it was worse: 0.9 s against 0.3 s, on a host that was
  slower too. The rehearsal's later rounds run in those same seconds. Putting them off is untried.
- HTTP, TLS handshakes and the password's hash (0.2 s) are not rehearsed.
