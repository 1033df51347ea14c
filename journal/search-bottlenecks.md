# Search bottlenecks, in the order found

The profiles are async-profiler's CPU samples of one replica node under the standard traffic, on 16 shards of 62,500 items with
1,000 updates/s. The machine was shared and at times oversubscribed several times over, so shares are trustworthy and absolute
times are not. [figures-0.1.0/search-speed.md](figures-0.1.0/search-speed.md) has the figures from a quiet one.

We expected the time to be in matching and scoring. It was not. The first warm profile was flat, and its hottest method was
`HashMap.getNode`, nearly all of it Lucene looking up a field's name in yet another segment.

| Share of the node's CPU | First profile | After 1 to 3 |
|---|---|---|
| Finding hits and aggregating, routed | 24% | 31% |
| Fetching hits | 6.4% | 6.1% |
| Of that, filtering the source | 3.5% | 1.6% |
| Parsing and caching bodies | 4.2% | 1.4% |
| Network threads in all | 37% | 25% |
| The node's CPU, over the searches that it answered | about 1.2 ms at 1,150/s | about 0.35 ms at 10,600/s |

The last row flatters the changes: the second profile had a quieter machine and more load, which spreads fixed costs and raises
the cache's hit rate. No change below was timed alone.

## 1. Opening every clause on every segment

A routed search requires one seller, who has a few hundred documents and is absent from most small segments. Lucene still rewrote
each range against every segment's points, estimated each clause's cost, and built a scorer with skip data for each. Matching took
under a fifth of the time spent finding hits. Facets then did it all again.

`Shortlist` lists the rarest required term's live documents, and checks one clause at a time on only the segments that still have a
candidate. Ranges go straight to doc values. Words are looked up last, and not at all if nothing is left. Hits, totals and facets
read the same list, which also ends the second pass. It applies up to 16,384 candidates, since below 10,000 matches Lucene may skip
nothing anyway. The checks and scores are still Lucene's, and clauses whose scores add up are left whole, so that they round alike.
`RandomSearchTest` compares it with a plain search.

## 2. Caching what never comes again

Every body went into three caches, and about half never repeat. Each such entry lived just long enough to be copied by the collector.
A body is now kept, with its plan and result, from its second coming, which a table of 8,192 hashes detects.

## 3. Parsing each hit's source to filter it

A source was parsed when it was written. For plain top-level names, `TopLevelMembers` only finds where each member ends, eight
bytes at a time within strings. Everything else still goes through Jackson.

## 4. Overload waited where nothing could see it

Cold nodes that were sent 5,000 searches/s answered about 1,300, after 10 s, and replicas fell 18 s behind. The search queue was short all the
while. The backlog was in the sockets of the network threads, which parsed and planned each search before the queue refused it, and
spent 4.5% of the node's CPU on the stack traces of those refusals.

A search is now refused before its body is read, with an answer made once. `LoopBacklog` also refuses when a network thread's rounds stay
long. In a later cold start, at 2,000/s on seven cores, the median of what was answered was under 100 ms within 16 s.

The writer and the compiler were still starved on shared cores: acknowledgments took 30 s, and the code stayed slow for over two minutes
because the one optimizing compiler thread got a fifth of a core. Search threads now run five steps nicer than the rest. The JVM's own
`ThreadPriorityPolicy` was rejected, since it warns when not run as root and overrides the nice value that the process was given.

## 5. The collector

One node on five cores, with a 4 GB heap, 40 s after a restart. Each figure is the median of eight seconds' own p99s, from one run.

| Collector | Pauses, median and longest | Routed p99 at 4,000/s | At 8,000/s | Answered of 12,000/s | Cores at 4,000/s, with the writer |
|---|---|---|---|---|---|
| G1, huge pages | 13 and 24 ms | 45 ms | 64 ms | 10,970 | 3.9 |
| Generational Shenandoah, huge pages | 0.1 and 0.5 ms | 6.4 ms | 47 ms | 7,380 | 4.2 |
| **ZGC** | not logged | 6.2 ms | 21 ms | 10,700 | 4.2 |

Before step 2, and with the cores contended, G1's pauses were 46 to 117 ms. At 20,000/s ZGC answered only 6,300 and G1 10,600. The generator was
saturated in both runs, and ZGC's own threads took 9% of the node, so that is not explained.

## 6. A shard larger than memory

With 1 GB left for a shard of 1.5 GB, a replica read 48 GB in 30 s and refused 88% of 2,000 searches/s. With 400 MB it refused 98%. Lucene gives
the kernel no advice unless asked to, and this disk's read-ahead is 8 MB. So each hit that was not in memory read 8 MB and pushed out as much.

Readers that only search now map stored fields with `MADV_RANDOM`. The same step read 0.6 GB and refused nothing. A writer's readers keep the
read-ahead, since they also merge, and so do postings and doc values, which a wide search scans. Those may be what is still read with 400 MB left.

Lucene's `prefetch` would also read only a hit's pages. It was not tried, because it stops checking while most pages are in memory, and each miss
then costs the 8 MB again.

## 7. One thread for a whole catalog's facets

A node prefers its own copies and the nodes that it already calls, so on five nodes one or two threads aggregated all 16 shards. The whole-catalog p99 was
87 to 99 ms even with most cores idle, and 108 to 122 ms below the limit, against a target of 150. A search with aggregations now gives a node six shards
before it turns to another. Other searches stay together, since their one collector skips more with each shard. Below the limit the p99 was then 72 to 113 ms,
on another machine and at mostly lower rates, so the gain is not well measured.

## 8. A timer that never slept

The 5 ms sweep over calls was the busiest thread of an idle node, at 1.2% of a core and 400 wake-ups a second, half of them because two threads shared
its queue. It now has one thread, and runs only while a call is under way.

## Cold nodes

A node does not ramp by the clock. When its queue is over 10 ms long it passes searches to a replica that has lately answered in half that
time. The old rule compared costs that counted every call under way, so any backlog made the local copy look worst, even when all nodes were
equally behind, and it did not apply to `_local`.

## A paused node

We expected the long tails of a pause to be in how nodes choose copies. They were not. With one of three replicas paused for 15 s and searches sent to
the other nodes, all were answered, and the slowest routed one took 60 ms. Waking it showed in no second's figures. With searches sent straight to every
replica, 1,068 were lost. That is the paused node's share of the 2.1 s that the generator took to stop using it. Some that had waited in the generator's
own pool were answered when the node woke, 20 s late. No node can help a request that it never sees, so `bench/compare` has a trial for each case.

## What did not help

- **A cache of term look-ups for each segment.** Look-ups are a tenth of a replica's CPU, about 10 µs for each segment and search. We kept each term's
  state and statistics for each segment, in one slot for each term and shard, and handed them to Lucene's `TermQuery`. Listing and scoring were 46% of the
  search threads' time before and 46% after, with six segments a shard and 170 to 220 searches/s on each copy. Most look-ups still went to the dictionary: a
  term's next search usually finds new segments, or is its first. The cache was removed.
- **Scheduler settings.** At 60% of four cores, search threads waited 0.8 s for a core for each second that they ran. We switched settings every 3 s within
  one run. The median of the seconds' routed p99s was 14 ms as shipped, 9 with 0.3 ms time slices, 8 without the lower priority, 12 with both, and 22 with 0.1 ms
  slices and a still lower priority for wide searches. That has no order that we could trust, and the lower priority is what protects replication.
- **A lower priority for large merges** was not tried. A thread inherits its maker's priority and cannot raise it again, and a merge's thread can start
  threads that publish checkpoints.
- Safepoints were not the tail: the longest of 11 was 4.6 ms, and the rest were under 1 ms.
- Huge pages did not shorten G1's pauses enough to matter, and ZGC can use them only where the kernel gives them to shared memory.
- Searching on the network thread would save two hand-offs. It was not tried, since one page fault would then stall every connection of that thread.

## What is left

The profile is flat. Of a replica's CPU, listing and scoring matches take 23%, network threads 29% (a seventh of it parsing), fetching hits 7%, compiling
queries 5%, and whole-catalog searches on six shards 5%. A search allocates about 120 KB, and no one place makes over 6% of that.

## Finding OpenSearch's limit

The first comparison never found it. We guessed 3,500 searches/s, each overloaded step took a minute to drain, and the steps ran out on the way down. It was
also unfair: OpenSearch had 100 s of warm-up, and answered the markers' polls, which at its freshness can outnumber the searches. It now gets five minutes, no
markers while its limit is sought, and a low first step.

We had also blamed searches for freshness p99s of 1.27 to 1.39 s below Sluice's limit. Those were the largest of 60 markers. With 300 markers and no searches
at all, the p99 is 1.21 to 1.25 s and the largest 1.28 to 1.30 s.

One flaw remains. To fit more steps in, we cut each trial's warm-up from 8 s to 4. A new generator is about half a second late at first and then sends its backlog
at once, and first steps have had the worst tails since. The next comparison should give them 10 s or more.
