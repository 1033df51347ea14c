# Whole-catalog searches on 300 nodes

## The problem

At 48 nodes their p99 was 352 to 385 ms, against a target of 150. At 300, each calls 75 nodes and not 12, and a replica's node answers 133 such calls a second
and not 21. We had no such cluster while doing this, so we built one node's share of it: three replicas of five shards of 62,500 items, each on two cores, with the
standard traffic and 400 whole-catalog searches a second sent through the writer. The machine was busy with other work, and each figure is one run of 30 s, after 45 s
of load on nodes that had just started.

We had calculated 0.5 ms for each shard search, and so 0.36 of a core. It was 0.59, all on the one thread that costly searches have on two cores.

| | Cores for the calls | The node's cores | A call's p50, p99 and p99.9, ms |
|---|---|---|---|
| Before | 0.59 | 1.18 | 8.2, 79, 162 |
| With 1 and 2 | 0.43 | 0.99 | 5.1, 37, 88 |
| With 3 as well | 0.39 | 0.93 | 4.5, 29, 60 |

Five shards do not bring out step 2, so in the last two rows the generator asked each call for a count of 500, which is what one of 75 gets.

## 1. Facets, in batches and from memory

Counting matches into buckets was a third of the calls' time. Each match went through four chains of calls into the doc values, and each segment's
brands were looked up in a hash table by strings of that segment's own.

Matches now wait in a batch of 16,384, and each aggregation takes a batch in one loop over an array. Terms are interned. That part fell from 634 samples to 170.

| Where the values come from | Why not, or why |
|---|---|
| Lucene's `longValues` | Not tried. It has no way to say that a value is absent, and no twin for ordinals. One document without the field, such as a marker, makes a whole segment sparse |
| Arrays made when a segment opens | Most fields are never aggregated, and a large shard's would not fit |
| **Arrays made once searches have read a segment's worth of values** | The copy then costs no more than what was already spent, even if the cache is too small to keep it |

The arrays have 1/32 of the heap. With 3 GB, a segment of over 786,000 documents gets none for its numbers, so **shards of 100 GB gain little from steps 1 and 3**.
Neither do fields with several values in a document, or aggregations with children.

## 2. Counting 10,000 matches 75 times

Lucene skips nothing until it has counted as far as it was asked to. The answer only has to say "10,000 or more", which 75 nodes pass together long before any does alone.
In a search of 32 shards or more, a call now counts four times its even share. If one stops early and the sum is still within the limit, the search runs again with full counts.
So the total is as exact as before, and a search whose matches lie on few nodes may cost double. One that requires a rare term does not, since its matches are listed anyway.

## 3. Words beside a range

Half of the text searches ask for items in stock. Beside any filter, Lucene gives up scoring words in bulk, and it opens the range's points in every segment to estimate a cost.
If all filters are ranges over arrays in memory, we hand Lucene the words alone, and the documents outside the ranges as deleted. The price is that a common word with a very narrow
range now walks the word's documents, where Lucene would have led with the range. We did not measure that case.

## 4. Which call is late

A call was hedged at three times its node's average. That average mixes look-ups with facets, and among 300 nodes it gets a new sample every two seconds. So a facet spent
the budget on calls that were only costly, and pinged every node after 20 ms.

The other calls of the same search are a better measure. The last eighth are late at twice the median plus 10 ms, and any more at four times plus 50 ms. A gatherer avoids a late
replica for a while, which [the run on 300 machines](many-machines.md#13-whole-catalog-searches-at-300) lengthened. Otherwise it picks by a hash of the body, so that a popular search is cached on one replica and not on three. We did not measure that gain alone.

## 5. Packets and timers

A connection answered any bytes with a pulse, at most every 400 ms. Among 300 nodes nearly every request is alone on its connection for longer than that, so each
earned an extra packet. A lone request now gets only its reply. Each of a node's 300 links also had a timer of its own, and they now tick at the same instants. Both come from reading the code.

Steps 1 to 5 were run together on 48 small nodes that shared ten cores, with only the quick compiler: 96 shards of 1,000 items, two replicas, and 40 whole-catalog searches a second from four generators.
One node was paused for 2.5 s. That says more about hedging than about speed, and it is one run of each. A writer also failed over in the run before the changes, which counts against it.

| | p50 and p99, ms | Extra calls in about 20 s | Refused | Nodes' cores |
|---|---|---|---|---|
| Before | 44 and 478 | 183 | 1 | 5.6 to 6.9 |
| After | 25 and 157 | 110 | 0 | 5.0 to 5.7 |

## What we left

- **A still lower priority for costly searches.** Switching every 10 s, at one and a half times the load, the routed p99s were 7.0, 7.9 and 7.1 ms as shipped, and 6.0, 5.9 and 6.6 ms with a nice
  value of 12. That is too little to risk starving them on a full node.
- **A second costly thread** would take its time from routed searches. It was not tried.
- What remains is flat, and mostly paid for each of a call's 35 to 45 segments: finding the terms, and opening their scorers.

## The harness at that size

These come from reading the code, but for the judge.

- **The audit.** Every generator went through the shards in the same order, so 16 of them would have sent pages of 1,000 hits to one node at once. A 429 after the first minute was final.
  Each now has its own order, and waits out a 429.
- **Handshakes.** Each request to a stalled node opens a connection, up to 16 for each thread. With 64 threads that is 1,024 handshakes for a node that is already behind. The parts now share a limit.
- **Markers.** A generator polls each of 225 replicas about once in two minutes, so a handshake would have counted as lag. Those connections are opened beforehand, and kept.
- **The judge** indexed every logged operation of every shard, and kept a copy of each name. It now indexes a shard when a recorder's write asks about it. On the record of 48 nodes the verdict is the same
  to the byte. That record with six renamed copies of it, 3.5 GB, took 66 s and 11 GB.
- **Left as it was:** each generator reads `_cat/shards` every second, which makes one node call all 300. That is 16 more small calls a second on each node.
