# A load generator that checks its answers

## The problem

A benchmark that does not read its answers rewards a wrong fast path. Ours had to judge every hit at tens of thousands of searches a second, while 25,000 updates a second overlap on the same busy items, and do the same against OpenSearch.

## Judging a hit

Keeping what was sent costs 2 KB a version, and a second machine cannot see it. So a document is a function of the seed, its id and three revisions that it carries: of the whole, the price and the stock. The checker computes it again from the hit. That also works on an index that an earlier run left, and across machines.

Overlapping writes to one item have no order that the client knows. Allowing one write per item at a time would have been simple, but it closes the loop on exactly the busiest items. The ledger orders them by the `_seq_no` of their acknowledgments instead.

Totals and facets have one right answer only where nothing changes, so up to a hundred sellers are never updated. We checked the model by running it against OpenSearch 3.5.0: 35,736 hits and 422 exact answers, none judged wrong.

## Freshness

Polling every replica every 10 ms would be about 180 polls for each marker (calculated), and ten markers a second would then add over half to the 3,200 searches a second of a 1/25 run. Only the last replica matters, and only the tail is a target. So the board polls one replica that lacks the marker, slowly at first. Measured: 18 polls a marker.

The first version stopped waiting for a replica as soon as `_cat/shards` stopped listing it as started, and took the time of the others. Sluice lists a replica that refuses searches as initializing, so a stall of 10 s would have been reported as 1 s. The time that a replica spends answering without the marker now counts.

## The generator as the bottleneck

All figures are from a 32-core machine that other work kept at a load average of 30 to 90.

The first 1/25 run reported a search p50 of 12 s. We suspected the servers, but `generator_delay` had a p50 of 271 ms: the one search thread was starved. A full connection pool was also taken for a dead node, so each search queued three times. With two threads, no such resend, and servers that were by then warm, the same cluster showed a p50 of 2.9 ms.

The profile then had word look-ups on top (28% of samples, in a 2 MB table and an array of strings). An 8 KB interpolated table with words spelled from their numbers left 17%. The generator now sends 30,000 searches a second on 4.7 cores with every hit checked, and a third of its threads' time is the kernel's.
