# Lists and not a graph, for vectors

The targets for 256 dimensions were a recall@10 of 0.95, and 0.9 under any filter, for a third of OpenSearch's CPU, and loading for half. Nearly every shopper's search has a filter.
A primary merges all day, and shares its node with refreshes that must stay at a second.

## The roofline

A core reads about 10 GB/s from memory, and waits 100 ns for a cache line that it could not foresee.

| For 3M vectors | Reads | At best |
|---|---|---|
| All floats | 3 GB | 300 ms |
| A bit for each dimension of all | 132 MB | 13 ms |
| A graph in each of 4 segments | Some 2,000 scattered nodes in each | 0.8 ms |
| Lists: all 12,000 centroids' signs, 15,000 members', 170 centroids and 110 sketches | 1.4 MB | 0.15 ms |

Counting bits takes about 8 instructions for a member when 16 go at once, so memory sets the limit. Lists took 0.4 to 0.7 ms on a machine with more busy threads than cores, and
about half of a profile's samples were copies from memory. Every time on this page is a thread's CPU time on that machine, where repeats differ by a third. Compare them only with each other.

## The candidates

**The graph** is Lucene 10.6's HNSW with OpenSearch's defaults (16 links, 100 candidates), over codes of 1 or 4 bits, through `KnnFloatVectorQuery`, which scans when a filter makes the
graph too dear. Its candidates were rescored by their floats. It ran on plain mapped files, with Lucene's own scorers and no checksums, which favours it. It was never wired into a node.
[The patch](patches/vector-graph.patch) has it, with the program that measured both.

**The lists** are ours, since Lucene has no clustered format. k-means in two levels gives a centroid to each 256 vectors. A member is the signs of its rotated residual, with the estimator of RaBitQ (Gao and Long, 2024). Those that
may beat the tenth best, within two standard deviations, have a sketch of 8 bits read. Those that still may are measured by their floats.

3M vectors of `sluice bench vectors`, in 4 segments with a tenth deleted; 200 queries. Filters were handed over as ready bits. Recall@10, and ms:

| | No filter | 30% pass | 2% | 0.1% | 3%, far away | 50%, far away | Merge, µs a vector | Bytes a vector |
|---|---|---|---|---|---|---|---|---|
| **Lists**, three runs | 1.000, 0.57-0.74 | 1.000, 0.48-0.69 | 0.998, 0.59-0.69 | 1.000, 0.70-0.80 | 0.995, 10-12 | 0.987, 35-43 | 20 | 1,356 |
| Graph of 1 bit, 100 rescored | 0.917, 4.2 | 0.951, 9.7 | 0.997, 74 | 1.000, 8.1 | 0.444, 126 | 0.238, 116 | 757 | 1,123 |
| 200 rescored | 0.947, 4.5 | 0.963, 12 | 1.000, 57 | 1.000, 5.1 | 0.566, 134 | 0.325, 123 | | |
| 100, with ACORN | 0.917, 3.2 | 0.930, 6.1 | 0.815, 12 | 1.000, 5.0 | 0.436, 26 | 0.335, 98 | | |
| Graph of 4 bits, 30 rescored | 0.896, 2.9 | 0.914, 5.8 | 0.988, 56 | 1.000, 5.4 | 0.975, 156 | 0.330, 138 | 702 | 1,217 |
| 200 rescored | 0.911, 5.4 | 0.937, 15 | 1.000, 93 | 1.000, 6.5 | 1.000, 161 | 0.489, 153 | | |
| 100, with ACORN | 0.902, 3.5 | 0.912, 5.7 | 0.839, 13 | 1.000, 5.4 | 0.982, 33 | 0.873, 194 | | |

Each graph row is one run. Those vectors lie in well separated topics, which suits lists. So the constants were chosen on two harder sets: MiniLM's embeddings of the 43,000 products and the queries of Wayfair's WANDS
(384 dimensions, one segment), and 1M points of one Gaussian cloud with no clusters (two segments).

| | No filter | 30% | 2% | 0.1% | One region, far away | Half of the regions |
|---|---|---|---|---|---|---|
| WANDS, lists | 0.973, 0.27 | 0.966, 0.29 | 0.968, 0.37 | 1.000, 0.10 | 0.994, 0.55 | 0.956, 0.33 |
| WANDS, lists with AVX2 only | 0.973, 0.36 | 0.966, 0.38 | 0.968, 0.40 | 1.000, 0.04 | 0.994, 0.61 | 0.956, 0.35 |
| WANDS, graph of 1 bit, 100 rescored | 0.960, 0.42 | 0.985, 0.95 | 0.996, 0.19 | 1.000, 0.05 | 0.977, 2.7 | 0.965, 1.4 |
| Cloud, lists | 0.975, 0.9 | 0.970, 1.2 | 0.985, 2.4 | 1.000, 0.16 | 0.995, 5.3 | 0.993, 9.8 |

On small real data and with no filter, the two are close. Lists win by their merges, which cost a 35th, and under filters. We had no large set of real vectors, and built no graph of the cloud.
The graph of 1 bit needs less memory: about 100 bytes for a vector, against 314 for signs and sketches. But it then reads 100 or 200 floats for a search where lists read 12, so its floats must be in memory too.

## How deep to search

A fixed number of lists cannot be right. The topics need 0.2% of their members read, the cloud 4% and WANDS 20%. So a search notes in which list it met each of its ten best, and goes on until it is
some times as deep as the last. With no filter:

| Times as deep | 2 | **3** | 4 |
|---|---|---|---|
| Cloud: recall, members read | 0.917, 18,000 | **0.972, 41,000** | 0.988, 65,000 |

Each of the rest mends one failure:

| Change | Before | After |
|---|---|---|
| At least 12 lists of each segment, and not 3 | WANDS 0.925 | 0.973 |
| Track ten neighbours even for a smaller `k` | `k` of 1 on the cloud: 0.83, and 0.51 far away | The search for ten |
| Four times as deep for inner products | 0.94 to 0.96 with lengths that vary by 30% | Not measured alone |
| [A list counts by its eligible members](bugs/far-filter-loses-neighbours.md) | One far department, under updates: 0.43 | 0.99, but the far half fell from 0.99 to 0.91 |
| A quarter of the lists that did not count add to a neighbour's depth | Far half 0.91 | 0.987, at about the same cost. All of them gave 0.991 for 40% more |

For a larger `k` the depth is that of nine tenths of the neighbours. Recall@100 was 0.96 on WANDS and 0.99 on the cloud.

## What hardly mattered

On the cloud with no filter, where the chosen values gave 0.975 for 42,000 members and a merge of 19 µs:

| | Recall | Members | Merge |
|---|---|---|---|
| Lists of 128; of 512 | 0.972; 0.981 | 31,000; 55,000 | 25; 15 |
| A vector tries 1 group of centroids; 2, and not 3 | 0.968; 0.977 | 47,000; 44,000 | 19; 18 |
| 24 samples for a list; 96, and not 48 | 0.973; 0.974 | 42,000 | 19; 21 |
| 3 rounds of k-means, and not 6 | 0.975 | 41,000 | 19 |

Lists of 512 were no slower to search, and may be the better choice for very large segments. Ruling out at 1.5 deviations lost half a point on WANDS, and 3 read 80% more sketches for nothing.
One thing did matter: choosing lists by their centroids' signs alone gave 0.948, so twice as many are measured by their floats.

## Checked reads

We expected to need a checksum for each vector, and scorers that read the mapping. Neither was needed. A block of 256 members is one copy out of the [checked input](segment-layout.md) that
every other part uses, and the loops run on that copy. What is hot becomes resident, and is counted there. So vectors add no code for damage, and no heap for an open segment.

A wrong guess about the vector API: `firstTrue` in a rare branch took a fifth of a search. Taking the mask as a `long` before the branch left 3%.

## Filters

Listing a filter's matches grows with the shard, and the search does not. So a filter that passes 3% or more of 256 sampled documents is asked only about the members that the search meets. They ascend within a list,
which is what the matchers of other searches want. A whole search of one segment of 2M vectors of 128 dimensions, with amendments and deletes, in µs, alternating, over six rounds:

| | No filter | A boolean, 50% | A range, 30% | 10% | 5% | 1% |
|---|---|---|---|---|---|---|
| Listed first | 358-405 | 564-662 | 1,118-1,268 | 1,770-2,121 | 1,390-1,643 | 1,944-2,215 |
| Asked | 318-361, by the same code | 372-440 | 481-592 | 631-785 | 725-942 | Still listed |

[A larger sample](patches/knn-larger-sample.patch), to ask at 1% too, was 15% slower there.

## Many shards

OpenSearch's `k` is for each shard, so a page of 100 from 400 shards finds 40,000 neighbours. In that segment 100 took 830 to 930 µs, and a quota of 10 of them 350 to 400. `ShardQuota` gives each shard its share of the page and five deviations, and at least 10.
Any eligible documents stand in for the rest of its `k`, with no score, so the total is unchanged and no message had to change. If a whole quota is on the page, as when routing
puts one seller's like listings together, the search is made again in full, for 1.4 times the plain cost. The quota [changed the hits, and was removed](bugs/knn-pages-repeat-hits.md).

## Through HTTP

One run of `sluice bench vectors --items 1000000 --age 20000 --force-merge` on one node, with no replica: recall was 0.987 or more under each of its filters, and no hit was wrong. The merge into one segment took 36 s,
and freshness p99 was 1.05 s meanwhile. In a search with no filter, finding the neighbours is half of the CPU. In a load, writing the three parts is 11%, parsing the numbers 15% and noting their spelling 11%.

## Left open

- Hybrid searches, and those with facets or sorts, get no quota.
- A filter on nested vectors is always listed.
- Every merge clusters afresh, also one that only folds amendments in.
- A filter that leaves half of a shard, all far away, costs 60 times a plain search. Its best are scattered over all that pass.
