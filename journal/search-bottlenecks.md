# Search bottlenecks, in the order found

The profiles are async-profiler's CPU samples of one replica node under the standard traffic, on 16 shards of 62,500 items with
1,000 updates/s. The machine was shared and at times oversubscribed several times over, so shares are trustworthy and absolute
times are not. [docs/search-speed.md](../docs/search-speed.md) has the figures from a quiet one.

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

## Cold nodes

A node does not ramp by the clock. When its queue is over 10 ms long it passes searches to a replica that has lately answered in half that
time. The old rule compared costs that counted every call under way, so any backlog made the local copy look worst, even when all nodes were
equally behind, and it did not apply to `_local`. The new rule has a unit test, and has not been timed on a restart.

## What did not help, and what is left

- Huge pages did not shorten G1's pauses enough to matter, and ZGC can use them only where the kernel gives them to shared memory.
- Looking words up in every segment for BM25's statistics is now the largest part of a search, at 9% of the node's CPU and a fifth
  of its garbage. A cache for each segment was reasoned away and not tried: most segments are small and live for seconds, and a copy sees most
  words less than once a second. Fewer small segments would help more, at a cost to the writer.
- Searching on the network thread would save two hand-offs. It was not tried, since one page fault would then stall every connection of that thread.
- A node with five cores needs about 30 s of traffic to compile all this, and minutes if the cores are shared. Nothing warms the search path before the first request.

## The comparison's first steps were badly chosen

We guessed that OpenSearch would carry about 3,500 searches/s on 12 cores and Sluice 24,000, and started there. Both guesses were about three times too high.
Updates alone took 7 to 8 of OpenSearch's cores, each overloaded step took a minute to drain, and its steps ran out before they came down to its limit.
Start it near 500/s and climb. Sluice answered 15,000/s with its cores full but kept its tails only to about 9,000/s. Why they grow at 70 to 80% of
the cores has not been profiled; five JVMs compete for them, and one node holds a third of the replicas.
