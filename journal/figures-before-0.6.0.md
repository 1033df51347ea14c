# Builds between 0.5.0 and 0.6.0

These stood in [the manual](../docs/performance.md) until later runs replaced them.

## The standard traffic

Commit 03823415 took turns with 29d3babb by the same commands, on another machine. Every search was answered.

| | 03823415 | 29d3babb |
|---|---|---|
| Freshness p99, ms | 1,057, 1,070, 1,058 | 1,057, 1,035, 1,061 |
| Acknowledgment p99, ms | 214, 216, 217 | 216, 217, 209 |
| Routed p99, ms | 3.4, 11, 7.6 | 6.3, 7.2, 3.2 |
| The nodes' cores, in their second minute | **8.2, 9.6, 8.5** | 7.8, 7.7, 6.9 |

## A shard as one of 400

Commit d6a44262 ran [`bench/real-shard`](../docs/testing/benchmarking.md#a-shard-as-one-of-400) three times on 31M listings, at the real rate on seven cores, with 120 s of warm-up and 30 s measured. Every search was answered, and none of 897 checked answers was wrong.

| | Target | Result |
|---|---|---|
| CPU ms a search | 1.0, and then 0.7 | **1.21, 1.65, 1.35** |
| The same on a full node, whose shards share a request (estimated) | | 0.93, 1.31, 1.04 |
| p99, ms | | 16, 29, 19 |
| A lone node, which also fetches: [one run](off-heap.md) of f31d6862 on three busy cores | 1.3 | **1.89** |

Commit 29d3babb, whose speed is that of 0.5.0, took turns with it. It ran out of heap twice, and once carried 18% of the rate at 7.9 ms, so there is no fair ratio.

## The heavy mix

Commit d6a44262 took turns with OpenSearch 3.5 in [`bench/heavy-mix --items 400000`](../docs/testing/benchmarking.md#the-heavy-mix), with all 17 kinds and three minutes of warm-up. Other benchmarks ran on other cores.

| | Target | Result |
|---|---|---|
| CPU ms a search; OpenSearch's | | 2.5, 2.8, 2.0; 12.8, 14.3, 10.1 |
| As a share of OpenSearch's; at random instants | 0.167 | **0.195; 0.30** |
| The worst kind, which is completion | 0.5 | 0.37 |
| Kinds with a higher p50 or p99 | None | None |

One of 1,020 pairs of answers differed, in the total of a search with fuzzy words. [That comes from deleted documents](bugs/fuzzy-totals-differ.md), and neither answer is wrong.

## Several nodes

At full size a replica's node gets 14,200 searches of a shard each second, or 444 for each of its 32 cores. Here three replicas have three cores each, a writer has one, and each holds two shards of 4M listings.
So 2,000 searches a second is the same load for each core, **on shards an eighth of the real size**. All 8,000 have been sent only to [small shards](../docs/performance.md#many-machines).

Commit c3482065 ran `sluice up --nodes 4 --heap 3g --processors 3`, pinned with `taskset`. Then `sluice bench search-box --items 8000000 --shards 2 --replicas 3 --duration 25s` sent to the warm replicas, which answered every search.

| Searches a second | CPU ms each, on the replicas | p50, ms | p99, ms (target: 150) |
|---|---|---|---|
| 2,000 | 1.8, 1.9, 2.1 | 1.8, 2.1, 2.7 | 22, 25, 30 |
| 2,600 | 1.6 | 2.2 | 43 |

When all had just started, with no searches to replay, they left **a third unanswered** of 600 a second in their first 45 s.

## Feeds and many indices

| | Target | Result | 29d3babb | Method |
|---|---|---|---|---|
| Loading; reindexing; changing 400,000 short listings: share of OpenSearch's CPU | 0.6 | **0.85; 0.90; 0.86** | | d6a44262: `bench/feeds`, four cores, medians of three |
| Times its rate | 1.5 | **1.09; 1.34; 1.17** | | The same |
| For 100,000 long listings: CPU | 0.6 | **0.66; 0.73; 0.68** | | The same |
| Rate | 1.5 | **1.22**; 1.67; **1.29** | | The same |
| A feed of all listings to one group, a second | Three times | **14,100 to 18,600** | 6,800 to 7,800 | ecc1654c: `bench/refeed.py --items 100000 --seconds 20 --lead 45` |
| Routed p99 meanwhile, ms | 25 | **23 to 36** | 6 to 8 | The same |
| 2,600 indices: writes resume after a kill; all primaries, s | 3 | **3.3; 26** | | [`bench/many-indices.py`](thousands-of-shards.md), one run on three busy cores |
| After a restart: searches; writes, s | 30 | **31 to 34; 40 to 46** | | The same, twice |
| Idle cores | 0.3 | **0.40 to 0.47** | | The same |

## A sale day

[`sluice bench sale-day`](../docs/testing/benchmarking.md#a-sale-day) ran each row once. Each node had one core, and each shard 60,000 short listings or 2,400 standard ones. A quarter of the searches covered the whole catalog.
The overload and the sale had 8 nodes. The others had 12, and about 3,000 searches a second. Each cell has routed searches first, and then the search box's.

| What happens | Target | Answered, % | p99, ms | p99 before | Commit |
|---|---|---|---|---|---|
| A replica is frozen | The same | 100; 100 | 57; 98 | 40; 88 | e9a5b230 |
| A writer is slow to reach the store | The same | 100; 100 | 30; 73. Once in three, 42; **376** | 28; 65 | e817123b |
| A sale begins: 3 times the searches, 10 times the updates, six more nodes | See below | 100; 97.9 | 1,682; 2,107 | 21; 34 | e817123b |

Those rows predate [the present rule for refusing searches](admission.md). These have it:

| What happens | Target | Result |
|---|---|---|
| Three times the most that is answered, from 60% busy: two seeds on e43138db | 90% of the peak's answers | **84**; 95%, and **79; 84**% |
| | A p99 of 250; 600 ms | **1,273; 1,419**, and **1,487; 1,667**. Most seconds had about 100; 450 |
| | Acknowledgments and freshness keep their targets | p99s of **1.2 and 1.8 s**; **2.0 and 2.5 s** |
| [A zone is lost](last-copies-and-moves.md), at 53% busy | 99.9% within 500 ms | Met over 20 s, with none refused |
| It returns | The same | None refused. **99.85%** of the search box's were in time, in the worst 20 s |
| A replica is starved | 99.9%, at twice the p99 | Met |
| A writer is starved | The same | A p99 of **98; 303** ms, against 29; 65 |

In the sale, freshness p99 stayed within 1.4 s, against a target of 3 s. The store got at most 102 requests a second of its 120.
